package pay.tessaly.money.checkout;

import pay.tessaly.base.FeatureLevel;

/**
 * When a manual checkout stops waiting for its client. That is somewhat before its hold expires at the gateway, since a capture that came
 * later would be declined after its goods have left. The margin is hours for an order with one capture, whose shipped legs may be captured
 * only at that time.
 */
final class HoldExpiry {
    static final long ASSUMED_LIFE_MS = 7 * 24 * 3_600_000L;

    /** A later time counts as this long after the authorization. */
    private static final long MAX_LIFE_MS = 366 * 24 * 3_600_000L;

    private static final long MARGIN_MS = 15 * 60_000L;
    private static final long MARGIN_OF_ONE_CAPTURE_MS = 6 * 3_600_000L;

    /** The margin takes at most one part in this many of a short hold. */
    private static final int PARTS = 4;

    private HoldExpiry() {}

    /** For a gateway that states no expiry, and until it has answered. */
    static long assumedPatienceMs(CheckoutSteps steps) {
        return ASSUMED_LIFE_MS - (steps.oneCapture ? MARGIN_OF_ONE_CAPTURE_MS : 0);
    }

    /** The life counts from the order, so that a restored cluster finds the same deadline. A time before that can't be true. */
    static void take(Checkout checkout, long captureBeforeMs, Context context) {
        long lifeMs = Math.min(captureBeforeMs - checkout.createdAtMs, MAX_LIFE_MS);
        if (lifeMs > 0 && checkout.awaitsCaptureRequest() && context.level().atLeast(FeatureLevel.V0_7)) {
            long marginMs = Math.min(checkout.steps.oneCapture ? MARGIN_OF_ONE_CAPTURE_MS : MARGIN_MS, lifeMs / PARTS);
            checkout.captureBeforeMs = checkout.createdAtMs + lifeMs;
            checkout.deadlineMs = checkout.captureBeforeMs - marginMs;
        }
    }
}
