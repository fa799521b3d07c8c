package pay.tessaly.client;

import org.jspecify.annotations.Nullable;

/** {@code fee} and {@code tax} are the parts of the amount that the platform gives back. */
public record Refund(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String checkout,
        String seller,
        long amount,
        long fee,
        long tax) {
    public enum Status {
        PENDING,
        SUCCEEDED,
        FAILED
    }
}
