package pay.tessaly.client;

import static java.util.Objects.requireNonNull;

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
 * @param holdInDoubt whether a restore may have lost its cancel, so that it must be confirmed before a capture
 * @param action what its shopper must do, while the status is {@code REQUIRES_ACTION}
 * @param oneCapture whether its gateway allows only one capture for the order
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
        @Nullable String gateway,
        @Nullable Instant holdExpiresAt,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean holdInDoubt,
        @Nullable Action action,
        @Nullable String declineCode,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long refunded,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long chargedBack,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> metadata,
        @Nullable Instant retryUntil,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Attempt> attempts,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean oneCapture) {
    public enum Status {
        PENDING,
        REQUIRES_ACTION,
        REQUIRES_PAYMENT_METHOD,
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

    /** @param number from 1, which is the order's own */
    public record Attempt(
            int number,
            String status,
            String gateway,
            @Nullable String declineCode) {}

    /** The number for {@link Tessaly#createAttempt}. Put it in the payment form, so that two tabs send the same one. */
    public int nextAttempt() {
        return attempts.size() + 1;
    }

    /** @param name a seller, or the name of a platform leg */
    public Leg leg(String name) {
        return legs.stream().filter(leg -> leg.name().equals(name)).findFirst().orElseThrow();
    }

    /** What a leg that is captured alone is captured for. */
    public record Capture(
            long amount,
            long fee,
            long tax,
            @Nullable String id,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Funding> funding) {}

    /** @param reason why a leg that ended alone was canceled */
    public record Leg(
            @Nullable String seller,
            long amount,
            long fee,
            long tax,
            String status,
            @Nullable Capture capture,
            @Nullable String reason,
            @Nullable String declineCode,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long refunded,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long chargedBack,
            @Nullable String platform,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Funding> funding) {
        /** Its seller, or its name if it is the platform's. The calls about one leg take either. */
        public String name() {
            return seller != null ? seller : requireNonNull(platform);
        }

        public boolean hasEnded() {
            return !status.equals("pending") && !status.equals("capturing");
        }
    }

    /** Whether this leg's capture is saved, and leaves only once the order's other legs are captured or canceled. */
    public boolean awaitsOtherLegs(String seller) {
        return oneCapture
                && status == Status.AUTHORIZED
                && leg(seller).status().equals("capturing")
                && legs.stream().anyMatch(leg -> leg.status().equals("pending"));
    }
}
