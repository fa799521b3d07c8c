package pay.tessaly.client;

import org.jspecify.annotations.Nullable;

public record Payout(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String seller,
        String currency,
        long amount,
        @Nullable String declineCode) {
    public enum Status {
        PENDING,
        PAID,
        FAILED,
        RETURNED
    }
}
