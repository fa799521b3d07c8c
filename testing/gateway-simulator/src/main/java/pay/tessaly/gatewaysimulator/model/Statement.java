package pay.tessaly.gatewaysimulator.model;

import org.jspecify.annotations.Nullable;

/**
 * What the gateway says of itself in its profile, which changes nothing that it does, but for {@code oneCapture} and {@code holdMs}. A null field leaves the truth, or no rate.
 *
 * @param oneCapture it takes one capture of a hold, which names no seller and frees the rest
 * @param holdMs a hold states that it expires this long after its request, and does
 * @param withheld it serves no profile and ignores {@code Tpay-Account}, like an adapter for release 0.6
 */
public record Statement(
        @Nullable String account,
        @Nullable Long keyTtlMs,
        @Nullable Long heldUpMs,
        @Nullable Long searchLagMs,
        @Nullable Boolean listsCaptures,
        @Nullable Boolean promisesBounds,
        @Nullable Boolean closesKeys,
        @Nullable Integer rate,
        boolean oneCapture,
        @Nullable Long holdMs,
        boolean withheld) {
    public static final Statement TRUTH = ofAccount(null, false);

    public static Statement ofAccount(@Nullable String account, boolean oneCapture) {
        return new Statement(account, null, null, null, null, null, null, null, oneCapture, null, false);
    }
}
