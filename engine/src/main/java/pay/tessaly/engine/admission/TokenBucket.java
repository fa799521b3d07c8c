package pay.tessaly.engine.admission;

/** A bucket whose rate may change. It can go into debt, so that a request larger than its depth still gets its turn. */
final class TokenBucket {
    private static final double DEPTH_S = 0.05;

    private double tokens;

    /** @param perS infinite for no limit */
    void refill(double perS, long elapsedMs) {
        tokens = Double.isInfinite(perS) ? perS : Math.min(1 + perS * DEPTH_S, tokens + perS * elapsedMs / 1000);
    }

    boolean hasToken() {
        return tokens >= 1;
    }

    void take(double count) {
        tokens -= count;
    }
}
