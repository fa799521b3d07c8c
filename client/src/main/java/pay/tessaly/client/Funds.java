package pay.tessaly.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The seller's proceeds of a leg that wasn't payable at once.
 *
 * @param amount what is pending after refunds and chargebacks, or what was released
 * @param payableAt null if only a call releases them
 */
public record Funds(
        String checkout,
        String seller,
        Status status,
        String currency,
        long amount,
        @Nullable Instant payableAt,
        @Nullable Instant releasedAt) {
    public enum Status {
        PENDING,
        RELEASED
    }
}
