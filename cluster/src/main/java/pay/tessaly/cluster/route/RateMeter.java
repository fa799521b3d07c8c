package pay.tessaly.cluster.route;

/** How often something happens on one reactor, as a moving average over about the last second. */
final class RateMeter {
    private static final long WINDOW_MS = 250;
    private static final double MEMORY_MS = 1000;

    private long windowStartMs;
    private long count;
    private double perS;

    RateMeter(long nowMs) {
        windowStartMs = nowMs;
    }

    void count() {
        add(1);
    }

    void add(int amount) {
        count += amount;
    }

    double perS(long nowMs) {
        long elapsedMs = nowMs - windowStartMs;
        if (elapsedMs >= WINDOW_MS) {
            perS += Math.min(1, elapsedMs / MEMORY_MS) * (1000.0 * count / elapsedMs - perS);
            count = 0;
            windowStartMs = nowMs;
        }
        return perS;
    }
}
