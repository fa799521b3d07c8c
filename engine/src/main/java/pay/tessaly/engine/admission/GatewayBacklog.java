package pay.tessaly.engine.admission;

import static pay.tessaly.engine.admission.CallCounts.State.ACTIVE;
import static pay.tessaly.engine.admission.CallCounts.State.OVERDUE;
import static pay.tessaly.engine.admission.CallCounts.State.WAITING;

import java.util.List;
import pay.tessaly.engine.admission.CallCounts.Count;

/** The gateway calls that one node owes, and the pace at which the gateway has shown that it can settle them. */
final class GatewayBacklog {
    /** What a gateway that has shown nothing yet is counted on for. Three nodes then count on about 100 calls a second. */
    static final double MIN_PACE_PER_S = 30;

    /** While calls go unanswered, the backlog is kept to what the gateway can do in this time once it is back. */
    private static final double MAX_OUTAGE_BACKLOG_S = 12;

    /** A few calls that are stuck are no outage. */
    private static final int STRAY_OVERDUE_CALLS = 16;

    /** A limit refuses a call within this time. */
    private static final long YOUNG_MS = 2000;

    /** Of a service that takes one call a second, each of a few nodes has had a turn in this time. */
    private static final long TURN_MS = 15_000;

    private static final int AVERAGE_OVER_CALLS = 50;

    private final CallCounts totals = new CallCounts();

    /** Calls of work that is counted on, and that nobody follows to its commit. Some never open, so the count fades. */
    private final List<DecayingRate> reserved = rateOfEach(1000);

    /** Those of the commands in a {@link HeldRoom}. */
    private final long[] held = new long[Priority.ALL.size()];

    private final List<RecentCount> young = countOfEach(YOUNG_MS);
    private final List<RecentCount> taken = countOfEach(TURN_MS);
    private final List<DecayingRate> settled = rateOfEach(1000);
    private final List<DecayingRate> sent = rateOfEach(1000);
    private final DecayingRate peakSettled = new DecayingRate(100_000);
    private final DecayingRate peakCaptured = new DecayingRate(100_000);
    private double latencyS;
    private double callsPerCheckout = 5;
    private int checkoutsSeen;
    private long open;
    private long overdue;

    private static List<DecayingRate> rateOfEach(long windowMs) {
        return Priority.ALL.stream().map(_ -> new DecayingRate(windowMs)).toList();
    }

    private static List<RecentCount> countOfEach(long windowMs) {
        return Priority.ALL.stream().map(_ -> new RecentCount(windowMs)).toList();
    }

    void pass(long elapsedMs) {
        List.of(young, taken).forEach(counts -> counts.forEach(each -> each.pass(elapsedMs)));
        List.of(reserved, settled, sent).forEach(rates -> rates.forEach(each -> each.pass(elapsedMs)));
        // Refusals lower the pace, so they must not lower the estimate that causes them.
        peakSettled.pass(hasOverdueCalls() ? 0 : elapsedMs);
        peakCaptured.pass(hasOverdueCalls() ? 0 : elapsedMs);
    }

    void add(CallCounts counts) {
        totals.add(counts);
        double settledPerS = 0;
        for (Priority each : Priority.ALL) {
            reserved.get(each.ordinal()).add((double) -counts.get(Count.OPENED, each));
            young.get(each.ordinal()).add(counts.get(Count.OPENED, each));
            taken.get(each.ordinal()).add(counts.get(Count.SETTLED, each));
            settled.get(each.ordinal()).add((double) counts.get(Count.SETTLED, each));
            sent.get(each.ordinal()).add((double) counts.get(Count.SENT, each));
            settledPerS += settled.get(each.ordinal()).perS();
            open += counts.get(ACTIVE, each) + counts.get(OVERDUE, each) + counts.get(WAITING, each);
            overdue += counts.get(OVERDUE, each);
            long answered = counts.get(Count.ANSWERED, each);
            latencyS += (counts.get(Count.ANSWER_MS, each) / 1000.0 - latencyS * answered)
                    / Math.max(AVERAGE_OVER_CALLS, answered);
        }
        peakSettled.set(Math.max(peakSettled.perS(), settledPerS));
        peakCaptured.set(Math.max(
                peakCaptured.perS(), settled.get(Priority.CAPTURE.ordinal()).perS()));
    }

    void reserve(Priority lane, double calls) {
        if (lane == Priority.AUTHORIZATION) {
            checkoutsSeen = Math.min(AVERAGE_OVER_CALLS, checkoutsSeen + 1);
            callsPerCheckout += (calls - callsPerCheckout) / checkoutsSeen;
        }
        reserved.get(lane.ordinal()).add(lane == Priority.AUTHORIZATION ? 1 : calls);
    }

    /** A negative number releases. */
    void hold(Priority lane, int calls) {
        held[lane.ordinal()] += calls;
    }

    /** How many calls are to come from those of this lane that are reserved or held, and from {@code more} of them. */
    double calls(Priority lane, long more) {
        return (reserved.get(lane.ordinal()).count() + held[lane.ordinal()] + more)
                * (lane == Priority.AUTHORIZATION ? callsPerCheckout : 1);
    }

    double owed(Priority lane) {
        return calls(lane, totals.get(ACTIVE, lane) + totals.get(OVERDUE, lane));
    }

    double sentPerS(Priority lane) {
        return sent.get(lane.ordinal()).perS();
    }

    double settledPerS(Priority lane) {
        return settled.get(lane.ordinal()).perS();
    }

    double peakPerS() {
        return peakSettled.perS();
    }

    double latencyS() {
        return latencyS;
    }

    long open() {
        return open;
    }

    boolean hasOverdueCalls() {
        return overdue > STRAY_OVERDUE_CALLS;
    }

    /** A gateway that answers no payouts may still take checkouts and refunds, and so on. A checkout needs both its steps. */
    private boolean isOut(Priority lane) {
        long calls = lane.isTransfer()
                ? totals.get(OVERDUE, lane)
                : totals.get(OVERDUE, Priority.AUTHORIZATION) + totals.get(OVERDUE, Priority.CAPTURE);
        return calls > STRAY_OVERDUE_CALLS;
    }

    /** How many more calls could end in time once an outage is over. A checkout's two steps take the gateway's latency twice. */
    double roomInOutage(Priority lane) {
        if (!isOut(lane)) {
            return Double.POSITIVE_INFINITY;
        }
        double room = Math.max(MIN_PACE_PER_S, peakSettled.perS()) * (MAX_OUTAGE_BACKLOG_S + 2 * latencyS);
        for (Priority each : Priority.OPERATIONS) {
            // In an outage of everything, all that is overdue comes back at once.
            room -= each == lane || isOut(Priority.AUTHORIZATION) ? owed(each) : calls(each, totals.get(ACTIVE, each));
        }
        return room;
    }

    /** The lane's active calls that are too old to be waiting for a limit to show. */
    long oldCalls(Priority lane) {
        return Math.max(0, totals.get(ACTIVE, lane) - young.get(lane.ordinal()).count());
    }

    void noteTaken(Priority lane) {
        taken.get(lane.ordinal()).add(1);
    }

    boolean takesNothing(Priority lane) {
        return taken.get(lane.ordinal()).count() == 0;
    }

    /**
     * How many more would wait no longer than this, if the lane took no more than it does now. This is a slow start.
     *
     * @param firstCalls the most that may be open on trust, at a gateway that has shown nothing
     */
    double roomAtPace(Priority lane, double waitS, double firstCalls) {
        double withinS = latencyS + waitS;
        // In an outage no capture can show a pace, so that of any calls stands in.
        DecayingRate peak = isOut(lane) && takesNothing(lane) ? peakSettled : peakCaptured;
        double trusted = Math.max(firstCalls, lane == Priority.CAPTURE ? peak.perS() * withinS : 0);
        double shown = settledPerS(lane) * withinS;
        return Math.max(Math.min(trusted, MIN_PACE_PER_S * withinS), shown) - calls(lane, totals.get(ACTIVE, lane));
    }
}
