package pay.tessaly.engine.admission;

/** A window bounds how many calls are open, and not how fast they leave. So a run could flood a small gateway before any limit shows. */
final class RunStart {
    /** A run starts at the first rate, and gains on its own pace up to the second. */
    private static final double FIRST_PER_S = 10;

    private static final double STARTED_PER_S = 150;
    private static final double GAIN = 1.5;

    private final TokenBucket tokens = new TokenBucket(1);
    private final DecayingRate granted = new DecayingRate(1000);

    /** A run that chooses its gateways may wait for a loan, and must not start anew after each wait. */
    private final DecayingRate peakOfChoosing = new DecayingRate(30_000);

    /** @param isLimitKnown whether the gateway's rate is, so that no slow start is needed */
    void pass(long elapsedMs, boolean isLimitKnown) {
        granted.pass(elapsedMs);
        peakOfChoosing.pass(elapsedMs);
        double perS = Math.max(granted.perS(), peakOfChoosing.perS());
        tokens.setRate(isLimitKnown || perS >= STARTED_PER_S ? Double.POSITIVE_INFINITY : FIRST_PER_S + GAIN * perS);
        tokens.refill(elapsedMs);
    }

    void take(int payouts, boolean isChoosing) {
        tokens.take(payouts);
        granted.add(payouts);
        if (isChoosing) {
            peakOfChoosing.set(Math.max(peakOfChoosing.perS(), granted.perS()));
        }
    }

    double available() {
        return tokens.available();
    }
}
