package pay.tessaly.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a checkout asks for.
 *
 * @param paymentMethod the gateway's token, never a card number. It may be empty if funding pays every leg whole
 * @param paymentMethods in its place, a token for each of several gateways, in the order of preference
 */
public record Order(
        String shopper,
        String currency,
        @JsonInclude(Include.NON_EMPTY) String paymentMethod,
        List<Leg> legs,
        Capture capture,
        long timeoutS,
        @JsonInclude(Include.NON_EMPTY) Map<String, String> metadata,

        @JsonProperty("three_d_secure") @JsonInclude(Include.NON_NULL) @Nullable
        ThreeDSecure threeDSecure,

        @JsonInclude(Include.NON_EMPTY) List<PaymentMethod> paymentMethods,
        @JsonInclude(Include.NON_NULL) @Nullable Instant retryUntil) {
    public static final long DEFAULT_TIMEOUT_S = 900;

    /** One seller's part or one of the platform's, in minor units. The amount is gross and includes the tax, and the seller earns it less fee and tax. */
    public record Leg(
            @JsonInclude(Include.NON_NULL) @Nullable String seller,
            long amount,
            long fee,
            long tax,
            @JsonInclude(Include.NON_NULL) @Nullable Instant payableAt,
            @JsonInclude(Include.NON_DEFAULT) boolean payableOnRelease,
            @JsonInclude(Include.NON_NULL) @Nullable String platform,
            @JsonInclude(Include.NON_EMPTY) List<Funding> funding) {
        public Leg {
            funding = List.copyOf(funding);
        }

        /** One that the card pays, and that is payable as soon as it is sold. */
        public Leg(String seller, long amount, long fee, long tax) {
            this(seller, amount, fee, tax, null, false, null, List.of());
        }

        /** A leg of the platform's own, such as its shipping. */
        public static Leg ofPlatform(String name, long amount, long tax) {
            return new Leg(null, amount, 0, tax, null, false, name, List.of());
        }

        /** This source pays so much of the amount, beside any others. The card pays the rest. */
        public Leg withFunding(String source, long paid) {
            List<Funding> all = Stream.concat(funding.stream(), Stream.of(new Funding(source, paid)))
                    .toList();
            return new Leg(seller, amount, fee, tax, payableAt, payableOnRelease, platform, all);
        }

        /** Its seller, or its name if it is the platform's. The calls about one leg take either. */
        public String name() {
            return seller != null ? seller : requireNonNull(platform);
        }

        /** The seller's share is pending until this time, or an earlier {@link Tessaly#releaseFunds}. */
        public Leg withPayableAt(Instant time) {
            return new Leg(seller, amount, fee, tax, time, payableOnRelease, platform, funding);
        }

        /** The seller's share is pending until {@link Tessaly#releaseFunds}. */
        public Leg withPayableOnRelease() {
            return new Leg(seller, amount, fee, tax, payableAt, true, platform, funding);
        }
    }

    /** @param timeoutS how long a challenged shopper has, or null for the cluster's default */
    public record ThreeDSecure(
            URI returnUrl,
            @JsonInclude(Include.NON_NULL) @Nullable Long timeoutS) {}

    /** A token, and the name of the gateway at which it works. */
    public record PaymentMethod(String gateway, String token) {
        @Override
        public String toString() {
            return "PaymentMethod[gateway=" + gateway + "]";
        }
    }

    public enum Capture {
        AUTOMATIC,
        MANUAL
    }

    public Order {
        legs = List.copyOf(legs);
        metadata = Map.copyOf(metadata);
        paymentMethods = List.copyOf(paymentMethods);
    }

    /** One that ends at its first decline. */
    public Order(
            String shopper,
            String currency,
            String paymentMethod,
            List<Leg> legs,
            Capture capture,
            long timeoutS,
            Map<String, String> metadata,
            @Nullable ThreeDSecure threeDSecure,
            List<PaymentMethod> paymentMethods) {
        this(shopper, currency, paymentMethod, legs, capture, timeoutS, metadata, threeDSecure, paymentMethods, null);
    }

    public Order(String shopper, String currency, String paymentMethod, List<Leg> legs) {
        this(
                shopper,
                currency,
                paymentMethod,
                legs,
                Capture.AUTOMATIC,
                DEFAULT_TIMEOUT_S,
                Map.of(),
                null,
                List.of(),
                null);
    }

    /** It goes to the first of these gateways that is healthy, and fails over to a later one. */
    public Order(String shopper, String currency, List<PaymentMethod> paymentMethods, List<Leg> legs) {
        this(shopper, currency, "", legs, Capture.AUTOMATIC, DEFAULT_TIMEOUT_S, Map.of(), null, paymentMethods, null);
    }

    /** The checkout stays authorized until it is captured or canceled. */
    public Order withManualCapture() {
        return new Order(
                shopper,
                currency,
                paymentMethod,
                legs,
                Capture.MANUAL,
                timeoutS,
                metadata,
                threeDSecure,
                paymentMethods,
                retryUntil);
    }

    /** The checkout is compensated if its captures aren't all confirmed by then. */
    public Order withTimeout(Duration timeout) {
        return new Order(
                shopper,
                currency,
                paymentMethod,
                legs,
                capture,
                timeout.toSeconds(),
                metadata,
                threeDSecure,
                paymentMethods,
                retryUntil);
    }

    /** Until this time, a decline leaves the checkout waiting for {@link Tessaly#createAttempt}. Save it, since a repeat must have the same. */
    public Order withRetryUntil(Instant deadline) {
        return new Order(
                shopper,
                currency,
                paymentMethod,
                legs,
                capture,
                timeoutS,
                metadata,
                threeDSecure,
                paymentMethods,
                deadline);
    }

    /** Your own labels: up to 20, with 2,048 bytes in all. */
    public Order withMetadata(Map<String, String> labels) {
        return new Order(
                shopper,
                currency,
                paymentMethod,
                legs,
                capture,
                timeoutS,
                labels,
                threeDSecure,
                paymentMethods,
                retryUntil);
    }

    /** The gateway may challenge the shopper, who then comes back to this URL. */
    public Order withThreeDSecure(URI returnUrl) {
        return with(new ThreeDSecure(returnUrl, null));
    }

    public Order withThreeDSecure(URI returnUrl, Duration timeout) {
        return with(new ThreeDSecure(returnUrl, timeout.toSeconds()));
    }

    private Order with(ThreeDSecure allowed) {
        return new Order(
                shopper,
                currency,
                paymentMethod,
                legs,
                capture,
                timeoutS,
                metadata,
                allowed,
                paymentMethods,
                retryUntil);
    }

    public String toJson() {
        return Tessaly.JSON.writeValueAsString(this);
    }

    /** Leaves the token out, so that it can't reach a log. */
    @Override
    public String toString() {
        return "Order[shopper=" + shopper + ", currency=" + currency + ", legs=" + legs + "]";
    }
}
