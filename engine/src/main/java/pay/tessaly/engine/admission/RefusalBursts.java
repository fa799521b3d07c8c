package pay.tessaly.engine.admission;

/**
 * Remembers the rate at which one node last met a sudden burst of refusals. When the other nodes back off first, that is all that
 * it ever sees of the gateway's limit: too little to slow its calls for, but enough not to promise many more.
 */
final class RefusalBursts {
    private static final double USUAL_OVER_CALLS = 2000;

    /** Steady strays must hardly ever pass for a burst. */
    private static final double DEVIATIONS = 5;

    private static final double MIN_REFUSALS = 2.5;

    private final DecayingRate sent = new DecayingRate(1000);
    private final DecayingRate refused = new DecayingRate(1000);
    private double usualShare;
    private double perS = Double.POSITIVE_INFINITY;
    private long sinceBurstMs;

    void pass(long elapsedMs) {
        sent.pass(elapsedMs);
        refused.pass(elapsedMs);
        sinceBurstMs += elapsedMs;
    }

    /** Returns whether these refusals are part of a burst. */
    boolean observe(int sentNow, int refusedNow) {
        sent.add(sentNow);
        refused.add(refusedNow);
        double expected = usualShare * sent.count();
        boolean isBurst =
                refusedNow > 0 && refused.count() > MIN_REFUSALS + expected + DEVIATIONS * Math.sqrt(expected);
        if (isBurst) {
            perS = Math.max(AdaptiveRateLimit.LOW_PER_S, sent.perS() - refused.perS());
            sinceBurstMs = 0;
        }
        usualShare += (refusedNow - usualShare * sentNow) / Math.max(USUAL_OVER_CALLS, sentNow);
        return isBurst;
    }

    /** Infinite if there has been none lately. */
    double perS() {
        return AdaptiveRateLimit.faded(perS, sinceBurstMs);
    }
}
