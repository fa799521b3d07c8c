package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNullElse;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * What a client asks for in a checkout, with defaults filled in. It is a view of its binary form, since most steps of a saga
 * only carry it along. The calls about one leg make no object for the others, unlike {@link #legs}.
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
    private static final int RETRY_UNTIL = 2;
    private static final int LAST_TAG = RETRY_UNTIL;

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

    // The index has these words for each leg, and then the places of the metadata, of the deferrals and of what follows
    // them.
    private static final int SELLER_AT = 0;
    private static final int AMOUNT = 1;
    private static final int FEE = 2;
    private static final int TAX = 3;
    private static final int DEFERRAL_AT = 4;
    private static final int WORDS_OF_A_LEG = 5;

    private final byte[] bytes;
    private final int from;
    private final int to;
    private final int legsAt;
    private final int timeoutS;
    private final int flags;
    private final int legCount;

    // Each is made when it is first needed.
    private long @Nullable [] index;
    private @Nullable String currency;
    private @Nullable List<PaymentMethod> paymentMethods;

    public Order(
            String shopper,
            String currency,
            String paymentMethod,
            int timeoutS,
            boolean manualCapture,
            List<Leg> legs) {
        this(encode(
                new Encoder(256)
                        .text(shopper)
                        .text(currency)
                        .text(paymentMethod)
                        .number(timeoutS),
                manualCapture,
                legs));
    }

    private static Encoder encode(Encoder out, boolean manualCapture, List<Leg> legs) {
        boolean isFunded = anyIsFundedOrPlatform(legs);
        out.number((manualCapture ? MANUAL_CAPTURE : 0) | (isFunded ? HAS_FUNDING : 0))
                .number(legs.size());
        for (Leg leg : legs) {
            leg.split.write(out.text(leg.seller));
            if (isFunded) {
                leg.funding.write(out);
            }
        }
        return out;
    }

    private static boolean anyIsFundedOrPlatform(List<Leg> legs) {
        for (Leg leg : legs) {
            if (!leg.funding.isEmpty() || Party.isPlatform(leg.seller)) {
                return true;
            }
        }
        return false;
    }

    private Order(Encoder written) {
        this(written.array(), 0, written.size());
    }

    /** For bytes that {@link #read} has checked at some time, and that never change. */
    Order(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.to = to;
        Decoder in = new Decoder(bytes, from, to);
        timeoutS = in.skipText().skipText().skipText().count();
        flags = in.count();
        legsAt = to - in.remaining();
        legCount = in.count();
    }

    /** Takes the whole of an order that has been checked. */
    static int legCountOf(Decoder order) {
        order.skipText().skipText().skipText().count();
        order.count();
        return order.count();
    }

    /** Checks all that a later call may read, so that none can fail, and makes no text. */
    public static Order read(Decoder in) {
        Decoder start = in.fork();
        in.skipText().skipText().skipText().count();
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
            TaggedFields fields = TaggedFields.read(in, LAST_TAG);
            methodsIn(fields);
            fields.number(RETRY_UNTIL);
        }
        byte[] bytes = start.take(start.remaining() - in.remaining()).rest();
        return new Order(bytes, 0, bytes.length);
    }

    public Order with(Metadata metadata) {
        return metadata.isEmpty() ? this : with(HAS_METADATA, metadata);
    }

    /** @param byLeg null for each that is payable at once. It is empty if all are */
    public Order withDeferrals(List<@Nullable Deferral> byLeg) {
        return byLeg.isEmpty()
                ? this
                : with(HAS_DEFERRALS, out -> byLeg.forEach(each -> Deferral.writeIfAny(each, out)));
    }

    public Order with(ThreeDSecure allowed) {
        return with(HAS_THREE_D_SECURE, allowed);
    }

    /** @param methods in the order of preference. They take the place of a plain token */
    public Order withMethods(List<PaymentMethod> methods) {
        return withMethods(methods, 0);
    }

    /** @param retryUntilMs see {@link #retryUntilMs} */
    public Order withMethods(List<PaymentMethod> methods, long retryUntilMs) {
        return methods.isEmpty() && retryUntilMs == 0
                ? this
                : with(
                        HAS_FIELDS,
                        out -> TaggedFields.write(out)
                                .nested(
                                        PAYMENT_METHODS,
                                        methods.isEmpty() ? null : list -> list.list(methods, PaymentMethod::write))
                                .number(RETRY_UNTIL, retryUntilMs)
                                .end());
    }

    /** The same order with other payment methods. */
    public Order paidWith(Tender tender) {
        Decoder in = at(from).skipText().skipText().skipText();
        Encoder out =
                new Encoder(to - from + 256).text(shopper()).text(currency()).text(tender.token());
        out.number(in.count()).number(in.count() & ~HAS_FIELDS);
        return new Order(out.raw(bytes, legsAt, placeOf(atFields()) - legsAt))
                .withMethods(tender.methods(), retryUntilMs());
    }

    private static List<PaymentMethod> methodsIn(TaggedFields fields) {
        return requireNonNullElse(fields.nested(PAYMENT_METHODS, in -> in.list(PaymentMethod::read)), List.of());
    }

    /** Sets a flag and adds its fields at the end. So the flags that have fields must be set from the lowest up. */
    private Order with(int flag, Encodable fields) {
        Invariant.check((flags & ~HAS_FUNDING) < flag, "an order's flags are set from the lowest up");
        Decoder in = at(from);
        in.skipText().skipText().skipText().count();
        Encoder out = new Encoder(to - from + 256).raw(bytes, from, placeOf(in) - from);
        in.copyRest(out.number(in.count() | flag));
        fields.write(out);
        return new Order(out);
    }

    private boolean has(int flag) {
        return (flags & flag) != 0;
    }

    /** The level that a shard needs to read it. */
    public FeatureLevel since() {
        if (allowsAttempts()) {
            return FeatureLevel.V0_7;
        }
        if (has(HAS_FIELDS | HAS_FUNDING)) {
            return FeatureLevel.V0_5;
        }
        return (flags & ~MANUAL_CAPTURE) == 0 ? FeatureLevel.V0_2 : FeatureLevel.V0_3;
    }

    private Decoder at(long place) {
        return new Decoder(bytes, (int) place, to);
    }

    private int placeOf(Decoder in) {
        return to - in.remaining();
    }

    private long word(int leg, int which) {
        return (index == null ? makeIndex() : index)[WORDS_OF_A_LEG * leg + which];
    }

    private long[] makeIndex() {
        int end = WORDS_OF_A_LEG * legCount;
        long[] words = new long[end + 3];
        Decoder in = at(legsAt);
        in.count();
        for (int at = 0; at < end; at += WORDS_OF_A_LEG) {
            words[at + SELLER_AT] = placeOf(in);
            words[at + AMOUNT] = in.skipText().number();
            words[at + FEE] = in.number();
            words[at + TAX] = in.number();
            if (has(HAS_FUNDING)) {
                Funding.skip(in);
            }
        }
        words[end] = placeOf(in);
        if (has(HAS_METADATA)) {
            Metadata.skip(in);
        }
        words[end + 1] = placeOf(in);
        for (int at = 0; has(HAS_DEFERRALS) && at < end; at += WORDS_OF_A_LEG) {
            words[at + DEFERRAL_AT] = placeOf(in);
            in.number();
        }
        words[end + 2] = placeOf(in);
        index = words;
        return words;
    }

    private Decoder afterDeferrals() {
        return at(word(legCount, 2));
    }

    private Map<String, @Nullable Deferral> deferralsBySeller() {
        Map<String, @Nullable Deferral> bySeller = new HashMap<>();
        for (int leg = 0; leg < legCount; leg++) {
            bySeller.put(seller(leg).toString(), deferral(leg));
        }
        return bySeller;
    }

    @Override
    public void write(Encoder out) {
        out.raw(bytes, from, to - from);
    }

    /** As {@link Encoder#nested} would. */
    void writeNested(Encoder out) {
        out.number(formBytes()).share(formBytes(), this);
    }

    int formBytes() {
        return to - from;
    }

    public String shopper() {
        return shopperText().toString();
    }

    public Text shopperText() {
        return Text.at(bytes, from);
    }

    public String currency() {
        if (currency == null) {
            currency = currencyText().toString();
        }
        return currency;
    }

    public Text currencyText() {
        return after(shopperText());
    }

    public String paymentMethod() {
        return paymentMethodText().toString();
    }

    public Text paymentMethodText() {
        return after(currencyText());
    }

    private Text after(Text earlier) {
        return Text.at(bytes, earlier.from() + earlier.length());
    }

    /** Empty for an order with a plain token. */
    public List<PaymentMethod> paymentMethods() {
        if (paymentMethods == null && has(HAS_FIELDS)) {
            paymentMethods = methodsIn(TaggedFields.read(atFields(), LAST_TAG));
        }
        return paymentMethods == null ? List.of() : paymentMethods;
    }

    private Decoder atFields() {
        Decoder in = afterDeferrals();
        if (has(HAS_THREE_D_SECURE)) {
            in.skipText().count();
        }
        return in;
    }

    /** Until when a decline may be followed by another of its {@link PaymentAttempts}, or 0. */
    public long retryUntilMs() {
        return has(HAS_FIELDS) ? TaggedFields.read(atFields(), LAST_TAG).number(RETRY_UNTIL) : 0;
    }

    public boolean allowsAttempts() {
        return retryUntilMs() != 0;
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
        if (!has(HAS_METADATA)) {
            return Metadata.NONE;
        }
        int start = (int) word(legCount, 0);
        return new Metadata(new Text(bytes, start, (int) word(legCount, 1) - start));
    }

    /** Null if its shopper can't be challenged. */
    public @Nullable ThreeDSecure threeDSecure() {
        return has(HAS_THREE_D_SECURE) ? ThreeDSecure.read(afterDeferrals()) : null;
    }

    /** Each is decoded when it is asked for, and not kept: its objects take twice the memory of its bytes. */
    public List<Leg> legs() {
        return new AbstractList<>() {
            @Override
            public Leg get(int leg) {
                Objects.checkIndex(leg, legCount);
                return new Leg(seller(leg).toString(), split(leg), funding(leg));
            }

            @Override
            public int size() {
                return legCount;
            }
        };
    }

    private Decoder atFunding(int leg) {
        Decoder in = at(word(leg, SELLER_AT)).skipText();
        Split.skip(in);
        return in;
    }

    public Text seller(int leg) {
        return Text.at(bytes, (int) word(leg, SELLER_AT));
    }

    public Split split(int leg) {
        return new Split(word(leg, AMOUNT), word(leg, FEE), word(leg, TAX));
    }

    public Funding funding(int leg) {
        return has(HAS_FUNDING) ? Funding.read(atFunding(leg)) : Funding.NONE;
    }

    public long card(int leg) {
        return word(leg, AMOUNT) - (has(HAS_FUNDING) ? Funding.skip(atFunding(leg)) : 0);
    }

    /** Null if the leg is payable as soon as it is sold. */
    public @Nullable Deferral deferral(int leg) {
        return has(HAS_DEFERRALS) ? Deferral.readIfAny(at(word(leg, DEFERRAL_AT))) : null;
    }

    /** Whether any leg has a source, or is the platform's. */
    public boolean hasFunding() {
        return has(HAS_FUNDING);
    }

    /** A leg that its sources pay whole has no capture. */
    public boolean needsCard(int leg) {
        return !has(HAS_FUNDING) || card(leg) > 0;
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

    /** The legs' positions, in the order of their names. Unlike a position, a leg's rank is the same in an order that is sent again. */
    List<Integer> legsByName() {
        return IntStream.range(0, legCount)
                .boxed()
                .sorted(Comparator.comparing(leg -> seller(leg).toString()))
                .toList();
    }

    public long grossTotal() {
        return IntStream.range(0, legCount).mapToLong(leg -> word(leg, AMOUNT)).sum();
    }

    /** What is authorized. */
    public long cardTotal() {
        long total = 0;
        for (int leg = 0; leg < legCount; leg++) {
            total += card(leg);
        }
        return total;
    }

    /**
     * The position of this party's leg, or -1. No two legs have the same name, so a client may leave out that one is the
     * platform's. An authorization's or a void's seller is empty, and decodes no leg.
     */
    public int legOf(String seller) {
        return legOf(Text.of(seller));
    }

    int legOf(Text seller) {
        int leg = seller.isEmpty() ? -1 : legCount - 1;
        while (leg >= 0 && !isSeller(leg, seller)) {
            leg--;
        }
        return leg < 0 && has(HAS_FUNDING) && Party.isSeller(seller.toString())
                ? legOf(Party.platform(seller.toString()))
                : leg;
    }

    /** Ids mostly differ at their ends. An id's length takes one byte. */
    private boolean isSeller(int leg, Text seller) {
        int last = (int) word(leg, SELLER_AT) + seller.length();
        return last < to
                && bytes[last] == seller.bytes()[seller.from() + seller.length() - 1]
                && seller(leg).equals(seller);
    }

    /** Equal but for the order of the legs. */
    public boolean meansSameAs(Order other) {
        return Arrays.equals(bytes, from, to, other.bytes, other.from, other.to) || hasTermsOf(other);
    }

    private boolean hasTermsOf(Order other) {
        return shopper().equals(other.shopper())
                && currency().equals(other.currency())
                && paymentMethod().equals(other.paymentMethod())
                && paymentMethods().equals(other.paymentMethods())
                && timeoutS == other.timeoutS
                && retryUntilMs() == other.retryUntilMs()
                && flags == other.flags
                && metadata().equals(other.metadata())
                && deferralsBySeller().equals(other.deferralsBySeller())
                && Objects.equals(threeDSecure(), other.threeDSecure())
                && Set.copyOf(legs()).equals(Set.copyOf(other.legs()));
    }
}
