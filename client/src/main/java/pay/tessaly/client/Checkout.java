package pay.tessaly.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param reason why it is being undone, once that is decided
 * @param holdExpiresAt when a manual checkout is voided unless it has been captured
 */
public record Checkout(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String shopper,
        String currency,
        List<Leg> legs,
        @Nullable Instant holdExpiresAt) {
    public enum Status {
        PENDING,
        AUTHORIZED,
        COMPLETED,
        COMPENSATING,
        COMPENSATED
    }

    public record Leg(String seller, long amount, long fee, long tax, String status) {}
}
