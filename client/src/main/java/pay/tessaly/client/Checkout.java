package pay.tessaly.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * @param reason why it is being undone, once that is decided
 * @param holdExpiresAt when a manual checkout is voided unless it has been captured
 * @param action what its shopper must do, while the status is {@code REQUIRES_ACTION}
 * @param refunded by refunds that have succeeded or are pending
 */
public record Checkout(
        String id,
        Status status,
        long version,
        @Nullable String reason,
        String shopper,
        String currency,
        List<Leg> legs,
        @Nullable Instant holdExpiresAt,
        @Nullable Action action,
        @Nullable String declineCode,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long refunded,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long chargedBack,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> metadata) {
    public enum Status {
        PENDING,
        REQUIRES_ACTION,
        AUTHORIZED,
        COMPLETED,
        COMPENSATING,
        COMPENSATED
    }

    /** Send the shopper to the URL, and call {@link Tessaly#resumeCheckout} when they are back. */
    public record Action(URI url, Instant expiresAt) {
        @JsonCreator
        static Action of(@JsonProperty("url") String url, @JsonProperty("expires_at") Instant expiresAt) {
            return new Action(BrowserUrls.parse(url), expiresAt);
        }
    }

    public Leg leg(String seller) {
        return legs.stream()
                .filter(leg -> leg.seller.equals(seller))
                .findFirst()
                .orElseThrow();
    }

    /** What a leg that is captured alone is captured for. */
    public record Capture(
            long amount, long fee, long tax, @Nullable String id) {}

    /** @param reason why a leg that ended alone was canceled */
    public record Leg(
            String seller,
            long amount,
            long fee,
            long tax,
            String status,
            @Nullable Capture capture,
            @Nullable String reason,
            @Nullable String declineCode,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long refunded,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long chargedBack) {
        public boolean hasEnded() {
            return !status.equals("pending") && !status.equals("capturing");
        }
    }
}
