package pay.tessaly.engine.admission;

import pay.tessaly.engine.admission.CallCounts.Count;

/**
 * The payouts of runs at one gateway, on one node. They have a window of their own, so a run takes no place from a single payout. A payout
 * keeps its place until the gateway has dealt with it, also past its timeout, since it may be waiting in the adapter's queue.
 */
final class RunLane {
    /** A run can fill a small gateway before any limit shows. So it starts at the first rate, and gains on its own pace up to the second. */
    private static final double FIRST_PER_S = 10;

    private static final double STARTED_PER_S = 150;
    private static final double GAIN = 1.5;

    /** An adapter's queue is part of the answers' time, so a window that followed all of that would lengthen the queue for ever. */
    private static final double MOST_LATENCY_S = 5;

    private final TokenBucket tokens = new TokenBucket(1);
    private final DecayingRate granted = new DecayingRate(1000);

    /** A run that chooses its gateways may wait for a loan, and must not start anew after each wait. */
    private final DecayingRate peakOfChoosing = new DecayingRate(30_000);

    /** Payouts that are counted on. Some never open, so the count fades. */
    private final DecayingRate reserved = new DecayingRate(1000);

    private final DecayingRate served = new DecayingRate(1000);
    private long owed;

    /** @param isLimitKnown whether the gateway's rate is, so that no slow start is needed */
    void pass(long elapsedMs, boolean isLimitKnown) {
        granted.pass(elapsedMs);
        peakOfChoosing.pass(elapsedMs);
        reserved.pass(elapsedMs);
        served.pass(elapsedMs);
        double perS = Math.max(granted.perS(), peakOfChoosing.perS());
        tokens.setRate(isLimitKnown || perS >= STARTED_PER_S ? Double.POSITIVE_INFINITY : FIRST_PER_S + GAIN * perS);
        tokens.refill(elapsedMs);
    }

    void add(CallCounts counts) {
        reserved.add((double) -counts.get(Count.OPENED, Priority.PAYOUT));
        owed += counts.runsOwed;
        served.add((double) counts.runsServed);
    }

    /**
     * @param here how many of them are expected at this gateway
     * @param isGuess they may all go elsewhere, so such counts don't add up, or they would stall the run whenever it changes gateways
     */
    void countOn(int payouts, double here, boolean isGuess) {
        reserved.add(isGuess ? Math.max(0, here - reserved.count()) : here);
        tokens.take(payouts);
        granted.add(payouts);
        if (isGuess) {
            peakOfChoosing.set(Math.max(peakOfChoosing.perS(), granted.perS()));
        }
    }

    double reserved() {
        return reserved.count();
    }

    double open() {
        return reserved.count() + owed;
    }

    /** How many more would wait no longer than this. A bank's answer that a payout is pending shows a pace as its decision does. */
    double room(GatewayBacklog backlog, double waitS) {
        double perS = Math.max(served.perS(), backlog.settledPerS(Priority.PAYOUT));
        double shown = perS * (Math.min(backlog.latencyS(), MOST_LATENCY_S) + waitS);
        double window = Math.max(GatewayBacklog.MIN_PACE_PER_S * waitS, shown);
        return Math.min(tokens.available(), window - open());
    }
}
