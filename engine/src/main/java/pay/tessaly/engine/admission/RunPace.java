package pay.tessaly.engine.admission;

/**
 * How fast one node's payout runs may go while it has no rate limit. A run can fill a small gateway at once, and the refusals then
 * cut the limits of other nodes, whose checkouts wait. So it starts slowly, and a limit that is lifted frees the checkouts but not yet the run.
 */
final class RunPace {
    private static final double FIRST_PER_S = 10;

    /** A run that starts may go this many times as fast as in the last second, until it has reached the second rate. */
    private static final double START_GAIN = 1.25;

    private static final double STARTED_PER_S = 150;

    /** For this long after a limit, a run goes on from that rate. It doubles in the second time, and each refused payout cuts it. */
    private static final long WARY_MS = 60_000;

    private static final double DOUBLING_MS = 10_000;
    private static final double CUT = 0.75;

    /** A burst of refusals leaves at least this part of the last second's rate. */
    private static final double DEEPEST_CUT = 0.5;

    /** Payouts are granted for the time since the last were, within these bounds. */
    private static final long MIN_STEP_MS = 200;

    private static final long MAX_STEP_MS = 1000;

    private final TokenBucket tokens = new TokenBucket();
    private final DecayingRate granted = new DecayingRate(1000);
    private double waryPerS = Double.POSITIVE_INFINITY;
    private long sinceLimitMs;
    private long sinceGrantMs;

    /** @param limitPerS the node's, or infinite */
    void pass(long elapsedMs, double limitPerS) {
        granted.pass(elapsedMs);
        sinceGrantMs += elapsedMs;
        if (Double.isFinite(limitPerS)) {
            sinceLimitMs = 0;
            waryPerS = limitPerS;
        } else {
            sinceLimitMs += elapsedMs;
            waryPerS = sinceLimitMs < WARY_MS
                    ? waryPerS * StrictMath.pow(2, elapsedMs / DOUBLING_MS)
                    : Double.POSITIVE_INFINITY;
        }
        tokens.refill(perS(), elapsedMs);
    }

    void refused(int payouts) {
        if (Double.isFinite(waryPerS)) {
            double leastPerS = Math.max(AdaptiveRateLimit.MIN_PER_S, DEEPEST_CUT * granted.perS());
            waryPerS = Math.max(Math.min(waryPerS, leastPerS), waryPerS * StrictMath.pow(CUT, payouts));
        }
    }

    private double perS() {
        return granted.perS() < STARTED_PER_S
                ? Math.min(waryPerS, FIRST_PER_S + START_GAIN * granted.perS())
                : waryPerS;
    }

    /** How many payouts may open now. */
    double room() {
        return tokens.hasToken() ? Math.ceil(perS() * Math.clamp(sinceGrantMs, MIN_STEP_MS, MAX_STEP_MS) / 1000) : 0;
    }

    void take(int payouts) {
        tokens.take(sinceLimitMs == 0 ? 0 : payouts);
        granted.add(payouts);
        sinceGrantMs = payouts > 0 ? 0 : sinceGrantMs;
    }
}
