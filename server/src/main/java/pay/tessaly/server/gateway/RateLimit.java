package pay.tessaly.server.gateway;

/**
 * Learns how many calls a second the gateway takes from one lane. There is no limit until the gateway throttles. Then
 * each throttled call lowers the rate and each other answer raises it, by steps whose ratio is the share that ends up
 * throttled, about 3%, whatever the gateway's size and the number of lanes.
 */
final class RateLimit {
    private static final double STEP_DOWN = 2;
    private static final double STEP_UP = 0.06;
    private static final double MIN_RATE = 2;

    /** A stray refusal starts no limit. */
    private static final int THROTTLES_TO_START = 3;

    /** After this long and this many answers without a refusal, the rate grows fast: the gateway has recovered. */
    private static final long CALM_MS = 2000;

    private static final int CALM_ANSWERS = 30;
    private static final long LIFT_MS = 20_000;
    private static final double BURST_S = 0.05;

    private double rate = Double.POSITIVE_INFINITY;
    private double tokens;
    private long refilledMs;
    private long throttledMs;
    private int answersSinceThrottled;
    private int recentThrottles;
    private int sentThisSecond;
    private int sentLastSecond;

    boolean isOn() {
        return rate != Double.POSITIVE_INFINITY;
    }

    double callsPerSecond() {
        return rate;
    }

    boolean allows(long nowMs) {
        if (isOn()) {
            tokens = Math.min(1 + rate * BURST_S, tokens + rate * (nowMs - refilledMs) / 1000);
            refilledMs = nowMs;
        }
        return !isOn() || tokens >= 1;
    }

    void onSent() {
        tokens = Math.max(0, tokens - 1);
        sentThisSecond++;
    }

    void onThrottled(long nowMs) {
        throttledMs = nowMs;
        answersSinceThrottled = 0;
        refilledMs = isOn() ? refilledMs : nowMs;
        if (++recentThrottles >= THROTTLES_TO_START || isOn()) {
            // A rate that grew while it wasn't being used says nothing, so it starts from what was really sent.
            rate = Math.max(
                    MIN_RATE, Math.min(rate, 1.1 * Math.max(sentThisSecond, sentLastSecond) + STEP_DOWN) - STEP_DOWN);
        }
    }

    void onAnswered(long nowMs) {
        answersSinceThrottled++;
        rate += answersSinceThrottled > CALM_ANSWERS && nowMs - throttledMs > CALM_MS ? 1 : STEP_UP;
    }

    void onSecond(long nowMs) {
        if (nowMs - throttledMs > LIFT_MS) {
            rate = Double.POSITIVE_INFINITY;
        }
        sentLastSecond = sentThisSecond;
        sentThisSecond = 0;
        recentThrottles = 0;
    }
}
