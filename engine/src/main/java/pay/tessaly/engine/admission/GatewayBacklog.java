package pay.tessaly.engine.admission;

import static pay.tessaly.engine.admission.CallCounts.State.ACTIVE;
import static pay.tessaly.engine.admission.CallCounts.State.OVERDUE;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The gateway calls that one node owes, and the pace at which the gateway has shown that it can settle them. */
final class GatewayBacklog {
    /** What a gateway that has shown nothing yet is counted on for. Three nodes then count on about 100 calls a second. */
    private static final double MIN_PACE_PER_S = 30;

    /** While calls go unanswered, the backlog is kept to what the gateway can do in this time once it is back. */
    private static final double MAX_OUTAGE_BACKLOG_S = 12;

    /** A few calls that are stuck are no outage. */
    private static final int STRAY_OVERDUE_CALLS = 16;

    /** What a slow service may have open, however few it takes. */
    private static final double MIN_SLOW_CALLS = 6;

    private static final long ALONE_FOR_MS = 30_000;

    /** One that has taken only new calls may just refuse certain ones for good. In this time a slow one takes one of those. */
    private static final long SUSPECT_FOR_MS = 5000;

    private static final double PEAK_WINDOW_MS = 100_000;
    private static final int AVERAGE_OVER_CALLS = 50;

    private final CallCounts totals = new CallCounts();

    /** Calls of work that is admitted but not committed. Some never open, so the count fades. */
    private final List<DecayingRate> reserved = rateOfEach(1000);

    private final List<DecayingRate> settledOf = rateOfEach(1000);
    private final Map<Priority, ServicePace> paces = new EnumMap<>(Priority.class);

    /** By priority, for how much longer the pace of other calls says nothing of it. */
    private final long[] aloneForMs = new long[Priority.OPERATIONS.size()];

    /** For how much longer each service counts as slow: it refuses most calls, but isn't down. */
    private final Map<Priority, Long> slowForMs = new EnumMap<>(Priority.class);

    private final DecayingRate settled = new DecayingRate(1000);
    private final DecayingRate peakSettled = new DecayingRate(PEAK_WINDOW_MS);
    private double latencyS;
    private double callsPerCheckout = 5;
    private int checkoutsSeen;

    private static List<DecayingRate> rateOfEach(double windowMs) {
        return Priority.OPERATIONS.stream().map(_ -> new DecayingRate(windowMs)).toList();
    }

    void pass(long elapsedMs) {
        settledOf.forEach(each -> each.pass(elapsedMs));
        paces.values().forEach(each -> each.pass(elapsedMs));
        Arrays.setAll(aloneForMs, each -> aloneForMs[each] - elapsedMs);
        slowForMs.replaceAll((_, leftMs) -> leftMs - elapsedMs);
        slowForMs.values().removeIf(leftMs -> leftMs <= 0);
        settled.pass(elapsedMs);
        reserved.forEach(each -> each.pass(elapsedMs));
        // Refusals lower the pace, so they must not lower the estimate that causes them.
        if (!hasOverdueCalls()) {
            peakSettled.pass(elapsedMs);
        }
    }

    void add(CallCounts counts) {
        totals.addOpen(counts);
        for (Priority each : Priority.OPERATIONS) {
            reserved.get(each.ordinal()).add(-counts.opened[each.ordinal()]);
            settledOf.get(each.ordinal()).add(counts.settledOf[each.ordinal()]);
            if (counts.refusingAlone.contains(each)) {
                aloneForMs[each.ordinal()] = ALONE_FOR_MS;
            }
        }
        counts.transfers.forEach((service, change) -> paceOf(service).add(change));
        counts.taking.forEach((service, hadRefusedIt) -> {
            if (paceOf(service).isOftenRefused()) {
                slowForMs.merge(service, hadRefusedIt ? ALONE_FOR_MS : SUSPECT_FOR_MS, Math::max);
            }
        });
        settled.add(counts.settled);
        peakSettled.set(Math.max(peakSettled.perS(), settled.perS()));
        latencyS +=
                (counts.answerMs / 1000.0 - latencyS * counts.answered) / Math.max(AVERAGE_OVER_CALLS, counts.answered);
    }

    private ServicePace paceOf(Priority transfer) {
        return paces.computeIfAbsent(transfer, _ -> new ServicePace());
    }

    void reserve(Priority priority, int calls) {
        if (priority == Priority.AUTHORIZATION) {
            checkoutsSeen = Math.min(AVERAGE_OVER_CALLS, checkoutsSeen + 1);
            callsPerCheckout += (calls - callsPerCheckout) / (checkoutsSeen + 1);
        }
        reserved.get(priority.ordinal()).add(priority == Priority.AUTHORIZATION ? 1 : calls);
    }

    /** How many calls are to come from those of this priority that are reserved, and from {@code more} of them. */
    double calls(Priority priority, int more) {
        return (reserved.get(priority.ordinal()).count() + more)
                * (priority == Priority.AUTHORIZATION ? callsPerCheckout : 1);
    }

    int open() {
        return totals.open();
    }

    boolean hasOverdueCalls() {
        for (Priority each : Priority.OPERATIONS) {
            if (overdue(each) > STRAY_OVERDUE_CALLS) {
                return true;
            }
        }
        return false;
    }

    private int overdue(Priority priority) {
        int count = 0;
        for (Priority each : Priority.OPERATIONS) {
            if (failTogether(each, priority)) {
                count += totals.open(each, OVERDUE);
            }
        }
        return count;
    }

    /** A gateway that answers no payouts may still take checkouts and refunds, and so on. A checkout needs both its steps. */
    private static boolean failTogether(Priority one, Priority other) {
        return one == other || !(one.isTransfer() || other.isTransfer());
    }

    /** A slow gateway rightly has more calls open: a checkout's two steps take its latency twice. */
    boolean isTooLongForOutage(Priority priority) {
        if (overdue(priority) <= STRAY_OVERDUE_CALLS) {
            return false;
        }

        // In an outage of everything, all that is overdue comes back at once.
        double owed = 0;
        for (Priority each : Priority.OPERATIONS) {
            boolean counts = failTogether(each, priority) || overdue(Priority.AUTHORIZATION) > STRAY_OVERDUE_CALLS;
            owed += calls(each, totals.open(each, ACTIVE) + (counts ? totals.open(each, OVERDUE) : 0));
        }
        return owed > Math.max(MIN_PACE_PER_S, peakSettled.perS()) * (MAX_OUTAGE_BACKLOG_S + 2 * latencyS);
    }

    boolean isRefusedAlone(Priority priority) {
        return aloneForMs[priority.ordinal()] > 0;
    }

    boolean isSlow(Priority priority) {
        return slowForMs.containsKey(priority);
    }

    /**
     * How many more calls of this priority could open, and wait no longer than {@code waitS} if the gateway turned out to
     * take no more than it does now. This is a slow start: it grows as the calls settle.
     */
    double window(Priority priority, double waitS) {
        DecayingRate pace = isRefusedAlone(priority) ? settledOf.get(priority.ordinal()) : settled;
        return Math.max(MIN_PACE_PER_S, pace.perS()) * (latencyS + waitS)
                - calls(priority, totals.open(priority, ACTIVE));
    }

    /** The same for a {@link #isSlow slow} service, which has shown how little it takes. */
    double slowWindow(Priority priority, double waitS) {
        ServicePace pace = paceOf(priority);
        // It often seems down for a while, and the calls that this leaves overdue still need its turns.
        return Math.max(MIN_SLOW_CALLS, pace.settledPerS() * (latencyS + waitS))
                - calls(priority, pace.active() + overdue(priority));
    }
}
