package pay.tessaly.gatewaysimulator.model;

import org.jspecify.annotations.Nullable;

/**
 * What the gateway says of itself in its profile, which changes nothing that it does. A null field leaves the truth, or no rate.
 *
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
        boolean withheld) {
    public static final Statement TRUTH = new Statement(null, null, null, null, null, null, null, null, false);

    public static Statement ofAccount(@Nullable String account) {
        return new Statement(account, null, null, null, null, null, null, null, false);
    }
}
