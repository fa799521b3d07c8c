package pay.tessaly.cluster.health;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;

/**
 * The time of day as most nodes have it. All of a node's code gets its time from here, and none from the system's clock.
 *
 * <p>One entry with a wrong time does lasting harm, since a shard's time never goes back. Noticing a jump and then
 * stepping down would be too late. So the time is the steady clock plus an offset, which follows the system's clock
 * only in small steps, or to where most of all the members' clocks have gone and stayed. A node that is silent counts
 * against a change, so a jump on a minority is never seen. A large step also needs one of the {@link TimeWitnesses}.
 *
 * <p>All offsets here are from this node's steady clock. Only one loop may call the methods that change it.
 */
public final class ClusterClock {
    public static final String CHECK = "clock";

    /** Clocks that are closer than this agree. It is far above what NTP leaves, and twice the error of a reading. */
    public static final long TOLERANCE_MS = 2000;

    /** A step of most clocks is taken for a correction once it has lasted this long. */
    public static final long LASTING_MS = 60_000;

    /** How long a starting node that has heard a peer waits for a majority, before it guesses. */
    public static final long MAX_UNDECIDED_MS = 60_000;

    /** How long it listens for a peer that is running, before it believes the system's clocks of those that start. */
    static final long LISTEN_MS = 1000;

    /** Ample for nodes that start together to find their majority. */
    private static final long OVERDUE_MS = 4000;

    /** How long a node that starts long after its last run waits to hear the time from outside. */
    static final long WITNESS_WAIT_MS = 10_000;

    /** The same after a stop that seems short. It delays every restart beside a silent gateway. */
    static final long BRIEF_WITNESS_WAIT_MS = 2000;

    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
    private static final String UNWITNESSED = """
            nothing confirms the nodes' clocks: they are over five minutes from their last run, or there was none, or they have \
            fallen behind the gateway's since, or most nodes are silent. Payments wait until a gateway's Date agrees with \
            them. If the clocks are right, run `tpay cluster confirm-time`""";

    private static final long NEVER = Long.MAX_VALUE;

    /**
     * One peer's clocks: its system's, and its time of day if that is confirmed.
     *
     * @param guesses whether it has given up waiting for a majority
     */
    public record Reading(long systemOffsetMs, OptionalLong checkedOffsetMs, boolean guesses) {}

    /**
     * The peers that have answered lately.
     *
     * @param sampled how many peers this node always asks
     * @param silent how many of those have no reading here
     * @param members all of the cluster's, this node included
     */
    public record Poll(List<Reading> peers, int sampled, int silent, int members) {
        private List<Long> checked() {
            return peers.stream()
                    .flatMapToLong(peer -> peer.checkedOffsetMs.stream())
                    .sorted()
                    .boxed()
                    .toList();
        }

        private List<Long> clocks(long own) {
            return Stream.concat(Stream.of(own), peers.stream().map(Reading::systemOffsetMs))
                    .sorted()
                    .toList();
        }

        private boolean isComplete() {
            return 1 + peers.size() >= members;
        }

        /** Where most members' clocks are, of these sorted ones. */
        private OptionalLong majority(List<Long> clocks) {
            return clocks.isEmpty() || 2 * agreeing(clocks, median(clocks)) <= members
                    ? OptionalLong.empty()
                    : OptionalLong.of(median(clocks));
        }
    }

    private enum Trust {
        NONE,
        /** It goes by this time, but tells no peer of it, and drops it for any better one. */
        GUESSED,
        CONFIRMED
    }

    /**
     * Most members' clocks are somewhere else than the cluster's time.
     *
     * @param sinceMs when this node first saw that, by its steady clock
     */
    private record Step(long sinceMs, long toOffsetMs) {}

    private final Loop system;
    private final TimeWitnesses witnesses;
    private final NodeHealth health;
    private volatile long offsetMs;
    private volatile Trust trust = Trust.NONE;
    private boolean inDoubt;
    private boolean awaitsWitness;
    private boolean hasClusterRun;
    private volatile boolean lacksWitness;
    private volatile long firstHeardMs = NEVER;
    private volatile @Nullable Step step;

    public ClusterClock(Loop system, NodeHealth health, TimeWitnesses witnesses) {
        this.system = system;
        this.witnesses = witnesses;
        this.health = health;
        offsetMs = systemOffsetMs();
    }

    /** The same loop, with this clock's time of day. */
    public Loop on(Loop loop) {
        return new CheckedLoop(loop);
    }

    /** False until a starting node has compared its clock with others. It must stamp no entry before then. */
    public boolean isChecked() {
        return trust != Trust.NONE;
    }

    /** Whether a starting node has heard peers for a while, but too few to check its clock. */
    public boolean isOverdue() {
        long sinceMs = firstHeardMs;
        return sinceMs != NEVER && system.nowMs() - sinceMs >= OVERDUE_MS;
    }

    /** Whether its time comes from a majority, so that other nodes may take it over. */
    public boolean isConfirmed() {
        return trust == Trust.CONFIRMED;
    }

    /** Whether the sample can't settle the time, so that the other members should be asked too. */
    public boolean isInDoubt() {
        return inDoubt;
    }

    public TimeWitnesses witnesses() {
        return witnesses;
    }

    public boolean wantsWitness() {
        Step seen = step;
        return (seen != null && isLarge(seen.toOffsetMs))
                || (!isConfirmed() && (awaitsWitness || lacksWitness || witnesses.areAllMissing()));
    }

    /** See {@link TimeWitnesses#leadMs}. */
    public OptionalLong servicesLeadMs() {
        return witnesses.leadMs(offsetMs);
    }

    public long systemMs() {
        return system.wallMs();
    }

    public void compare(Poll poll) {
        long own = systemOffsetMs();
        if (isConfirmed()) {
            keep(poll, own);
        } else if (!poll.peers.isEmpty()) {
            find(poll, own);
        }
        if (isChecked()) {
            report(own);
        }
    }

    /** For a node that has the cluster's time. */
    private void keep(Poll poll, long own) {
        List<Long> clocks = poll.clocks(own);
        List<Long> checked = poll.checked();
        inDoubt = !allAgree(clocks, offsetMs) || !allAgree(checked, offsetMs);
        OptionalLong most = !inDoubt && 2 * poll.silent <= poll.sampled ? OptionalLong.of(own) : poll.majority(clocks);
        if (most.isPresent() && !agree(most.getAsLong(), offsetMs)) {
            // A peer that goes by that time already has waited, or has run on while this machine was suspended.
            if (isBelieved(most.getAsLong()) || agreeing(checked, most.getAsLong()) > 0) {
                adopt(most.getAsLong(), own);
            }
        } else {
            step = null;
            most.ifPresent(agreed -> adopt(agreed, own));
        }
        if (most.isEmpty() || !agree(most.getAsLong(), offsetMs)) {
            // A suspension puts a steady clock back, and never ahead.
            poll.majority(checked).stream()
                    .filter(theirs -> theirs - offsetMs > TOLERANCE_MS)
                    .forEach(theirs -> adopt(theirs, own));
        }
    }

    private boolean isBelieved(long toOffsetMs) {
        return system.nowMs() - noteStep(toOffsetMs).sinceMs >= LASTING_MS
                && (!isLarge(toOffsetMs) || witnesses.confirm(toOffsetMs));
    }

    private boolean isLarge(long toOffsetMs) {
        return Math.abs(toOffsetMs - offsetMs) > TimeWitnesses.LARGE_STEP_MS;
    }

    private Step noteStep(long toOffsetMs) {
        Step last = step;
        long sinceMs = system.nowMs();
        if (last != null && agree(toOffsetMs, last.toOffsetMs)) {
            sinceMs = last.sinceMs;
        } else {
            LOG.warn(
                    "most nodes' clocks are {} s from the cluster's time; the cluster follows them if that lasts for {} s{}",
                    (toOffsetMs - offsetMs) / 1000,
                    LASTING_MS / 1000,
                    isLarge(toOffsetMs) ? ", and a gateway's Date or `tpay cluster confirm-time` agrees" : "");
        }
        Step noted = new Step(sinceMs, toOffsetMs);
        step = noted;
        return noted;
    }

    /** For a node that starts. The first to answer may be just those that share its wrong time server. */
    private void find(Poll poll, long own) {
        firstHeardMs = Math.min(firstHeardMs, system.nowMs());
        long waitedMs = system.nowMs() - firstHeardMs;
        List<Long> clocks = poll.clocks(own);
        List<Long> checked = poll.checked();
        OptionalLong most = poll.majority(clocks);
        boolean isSampleAlike = poll.silent == 0 && allAgree(clocks, own);
        awaitsWitness = clocks.stream().anyMatch(witnesses::areAwaitedFor)
                || (most.isEmpty() && (isSampleAlike || waitedMs >= LISTEN_MS));
        if (!checked.isEmpty()) {
            adopt(median(checked), own);
        } else if (isSampleAlike && (most.isPresent() || witnesses.agreeWith(own))) {
            startAt(own, waitedMs, time -> settle(time, own, poll));
        } else if (most.isPresent() && (poll.isComplete() || waitedMs >= LISTEN_MS)) {
            startAt(most.getAsLong(), waitedMs, time -> settle(time, own, poll));
        } else if (poll.isComplete() || waitedMs >= patienceMs(poll)) {
            // Between clocks that nothing else tells apart, the earlier does less harm: a shard's time ignores it.
            startAt(poll.isComplete() ? median(clocks) : clocks.getFirst(), waitedMs, this::guessIfWitnessed);
        }
        inDoubt = !isConfirmed() && waitedMs >= LISTEN_MS;
    }

    /** Every time that a starting node takes from clocks, and not from a running peer, passes the witnesses here. */
    private void startAt(long agreed, long waitedMs, LongConsumer take) {
        if ((waitedMs < WITNESS_WAIT_MS && witnesses.areAwaitedFor(agreed))
                || (waitedMs < BRIEF_WITNESS_WAIT_MS && witnesses.mayShowLostTime())) {
            return;
        }
        if (witnesses.leaveOpen(agreed)) {
            awaitWitness();
            return;
        }
        take.accept(witnesses.atStart(agreed));
        if (!isChecked() || agree(agreed, offsetMs)) {
            step = null;
        } else {
            noteStep(agreed);
        }
    }

    /** A minority's clocks may all be ahead, which would void holds and release funds early. So a guess is never later than its witness. */
    private void guessIfWitnessed(long guessMs) {
        witnesses.limit(guessMs).ifPresentOrElse(this::guess, this::awaitWitness);
    }

    private void awaitWitness() {
        if (!isChecked() && !lacksWitness) {
            lacksWitness = true;
            LOG.error(UNWITNESSED);
            health.fail(CHECK, UNWITNESSED);
        }
    }

    /** Empty unless this node is starting, and waits to be told the time. */
    public String whyUnchecked() {
        return lacksWitness && !isChecked() ? UNWITNESSED : "";
    }

    /** A node with an empty folder mustn't confirm a time to peers that have a reason to doubt it. */
    private void settle(long agreed, long own, Poll poll) {
        if (hasClusterRun
                && witnesses.areSilentOn(agreed)
                && !poll.peers.stream().allMatch(Reading::guesses)) {
            offsetMs = agreed;
            trust = Trust.GUESSED;
        } else {
            adopt(agreed, own);
        }
    }

    /** The cluster has been founded, so peers may know of a last run. */
    public void onFounded() {
        hasClusterRun = true;
    }

    /** A peer that guesses has done the waiting. Its guess isn't taken over, since this node may hear an earlier clock. */
    private static long patienceMs(Poll poll) {
        return poll.peers.stream().anyMatch(Reading::guesses) ? OVERDUE_MS : MAX_UNDECIDED_MS;
    }

    private void guess(long guessMs) {
        if (trust == Trust.NONE) {
            LOG.warn("no majority of the nodes agrees on the time of day, so this node guesses until one does");
        }
        if (trust == Trust.NONE
                || offsetMs - guessMs > TOLERANCE_MS
                || (isLarge(guessMs) && witnesses.confirm(guessMs))) {
            offsetMs = guessMs;
        }
        trust = Trust.GUESSED;
    }

    private void adopt(long agreed, long own) {
        offsetMs = agree(own, agreed) ? own : agreed;
        step = null;
        trust = Trust.CONFIRMED;
    }

    private void report(long own) {
        if (agree(own, offsetMs)) {
            health.pass(CHECK);
        } else {
            health.fail(
                    CHECK,
                    "this node's clock is %d s %s the cluster's"
                            .formatted(Math.abs(own - offsetMs) / 1000, own > offsetMs ? "ahead of" : "behind"));
        }
    }

    private static long median(List<Long> sorted) {
        return sorted.get((sorted.size() - 1) / 2);
    }

    private static boolean allAgree(List<Long> clocks, long with) {
        return agreeing(clocks, with) == clocks.size();
    }

    private static long agreeing(List<Long> clocks, long with) {
        return clocks.stream().filter(clock -> agree(clock, with)).count();
    }

    private static boolean agree(long one, long other) {
        return Math.abs(one - other) <= TOLERANCE_MS;
    }

    /** A pause between reading the two clocks would pass for an offset, so then they are read again. */
    private long systemOffsetMs() {
        long steadyMs = system.nowMs();
        long wallMs = system.wallMs();
        return system.nowMs() == steadyMs ? wallMs - steadyMs : systemOffsetMs();
    }

    private final class CheckedLoop implements Loop {
        private final Loop loop;

        CheckedLoop(Loop loop) {
            this.loop = loop;
        }

        @Override
        public long wallMs() {
            return loop.nowMs() + offsetMs;
        }

        /** The step may be true, as after every machine was suspended. What came before it is then that much older. */
        @Override
        public long mostMsSince(long thenWallMs) {
            Step seen = step;
            long mostOffsetMs = seen != null && thenWallMs <= seen.sinceMs + offsetMs + 2 * TOLERANCE_MS
                    ? Math.max(offsetMs, seen.toOffsetMs)
                    : offsetMs;
            return loop.nowMs() + mostOffsetMs - thenWallMs;
        }

        @Override
        public long nowMs() {
            return loop.nowMs();
        }

        @Override
        public long nowUs() {
            return loop.nowUs();
        }

        @Override
        public long recentMs() {
            return loop.recentMs();
        }

        @Override
        public long cpuUs() {
            return loop.cpuUs();
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            loop.schedule(delayMs, task);
        }

        @Override
        public void serveHttp(boolean thenHold) {
            loop.serveHttp(thenHold);
        }

        @Override
        public RandomGenerator random() {
            return loop.random();
        }
    }
}
