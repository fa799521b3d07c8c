package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import pay.tessaly.load.audit.GatewayTrail.Mark;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.trace.TracedWait;
import pay.tessaly.load.workload.Pass.Window;

/** What became of a part's checkouts, as the audit found it. A share or time with nothing to measure is NaN. */
public final class Outcomes {
    /** What a failover may add to a checkout that it catches. */
    public static final long FAILOVER_US = 5_000_000;

    private final History history;
    private final Sightings seen;
    private final GatewayFacts gateway;
    private final long[] checkoutFinalUs;
    private final long[] transferFinalUs;
    private final long entries;

    Outcomes(History history, GatewayFacts gateway, long[] checkoutFinalUs, long[] transferFinalUs, long entries) {
        this.history = history;
        this.gateway = gateway;
        this.checkoutFinalUs = checkoutFinalUs;
        this.transferFinalUs = transferFinalUs;
        this.entries = entries;
        seen = history.checkouts();
    }

    private long count(IntPredicate which) {
        return IntStream.range(0, checkoutFinalUs.length)
                .parallel()
                .filter(which)
                .count();
    }

    private boolean isScheduledIn(Window window, int checkout) {
        return window.covers(history.plan().scheduledUs(checkout));
    }

    public long entries() {
        return entries;
    }

    public long gatewayOperations() {
        return gateway.operations();
    }

    public long accepted() {
        return count(history::isAccepted);
    }

    public long endedAs(Status status) {
        return count(checkout -> seen.status(checkout) == status);
    }

    public long completedIn(Window window) {
        return count(checkout -> seen.status(checkout) == Status.COMPLETED && window.covers(checkoutFinalUs[checkout]));
    }

    public double acceptedShare(Window window) {
        return (double) count(checkout -> isScheduledIn(window, checkout) && history.isAccepted(checkout))
                / count(checkout -> isScheduledIn(window, checkout));
    }

    /** Of the checkouts scheduled in the window, those that were refused at least once. */
    public double refusedShare(Window window) {
        return (double) count(checkout -> isScheduledIn(window, checkout) && history.wasRefused(checkout))
                / count(checkout -> isScheduledIn(window, checkout));
    }

    /** Until each checkout that was never refused was first shown as saved, with its client's pauses between attempts. */
    public Latencies timesToSave(Window window) {
        return sinceScheduled(
                checkout -> isScheduledIn(window, checkout) && !history.wasRefused(checkout), seen::firstSeenUs);
    }

    /** The whole life, with the gateway's time, of every automatic checkout that was completed in the window. */
    public Latencies timesToComplete(Window window) {
        return sinceScheduled(
                checkout -> seen.status(checkout) == Status.COMPLETED
                        && !history.plan().isManual(checkout)
                        && window.covers(checkoutFinalUs[checkout]),
                checkout -> checkoutFinalUs[checkout]);
    }

    /**
     * Like {@link #overhead}, whatever the nodes did. A checkout counts in the window in which it ended, so that a fault
     * is charged with those that it found open. One that outlasted the arrivals counts at their end.
     */
    public Latencies addedToAll(Window window) {
        long lastUs = history.plan().workload().durationUs() - 1;
        return sinceScheduled(
                checkout -> history.isFollowed(checkout)
                        && history.isAccepted(checkout)
                        && !history.plan().isManual(checkout)
                        && !gateway.checkouts.has(checkout, Mark.FAULTED)
                        && window.covers(Math.min(lastUs, seen.seenFinalUs(checkout))),
                checkout -> seen.seenFinalUs(checkout) - gateway.workingUs(checkout));
    }

    private Latencies sinceScheduled(IntPredicate which, IntToLongFunction untilUs) {
        Latencies times = new Latencies();
        IntStream.range(0, checkoutFinalUs.length)
                .filter(which)
                .forEach(checkout ->
                        times.add(untilUs.applyAsLong(checkout) - history.plan().scheduledUs(checkout)));
        return times;
    }

    public double unforcedCompensationShare() {
        return (double) count(checkout -> seen.status(checkout) == Status.COMPENSATED
                        && seen.reason(checkout) != Reason.CANCELED
                        && !gateway.checkouts.has(checkout, Mark.ISSUER_DECLINED))
                / count(checkout -> seen.status(checkout) != Status.UNSEEN);
    }

    /**
     * The time that the cluster added to followed automatic checkouts that met no gateway fault. It counts from the first
     * attempt, and one that was never saved counts as endless. One that was open when a node fault began is let off {@link #FAILOVER_US}.
     */
    public Latencies overhead(Window window, List<Long> faultStartsUs) {
        Latencies overhead = new Latencies();
        timed().filter(checkout -> isScheduledIn(window, checkout)).forEach(checkout -> {
            boolean isCaught = faultStartsUs.stream().anyMatch(faultUs -> wasOpenBetween(checkout, faultUs, faultUs));
            overhead.add(Math.max(0, addedUs(checkout) - (isCaught ? FAILOVER_US : 0)));
        });
        return overhead;
    }

    /** The same for the accepted checkouts alone, each from its first attempt that wasn't refused. */
    public Latencies addedOnceTaken(Window window) {
        Latencies added = new Latencies();
        timed().filter(checkout -> isScheduledIn(window, checkout) && history.isAccepted(checkout))
                .forEach(checkout -> added.add(addedUs(checkout) - refusedForUs(checkout)));
        return added;
    }

    private long refusedForUs(int checkout) {
        return history.wasRefused(checkout)
                ? seen.firstUnrefusedUs(checkout) - history.plan().scheduledUs(checkout)
                : 0;
    }

    /** Like {@link #overhead} with no allowance, for the checkouts that a fault found open or that came during its failover. */
    public Latencies addedInFailover(long faultUs) {
        Latencies added = new Latencies();
        timed().filter(checkout -> wasOpenBetween(checkout, faultUs, faultUs + FAILOVER_US))
                .forEach(checkout -> added.add(addedUs(checkout)));
        return added;
    }

    private IntStream timed() {
        return IntStream.range(0, checkoutFinalUs.length)
                .filter(checkout -> history.isFollowed(checkout)
                        && !history.plan().isManual(checkout)
                        && !gateway.checkouts.has(checkout, Mark.FAULTED));
    }

    private long addedUs(int checkout) {
        return history.isAccepted(checkout)
                ? seen.seenFinalUs(checkout) - history.plan().scheduledUs(checkout) - gateway.workingUs(checkout)
                : NEVER;
    }

    /** One that was never saved ended with its refusals, and isn't open for ever. */
    private boolean wasOpenBetween(int checkout, long fromUs, long toUs) {
        long scheduledUs = history.plan().scheduledUs(checkout);
        return scheduledUs <= toUs
                && fromUs < (history.isAccepted(checkout) ? seen.seenFinalUs(checkout) : scheduledUs);
    }

    /** For each traced checkout of the window that completed with no fault at the gateway, its time in each hop. */
    public List<TracedWait> tracedWaits(Window window) {
        return followed()
                .filter(checkout -> history.isTraced(checkout)
                        && isScheduledIn(window, checkout)
                        && seen.status(checkout) == Status.COMPLETED
                        && !gateway.checkouts.has(checkout, Mark.FAULTED))
                .mapToObj(checkout -> history.traces()
                        .waitOf(
                                checkout,
                                history.plan().scheduledUs(checkout),
                                seen.seenFinalUs(checkout),
                                gateway.workingUs(checkout)))
                .flatMap(Optional::stream)
                .toList();
    }

    /** How much later followed checkouts were seen final than the time that the audit worked out for them. */
    public Latencies sightingLag() {
        Latencies lag = new Latencies();
        followed()
                .filter(checkout -> checkoutFinalUs[checkout] != NEVER)
                .forEach(checkout -> lag.add(seen.seenFinalUs(checkout) - checkoutFinalUs[checkout]));
        return lag;
    }

    private IntStream followed() {
        return IntStream.range(0, checkoutFinalUs.length)
                .filter(checkout -> history.isFollowed(checkout) && history.isAccepted(checkout));
    }

    /** The longest that a checkout took from its arrival to its end, of those that didn't end at their first gateway. */
    public double slowestAtLaterGatewayS() {
        return seconds(IntStream.range(0, checkoutFinalUs.length)
                .filter(checkout -> gateway.spareHolds.hasMovedOn(checkout)
                        && !history.plan().isManual(checkout))
                .mapToLong(
                        checkout -> checkoutFinalUs[checkout] - history.plan().scheduledUs(checkout)));
    }

    /** From the heal until everything accepted before it was final. Infinite if something never was. */
    public double healToLastFinalS(long healUs) {
        return seconds(LongStream.concat(
                IntStream.range(0, checkoutFinalUs.length)
                        .filter(number -> startedUs(number) <= healUs)
                        .mapToLong(number -> checkoutFinalUs[number] - healUs),
                IntStream.range(0, transferFinalUs.length)
                        .filter(number -> history.transfers().acceptedUs(number) <= healUs)
                        .mapToLong(number -> transferFinalUs[number] - healUs)));
    }

    /**
     * The longest that anything took to be final after the heal or its acceptance, whichever was later. A hold that is
     * left open is never final, so it is timed until it was authorized.
     */
    public double slowestFinalS(long healUs) {
        LongStream ofOpenHolds = IntStream.range(0, checkoutFinalUs.length)
                .filter(checkout -> seen.status(checkout) == Status.AUTHORIZED && startedUs(checkout) == NEVER)
                .mapToLong(checkout ->
                        gateway.checkouts.lastMoneyUs(checkout) - Math.max(healUs, seen.acceptedUs(checkout)));
        return seconds(Stream.of(
                        delays(this::startedUs, checkoutFinalUs, healUs),
                        delays(history.transfers()::acceptedUs, transferFinalUs, healUs),
                        ofOpenHolds)
                .flatMapToLong(delaysUs -> delaysUs));
    }

    private long startedUs(int checkout) {
        return history.startedUs(checkout, seen.acceptedUs(checkout));
    }

    private static LongStream delays(IntToLongFunction startedUs, long[] finalUs, long healUs) {
        return IntStream.range(0, finalUs.length)
                .filter(number -> startedUs.applyAsLong(number) != NEVER)
                .mapToLong(number -> finalUs[number] - Math.max(healUs, startedUs.applyAsLong(number)));
    }

    private static double seconds(LongStream delaysUs) {
        return delaysUs.parallel()
                .mapToDouble(delayUs -> delayUs > NEVER / 2 ? Double.POSITIVE_INFINITY : Math.max(0, delayUs) / 1e6)
                .max()
                .orElse(Double.NaN);
    }
}
