package pay.tessaly.load.history;

import java.util.Locale;

/** Why a checkout was compensated, or a payout or refund failed. */
public enum Reason {
    NONE,
    AUTHORIZATION_DECLINED,
    CAPTURE_DECLINED,
    TIMED_OUT,
    CANCELED,
    INSUFFICIENT_FUNDS,
    DECLINED,
    CHECKOUT_NOT_COMPLETED,
    EXCEEDS_CAPTURED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
