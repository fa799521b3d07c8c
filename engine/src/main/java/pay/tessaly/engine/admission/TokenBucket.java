package pay.tessaly.engine.admission;

/** A bucket whose rate may change. It can go into debt, so that a request larger than its depth still gets its turn. */
final class TokenBucket {
    private final double depthS;
    private double tokens = Double.POSITIVE_INFINITY;
    private double perS;

    TokenBucket(double depthS) {
        this.depthS = depthS;
    }

    /** @param newPerS infinite for no limit */
    void setRate(double newPerS) {
        perS = newPerS;
        refill(0);
    }

    void refill(long elapsedMs) {
        tokens = Double.isInfinite(perS) ? perS : Math.min(1 + perS * depthS, tokens + perS * elapsedMs / 1000);
    }

    boolean hasToken() {
        return tokens >= 1;
    }

    double available() {
        return Math.floor(tokens);
    }

    void forgiveDebt() {
        tokens = Math.max(0, tokens);
    }

    void take(double count) {
        tokens -= count;
    }
}
