package pay.tessaly.engine.admission;

import java.util.List;
import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.CallCounts.State;

/** The gateway calls that one node owes, and the window rule: a lane may owe what the gateway has shown that it can soon serve. */
final class GatewayBacklog {
    /** What one node counts on where a rate is known, or nobody is waiting. Three nodes then count on about 100 calls a second. */
    private static final double TRUSTED_PER_S = 30;

    /** So many calls of a lane may be in line in the whole cluster before it has shown a pace. They end in time even at one in two seconds. */
    private static final double FIRST_CALLS = 21;

    /** A line that stayed so long at such a service would leave its calls no time for bad luck. */
    private static final double PART_WHEN_BEHIND = 1.0 / 3;

    /** A lane that stands still gets as many more in this time, until it has the backlog of an outage. */
    private static final double MORE_EVERY_MS = 500;

    /** A node's part of those is that of a cluster of this size at least. */
    private static final int FEWEST_NODES = 3;

    /** In horizons. An adapter's queue is part of the answers' time, so a window that followed all of that would lengthen it for ever. */
    private static final double MOST_LATENCY = 5;

    /** While calls go unanswered, the backlog is kept to what the gateway can do in this time once it is back. */
    private static final double OUTAGE_HORIZON_S = 12;

    /** A few calls that are stuck are no outage. */
    private static final int STRAY_OVERDUE_CALLS = 16;

    private static final int AVERAGE_OVER_CALLS = 50;

    private final List<Lane> lanes = Priority.ALL.stream().map(Lane::new).toList();
    private final DecayingRate peakServed = new DecayingRate(100_000);
    private double latencyS;
    private double callsPerCheckout = 5;
    private int checkoutsSeen;
    private long open;
    private long overdue;

    Lane of(Priority lane) {
        return lanes.get(lane.ordinal());
    }

    void pass(long elapsedMs) {
        lanes.forEach(lane -> lane.pass(elapsedMs));
        // Refusals lower the pace, so they must not lower the estimate that causes them.
        peakServed.pass(hasOverdueCalls() ? 0 : elapsedMs);
    }

    void add(CallCounts counts) {
        for (Priority each : Priority.ALL) {
            of(each).add(counts);
            open += counts.get(State.ACTIVE, each) + counts.get(State.OVERDUE, each) + counts.get(State.WAITING, each);
            overdue += counts.get(State.OVERDUE, each);
        }
        open += counts.capturesToCome();
        double servedPerS = 0;
        for (Priority each : Priority.SERVICES) {
            servedPerS += of(each).served.perS();
            long answered = counts.get(Count.ANSWERED, each);
            latencyS += (counts.get(Count.ANSWER_MS, each) / 1000.0 - latencyS * answered)
                    / Math.max(AVERAGE_OVER_CALLS, answered);
        }
        peakServed.set(Math.max(peakServed.perS(), servedPerS));
    }

    void hear(CallCounts total, long wallMs) {
        lanes.forEach(lane -> lane.hear(total, wallMs));
    }

    void reserve(Priority lane, double calls) {
        if (lane == Priority.AUTHORIZATION) {
            checkoutsSeen = Math.min(AVERAGE_OVER_CALLS, checkoutsSeen + 1);
            callsPerCheckout += (calls - callsPerCheckout) / checkoutsSeen;
        }
        of(lane).reserved.add(lane == Priority.AUTHORIZATION ? 1 : calls);
    }

    /** How many calls one of this lane stands for. An authorization brings its captures. */
    double callsOfOne(Priority lane) {
        return lane == Priority.AUTHORIZATION ? callsPerCheckout : 1;
    }

    double inLine(Priority lane) {
        return callsOfOne(lane) * of(lane).inLine();
    }

    double peakPerS() {
        return peakServed.perS();
    }

    /** With the captures that open authorizations will bring, since nothing can refuse those. */
    long open() {
        return open;
    }

    boolean hasOverdueCalls() {
        return overdue > STRAY_OVERDUE_CALLS;
    }

    /**
     * How many more calls the lane's line has room for.
     *
     * @param mayTrust whether it may count on a pace that it hasn't shown
     * @param inCluster how many all nodes have in line, or 0 if there is no owner to say
     */
    double roomInLine(Priority priority, double horizonS, boolean mayTrust, int nodes, double inCluster) {
        Lane lane = of(priority);
        boolean isTrusted = mayTrust && !lane.hasLongLine();
        double withinS = Math.min(latencyS, MOST_LATENCY * horizonS) + horizonS;
        double window = Math.max(Lane.paceOf(lane.served) * withinS, isTrusted ? TRUSTED_PER_S * horizonS : 0);
        double first =
                FIRST_CALLS * ((lane.isFallingBehind() ? PART_WHEN_BEHIND : 1) + lane.stillForMs() / MORE_EVERY_MS);
        double ofCluster = isTrusted ? 0 : Math.max(first, Lane.paceOf(lane.servedInCluster) * withinS);
        double part = Math.min(ofCluster / Math.max(FEWEST_NODES, nodes) - inLine(priority), ofCluster - inCluster);
        return Math.max(window - inLine(priority), part);
    }

    /** How many more calls could end in time once an outage is over. A checkout's two steps take the gateway's latency twice. */
    double roomInOutage(Priority priority) {
        if (!isOut(priority)) {
            return Double.POSITIVE_INFINITY;
        }
        double room = Math.max(TRUSTED_PER_S, peakServed.perS()) * (OUTAGE_HORIZON_S + 2 * latencyS);
        for (Priority each : Priority.ALL) {
            // In an outage of everything, all that is overdue comes back at once.
            boolean comesBack = each.service() == priority.service() || isOut(Priority.AUTHORIZATION);
            room -= callsOfOne(each) * (of(each).coming() + of(each).active + (comesBack ? of(each).overdue : 0));
        }
        return room;
    }

    /** A gateway that answers no payouts may still take checkouts and refunds, and so on. A checkout needs both its steps. */
    boolean isOut(Priority lane) {
        long calls = lane.isTransfer()
                ? of(lane).overdue
                : of(Priority.AUTHORIZATION).overdue + of(Priority.CAPTURE).overdue;
        return calls > STRAY_OVERDUE_CALLS;
    }
}
