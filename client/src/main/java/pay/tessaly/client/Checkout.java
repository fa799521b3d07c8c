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

    public Leg leg(String seller) {
        return legs.stream()
                .filter(leg -> leg.seller.equals(seller))
                .findFirst()
                .orElseThrow();
    }

    /** What a leg that is captured alone is captured for. */
    public record Capture(long amount, long fee, long tax) {}

    /** @param reason why a leg that ended alone was canceled */
    public record Leg(
            String seller,
            long amount,
            long fee,
            long tax,
            String status,
            @Nullable Capture capture,
            @Nullable String reason) {
        public boolean hasEnded() {
            return !status.equals("pending") && !status.equals("capturing");
        }
    }
}
