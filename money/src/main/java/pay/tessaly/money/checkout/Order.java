package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * What a client asks for in a checkout, with defaults filled in. It keeps its binary form and decodes its texts on demand,
 * since most steps of a saga only carry them along.
 */
public final class Order implements Encodable {
    public static final int MAX_LEGS = 50;
    public static final int DEFAULT_TIMEOUT_S = 900;

    /** In the binary form, flags of the order. The fields that they announce follow the legs, in this order. */
    private static final int MANUAL_CAPTURE = 1;

    private static final int HAS_METADATA = 4;
    private static final int HAS_DEFERRALS = 8;
    private static final int HAS_THREE_D_SECURE = 16;

    /** {@link TaggedFields} end the order. All that is added from now on goes there. */
    private static final int HAS_FIELDS = 32;

    private static final int PAYMENT_METHODS = 1;
    private static final int LAST_TAG = PAYMENT_METHODS;

    /** Each leg ends with its {@link Funding}, and may be the platform's. */
    private static final int HAS_FUNDING = 64;

    /**
     * @param seller a seller's id, or the {@link Party} of a leg of the platform's own
     * @param split its amount is the gross price
     */
    public record Leg(String seller, Split split, Funding funding) {
        public Leg(String seller, Split split) {
            this(seller, split, Funding.NONE);
        }

        /** What its sources leave for the card to pay. */
        public long card() {
            return split.amount() - funding.total();
        }

        /**
         * The card and the sources shrink pro rata. A card that had a part keeps at least one unit, so the order alone says which
         * legs have a capture.
         */
        Leg reducedTo(Split terms) {
            long least = Math.min(1, card());
            return new Leg(seller, terms, funding.next(card(), Funding.NONE, least, terms.amount() - least));
        }
    }

    private record Details(
            String shopper,
            String currency,
            String paymentMethod,
            List<Leg> legs,
            Metadata metadata,
            List<@Nullable Deferral> deferrals,
            @Nullable ThreeDSecure threeDSecure,
            List<PaymentMethod> paymentMethods) {}

    private final byte[] bytes;
    private final int timeoutS;
    private final int flags;
    private final int legCount;
    private @Nullable Details details;

    public Order(
            String shopper,
            String currency,
            String paymentMethod,
            int timeoutS,
            boolean manualCapture,
            List<Leg> legs) {
        boolean isFunded = anyIsFundedOrPlatform(legs);
        this.timeoutS = timeoutS;
        flags = (manualCapture ? MANUAL_CAPTURE : 0) | (isFunded ? HAS_FUNDING : 0);
        legCount = legs.size();
        Encoder out = new Encoder().text(shopper).text(currency).text(paymentMethod);
        out.number(timeoutS).number(flags).number(legCount);
        for (Leg leg : legs) {
            leg.split.write(out.text(leg.seller));
            if (isFunded) {
                leg.funding.write(out);
            }
        }
        bytes = out.toBytes();
    }

    private static boolean anyIsFundedOrPlatform(List<Leg> legs) {
        for (Leg leg : legs) {
            if (!leg.funding.isEmpty() || Party.isPlatform(leg.seller)) {
                return true;
            }
        }
        return false;
    }

    private Order(byte[] bytes, int timeoutS, int flags, int legCount) {
        this.bytes = bytes;
        this.timeoutS = timeoutS;
        this.flags = flags;
        this.legCount = legCount;
    }

    /** Passes over all that {@link #details} will read, so that nothing can fail later, and makes no text. */
    public static Order read(Decoder in) {
        Decoder start = in.fork();
        int timeoutS = in.skipText().skipText().skipText().count();
        int flags = in.count();
        int legCount = in.count();
        for (int leg = 0; leg < legCount; leg++) {
            long amount = Split.skip(in.skipText());
            if ((flags & HAS_FUNDING) != 0 && Funding.skip(in) > amount) {
                throw new MalformedException("a leg's funding exceeds its amount");
            }
        }
        if ((flags & HAS_METADATA) != 0) {
            Metadata.skip(in);
        }
        for (int leg = 0; (flags & HAS_DEFERRALS) != 0 && leg < legCount; leg++) {
            in.number();
        }
        if ((flags & HAS_THREE_D_SECURE) != 0) {
            in.skipText().count();
        }
        if ((flags & HAS_FIELDS) != 0) {
            readMethods(in);
        }
        return new Order(start.take(start.remaining() - in.remaining()).rest(), timeoutS, flags, legCount);
    }

    public Order with(Metadata metadata) {
        return metadata.isEmpty() ? this : with(HAS_METADATA, metadata);
    }

    /** @param bySeller the legs that aren't payable at once */
    public Order withDeferrals(Map<String, Deferral> bySeller) {
        return bySeller.isEmpty()
                ? this
                : with(HAS_DEFERRALS, out -> legs().forEach(leg -> Deferral.writeIfAny(bySeller.get(leg.seller), out)));
    }

    public Order with(ThreeDSecure allowed) {
        return with(HAS_THREE_D_SECURE, allowed);
    }

    /** @param methods in the order of preference. They take the place of a plain token */
    public Order withMethods(List<PaymentMethod> methods) {
        return methods.isEmpty()
                ? this
                : with(
                        HAS_FIELDS,
                        out -> TaggedFields.write(out)
                                .nested(PAYMENT_METHODS, to -> to.list(methods, PaymentMethod::write))
                                .end());
    }

    private static List<PaymentMethod> readMethods(Decoder atFields) {
        return requireNonNullElse(
                TaggedFields.read(atFields, LAST_TAG).nested(PAYMENT_METHODS, in -> in.list(PaymentMethod::read)),
                List.of());
    }

    /** Sets a flag and adds its fields at the end. So the flags that have fields must be set from the lowest up. */
    private Order with(int flag, Encodable fields) {
        Invariant.check((flags & ~HAS_FUNDING) < flag, "an order's flags are set from the lowest up");
        Decoder in = new Decoder(bytes);
        in.skipText().skipText().skipText().count();
        Encoder out = new Encoder().raw(bytes, 0, bytes.length - in.remaining());
        in.copyRest(out.number(in.count() | flag));
        fields.write(out);
        return new Order(out.toBytes(), timeoutS, flags | flag, legCount);
    }

    private boolean has(int flag) {
        return (flags & flag) != 0;
    }

    /** The level that a shard needs to read it. */
    public FeatureLevel since() {
        if (has(HAS_FIELDS | HAS_FUNDING)) {
            return FeatureLevel.V0_5;
        }
        return (flags & ~MANUAL_CAPTURE) == 0 ? FeatureLevel.V0_2 : FeatureLevel.V0_3;
    }

    private Details details() {
        if (details == null) {
            Decoder in = new Decoder(bytes);
            String shopper = in.text();
            String currency = in.text();
            String paymentMethod = in.text();
            List<Leg> legs = readLegs(in);
            details = new Details(
                    shopper,
                    currency,
                    paymentMethod,
                    legs,
                    has(HAS_METADATA) ? Metadata.read(in) : Metadata.NONE,
                    has(HAS_DEFERRALS) ? readDeferrals(in) : List.of(),
                    has(HAS_THREE_D_SECURE) ? ThreeDSecure.read(in) : null,
                    has(HAS_FIELDS) ? readMethods(in) : List.of());
        }
        return details;
    }

    void forgetDetails() {
        details = null;
    }

    private List<Leg> readLegs(Decoder atTimeout) {
        atTimeout.count();
        atTimeout.flag();
        return atTimeout.list(
                from -> new Leg(from.text(), Split.read(from), has(HAS_FUNDING) ? Funding.read(from) : Funding.NONE));
    }

    private List<@Nullable Deferral> readDeferrals(Decoder in) {
        List<@Nullable Deferral> byLeg = new ArrayList<>(legCount);
        for (int leg = 0; leg < legCount; leg++) {
            byLeg.add(Deferral.readIfAny(in));
        }
        return byLeg;
    }

    private Map<String, @Nullable Deferral> deferralsBySeller() {
        Map<String, @Nullable Deferral> bySeller = new HashMap<>();
        for (int leg = 0; leg < legCount; leg++) {
            bySeller.put(legs().get(leg).seller, deferral(leg));
        }
        return bySeller;
    }

    @Override
    public void write(Encoder out) {
        out.raw(bytes, 0, bytes.length);
    }

    public String shopper() {
        return details().shopper;
    }

    public String currency() {
        return details().currency;
    }

    public String paymentMethod() {
        return details().paymentMethod;
    }

    /** Empty for an order with a plain token. */
    public List<PaymentMethod> paymentMethods() {
        return has(HAS_FIELDS) ? details().paymentMethods : List.of();
    }

    public boolean mayFailOver() {
        return paymentMethods().size() > 1;
    }

    /** The plain token, if it names no method at this gateway. */
    String tokenAt(GatewayNumber gateway) {
        if (has(HAS_FIELDS)) {
            for (PaymentMethod method : paymentMethods()) {
                if (method.gateway().equals(gateway)) {
                    return method.token();
                }
            }
        }
        return paymentMethod();
    }

    /**
     * Where a gateway stands among its methods, or -1 if it can never be there.
     *
     * @param founded how many gateways a plain token works at. They all rank first
     */
    public int rankOf(int place, int founded) {
        if (paymentMethods().isEmpty()) {
            return place < founded ? 0 : -1;
        }
        return paymentMethods().stream().map(PaymentMethod::place).toList().indexOf(place);
    }

    public int timeoutS() {
        return timeoutS;
    }

    public boolean manualCapture() {
        return has(MANUAL_CAPTURE);
    }

    public Metadata metadata() {
        return has(HAS_METADATA) ? details().metadata : Metadata.NONE;
    }

    /** Null if its shopper can't be challenged. */
    public @Nullable ThreeDSecure threeDSecure() {
        return has(HAS_THREE_D_SECURE) ? details().threeDSecure : null;
    }

    public List<Leg> legs() {
        return details().legs;
    }

    /** Null if the leg is payable as soon as it is sold. */
    public @Nullable Deferral deferral(int leg) {
        return has(HAS_DEFERRALS) ? details().deferrals.get(leg) : null;
    }

    /** Whether any leg has a source, or is the platform's. */
    public boolean hasFunding() {
        return has(HAS_FUNDING);
    }

    /** A leg that its sources pay whole has no capture. */
    public boolean needsCard(int leg) {
        return !has(HAS_FUNDING) || legs().get(leg).card() > 0;
    }

    /** An order that doesn't has no gateway call at all, and its {@link #paymentMethod} may be empty. */
    public boolean needsCard() {
        return !has(HAS_FUNDING) || cardTotal() > 0;
    }

    /** How many of its legs have a capture. */
    public int captureCount() {
        int count = 0;
        for (int leg = 0; leg < legCount; leg++) {
            count += needsCard(leg) ? 1 : 0;
        }
        return count;
    }

    public int legCount() {
        return legCount;
    }

    public long grossTotal() {
        return legs().stream().mapToLong(leg -> leg.split.amount()).sum();
    }

    /** What is authorized. */
    public long cardTotal() {
        long total = 0;
        for (Leg leg : legs()) {
            total += leg.card();
        }
        return total;
    }

    /**
     * The position of this party's leg, or -1. No two legs have the same name, so a client may leave out that one is the
     * platform's. An authorization's or a void's seller is empty, and decodes no leg.
     */
    public int legOf(String seller) {
        int leg = seller.isEmpty() ? -1 : legCount - 1;
        while (leg >= 0 && !legs().get(leg).seller.equals(seller)) {
            leg--;
        }
        return leg < 0 && has(HAS_FUNDING) && Party.isSeller(seller) ? legOf(Party.platform(seller)) : leg;
    }

    /** Equal but for the order of the legs. */
    public boolean meansSameAs(Order other) {
        return shopper().equals(other.shopper())
                && currency().equals(other.currency())
                && paymentMethod().equals(other.paymentMethod())
                && paymentMethods().equals(other.paymentMethods())
                && timeoutS == other.timeoutS
                && flags == other.flags
                && metadata().equals(other.metadata())
                && deferralsBySeller().equals(other.deferralsBySeller())
                && Objects.equals(threeDSecure(), other.threeDSecure())
                && Set.copyOf(legs()).equals(Set.copyOf(other.legs()));
    }
}
