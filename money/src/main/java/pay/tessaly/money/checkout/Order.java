package pay.tessaly.money.checkout;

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
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;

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

    private static final int FUNDING = 1;

    public record Leg(String seller, Split split) {}

    private record Details(
            String shopper,
            String currency,
            String paymentMethod,
            List<Leg> legs,
            Metadata metadata,
            Map<String, Deferral> deferrals,
            @Nullable ThreeDSecure threeDSecure,
            Map<String, Funding> funding) {}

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
        this(
                new Encoder()
                        .text(shopper)
                        .text(currency)
                        .text(paymentMethod)
                        .number(timeoutS)
                        .number(manualCapture ? MANUAL_CAPTURE : 0)
                        .list(legs, (leg, to) -> leg.split.write(to.text(leg.seller)))
                        .toBytes(),
                timeoutS,
                manualCapture ? MANUAL_CAPTURE : 0,
                legs.size());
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
            Split.skip(in.skipText());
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
            TaggedFields.read(in, FUNDING).nested(FUNDING, funding -> funding.list(Funding::read));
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

    /** @param bySeller the legs that the card doesn't pay alone */
    Order withFunding(Map<String, Funding> bySeller) {
        Encodable byLeg = out -> out.list(
                legs(),
                (leg, to) -> bySeller.getOrDefault(leg.seller, Funding.NONE).write(to));
        return bySeller.isEmpty()
                ? this
                : with(
                        HAS_FIELDS,
                        out -> TaggedFields.write(out).nested(FUNDING, byLeg).end());
    }

    /** Sets a flag and adds its fields at the end. So the flags that have fields must be set from the lowest up. */
    private Order with(int flag, Encodable fields) {
        Invariant.check(flags < flag, "an order's flags are set from the lowest up");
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
        if (has(HAS_FIELDS)) {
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
                    has(HAS_DEFERRALS) ? readDeferrals(legs, in) : Map.of(),
                    has(HAS_THREE_D_SECURE) ? ThreeDSecure.read(in) : null,
                    has(HAS_FIELDS) ? readFunding(legs, TaggedFields.read(in, FUNDING)) : Map.of());
        }
        return details;
    }

    void forgetDetails() {
        details = null;
    }

    private static List<Leg> readLegs(Decoder atTimeout) {
        atTimeout.count();
        atTimeout.flag();
        return atTimeout.list(from -> new Leg(from.text(), Split.read(from)));
    }

    private static Map<String, Deferral> readDeferrals(List<Leg> legs, Decoder in) {
        Map<String, Deferral> bySeller = new HashMap<>();
        legs.forEach(leg -> bySeller.compute(leg.seller, (_, _) -> Deferral.readIfAny(in)));
        return bySeller;
    }

    private static Map<String, Funding> readFunding(List<Leg> legs, TaggedFields fields) {
        List<Funding> byLeg = fields.nested(FUNDING, in -> in.list(Funding::read));
        Map<String, Funding> bySeller = new HashMap<>();
        for (int leg = 0; byLeg != null && leg < Math.min(legs.size(), byLeg.size()); leg++) {
            bySeller.put(legs.get(leg).seller, byLeg.get(leg));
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
        return has(HAS_DEFERRALS) ? details().deferrals.get(legs().get(leg).seller) : null;
    }

    public Funding funding(int leg) {
        return has(HAS_FIELDS) ? details().funding.getOrDefault(legs().get(leg).seller, Funding.NONE) : Funding.NONE;
    }

    public int legCount() {
        return legCount;
    }

    public long total() {
        long total = 0;
        for (Leg leg : legs()) {
            total += leg.split.amount();
        }
        return total;
    }

    /** The position of this seller's leg, or -1. An authorization's or a void's seller is empty, and decodes no leg. */
    public int legOf(String seller) {
        int leg = seller.isEmpty() ? -1 : legCount - 1;
        while (leg >= 0 && !legs().get(leg).seller.equals(seller)) {
            leg--;
        }
        return leg;
    }

    /** Equal but for the order of the legs. */
    public boolean meansSameAs(Order other) {
        return shopper().equals(other.shopper())
                && currency().equals(other.currency())
                && paymentMethod().equals(other.paymentMethod())
                && timeoutS == other.timeoutS
                && flags == other.flags
                && metadata().equals(other.metadata())
                && details().deferrals.equals(other.details().deferrals)
                && details().funding.equals(other.details().funding)
                && Objects.equals(threeDSecure(), other.threeDSecure())
                && Set.copyOf(legs()).equals(Set.copyOf(other.legs()));
    }
}
