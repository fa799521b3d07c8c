package pay.tessaly.gatewaysimulator.rules;

/** Payment methods that force an outcome, whatever the weather. */
enum Magic {
    NONE,
    DECLINE,
    DECLINE_CAPTURE,
    DECLINE_SECOND_CAPTURE,
    /** Only refunds that a client asked for: compensation would otherwise never end. */
    DECLINE_REFUND,
    /** The authorization takes effect, but its first call gets no answer and no callback. */
    TIMEOUT,
    /** The authorization takes effect, and answers 500. */
    ERROR,
    /** Captures stay pending for {@link #SLOW_CAPTURE_US}. */
    SLOW_CAPTURE,
    /** Captures stay pending for good. */
    STUCK_CAPTURE,
    /** The authorization needs its shopper to pass a 3-D Secure challenge. */
    CHALLENGE;

    static final long SLOW_CAPTURE_US = 30_000_000;

    static Magic of(String paymentMethod) {
        return switch (paymentMethod) {
            case "tok_decline" -> DECLINE;
            case "tok_decline_capture" -> DECLINE_CAPTURE;
            case "tok_decline_second_capture" -> DECLINE_SECOND_CAPTURE;
            case "tok_decline_refund" -> DECLINE_REFUND;
            case "tok_timeout" -> TIMEOUT;
            case "tok_error" -> ERROR;
            case "tok_slow_capture" -> SLOW_CAPTURE;
            case "tok_stuck_capture" -> STUCK_CAPTURE;
            case "tok_3ds" -> CHALLENGE;
            default -> NONE;
        };
    }
}
