package pay.tessaly.money.checkout;

/** What a finished checkout still tells of the times at which its parked records fall due. */
public final class ParkedTimes {
    static final long NEVER_PARKED = Long.MIN_VALUE;

    /** Far more than the clock of the leader that ended it can be behind that of the one that parked it. */
    private static final long CLOCK_SKEW_MS = 300_000;

    private ParkedTimes() {}

    /** No challenge that is parked at this time is due after the result. */
    public static long lastLookMs(long nowMs) {
        return nowMs + CLOCK_SKEW_MS + Challenge.LOOK_EVERY_MS;
    }

    /** None of them is due after this. It is {@link #NEVER_PARKED} for an order that can wait neither for a capture nor for its shopper. */
    static long lastDueMs(Checkout finished) {
        Order order = finished.order();
        long endedMs = finished.changedAtMs + CLOCK_SKEW_MS;
        long dueMs = order.allowsAttempts() ? order.retryUntilMs() : NEVER_PARKED;
        if (order.threeDSecure() != null) {
            dueMs = Math.max(dueMs, lastLookMs(finished.changedAtMs));
        }
        if (order.manualCapture()) {
            dueMs = Math.max(dueMs, Math.max(finished.captureBeforeMs, endedMs + HoldExpiry.ASSUMED_LIFE_MS));
        }
        return dueMs;
    }
}
