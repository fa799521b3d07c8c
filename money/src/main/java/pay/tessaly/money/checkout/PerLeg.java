package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The legs of a manual checkout whose client captures or cancels them one by one. The first such call makes this, and
 * bars the calls on the whole checkout.
 *
 * <pre>
 * WAITING ─► CAPTURING ─► POSTING ─► CAPTURED
 *    │           └─► DECLINED
 *    └─► CANCELED or EXPIRED
 * </pre>
 *
 * <ul>
 *   <li>A leg leaves {@code WAITING} once, and that fixes its terms. So its key always comes with the same request, and
 *       it moves money at most once.
 *   <li>A capture is never given up or reversed, since its goods have left. So its sale is posted as soon as it succeeds.
 *   <li>The void waits until no capture is open, also when the hold expires. It would bar one that is still on its way.
 *   <li>Where the order has {@linkplain CheckoutSteps#hasOneCapture one capture}, that opens once no leg is waiting, which fixes its
 *       amount. All legs that were asked for are then sold or declined together, and the capture itself frees the rest of the hold.
 * </ul>
 */
public final class PerLeg implements Encodable {
    /** Starts the reason of a void that follows the last leg's end. If none was sold, the checkout's reason is the rest. */
    static final String LEGS = "legs_";

    /** The reason of the void that frees what a completed checkout didn't capture. It is no sign of undoing. */
    public static final String LEGS_ENDED = LEGS + "ended";

    private static final int CAPTURE_ID = 1;
    private static final int EMPTIED_BEFORE = 2;
    private static final int RESTORES = 3;
    private static final int REQUEST = 4;

    public enum State {
        WAITING,
        /** Its capture is open, or opens when the funds are held. */
        CAPTURING,
        POSTING,
        CAPTURED,
        DECLINED,
        CANCELED,
        EXPIRED,
        /** The checkout is undone as a whole, which only happens before any sale. The leg's steps say the rest. */
        UNDONE;

        static final List<State> ALL = List.of(values());

        boolean isUndecided() {
            return this == WAITING || this == CAPTURING;
        }

        boolean isSold() {
            return this == POSTING || this == CAPTURED;
        }

        boolean isDropped() {
            return this == DECLINED || this == CANCELED || this == EXPIRED;
        }

        public boolean hasEnded() {
            return this == CAPTURED || isDropped();
        }
    }

    private static final class Leg {
        State state = State.WAITING;

        @Nullable
        Split terms;

        String captureId = "";
        long request;
        long emptiedBefore;
        int restores;
        long endedAtMs;
    }

    private final List<Leg> legs;

    /** The legs that the command being applied has ended. */
    private final List<Integer> unrecorded = new ArrayList<>();

    private PerLeg(List<Leg> legs) {
        this.legs = legs;
    }

    /** @param emptiedBefore see {@link #emptiedBefore} */
    static Verdict capture(Checkout checkout, String seller, LegTerms asked, long emptiedBefore, Context context) {
        int leg = checkout.order().legOf(seller);
        if (leg == NO_LEG) {
            return Verdict.SELLER_NOT_IN_CHECKOUT;
        }
        Split terms = asked.within(checkout.order().legs().get(leg).split());
        if (terms == null) {
            return Verdict.EXCEEDS_LEG;
        }
        String id = context.level().atLeast(FeatureLevel.V0_5) ? asked.id() : "";
        if (!checkout.awaitsCallOn(seller)) {
            PerLeg known = checkout.perLeg();
            return known != null && terms.equals(known.terms(leg)) && id.equals(known.captureId(leg))
                    ? known.judgeEqualCall(leg, asked.request())
                    : whyNot(checkout, leg);
        }
        Leg shipped = of(checkout).legs.get(leg);
        shipped.state = State.CAPTURING;
        shipped.terms = terms;
        shipped.captureId = id;
        if (context.level().atLeast(FeatureLevel.V0_6)) {
            shipped.emptiedBefore = emptiedBefore;
            shipped.restores = context.restores();
            boolean hasRoomForAnother = 2 * terms.amount()
                    <= checkout.order().legs().get(leg).split().amount();
            shipped.request = hasRoomForAnother ? asked.request() : 0;
        }
        context.effects().acceptedUnlessBy(checkout.requester().key(), act("leg.captured", id, checkout, leg));
        checkout.advance(context);
        return Verdict.OK;
    }

    /**
     * Whether a leg's capture must be refused, since the order's one capture couldn't be made if no other leg shipped. Legs that are
     * chargeable only together are let through, or none of them could go first, unless that would spoil a sum that is chargeable.
     */
    public static boolean isUnchargeable(Checkout checkout, String seller, LegTerms asked, LongPredicate canCapture) {
        CheckoutSteps steps = checkout.steps();
        if (!steps.oneCapture || !checkout.awaitsCallOn(seller)) {
            return false;
        }
        Order.Leg leg = checkout.order().legs().get(checkout.order().legOf(seller));
        Split terms = asked.within(leg.split());
        long card = terms == null ? 0 : leg.reducedTo(terms).card();
        long shipped = steps.perLeg == null ? 0 : steps.soldCard(NO_LEG);
        if (card == 0 || canCapture.test(shipped + card)) {
            return false;
        }
        long[] others = checkout.waitingLegs().stream()
                .filter(each -> !each.seller().equals(leg.seller()) && each.card() > 0)
                .mapToLong(Order.Leg::card)
                .toArray();
        return canCapture.test(shipped)
                || LongStream.of(others).anyMatch(other -> canCapture.test(shipped + other))
                || !canCapture.test(shipped + card + LongStream.of(others).sum());
    }

    /** Without an id, only its request tells a repeat from a second parcel. */
    private Verdict judgeEqualCall(int leg, long request) {
        long first = legs.get(leg).request;
        return first == 0 || request == 0 || request == first ? Verdict.OK : Verdict.REPEAT_OR_SECOND_PARCEL;
    }

    static Verdict cancel(Checkout checkout, String seller, Context context) {
        int leg = checkout.order().legOf(seller);
        if (leg == NO_LEG) {
            return Verdict.SELLER_NOT_IN_CHECKOUT;
        }
        if (!checkout.awaitsCallOn(seller)) {
            return checkout.reason() != Reason.NONE || (checkout.hasEnded(leg) && !checkout.isSold(leg))
                    ? Verdict.OK
                    : whyNot(checkout, leg);
        }
        PerLeg all = of(checkout);
        all.end(leg, State.CANCELED, context);
        context.effects().accepted(act("leg.canceled", "", checkout, leg));
        all.giveUpIfAllDropped(checkout, context);
        checkout.advance(context);
        return Verdict.OK;
    }

    private static Act act(String type, String id, Checkout checkout, int leg) {
        Order.Leg sold = checkout.sold(leg);
        return new Act(
                type,
                checkout.key(),
                sold.seller(),
                id,
                checkout.order().currency(),
                sold.split().amount(),
                Requester.UNKNOWN);
    }

    static PerLeg of(Checkout checkout) {
        CheckoutSteps steps = checkout.steps();
        if (steps.perLeg == null) {
            steps.perLeg = new PerLeg(
                    Stream.generate(Leg::new).limit(checkout.order().legCount()).toList());
        }
        return steps.perLeg;
    }

    private static Verdict whyNot(Checkout checkout, int leg) {
        PerLeg known = checkout.perLeg();
        if (known == null || known.state(leg) == State.UNDONE) {
            return checkout.reason() == Reason.NONE ? Verdict.CAPTURED_WHOLE : Verdict.ALREADY_COMPENSATED;
        }
        return known.terms(leg) == null ? Verdict.LEG_ALREADY_CANCELED : Verdict.LEG_ALREADY_CAPTURED;
    }

    /** The hold's time is up. Captures that were asked for go on. */
    void expire(Context context) {
        for (int leg = 0; leg < legs.size(); leg++) {
            if (state(leg) == State.WAITING) {
                end(leg, State.EXPIRED, context);
            }
        }
    }

    /** Only while the funds aren't known to be held, when no capture is open. */
    void declineUnopened(Checkout checkout, Context context) {
        CheckoutSteps steps = checkout.steps();
        boolean wereDue = !awaitsOtherLegs(steps);
        for (int leg = 0; leg < legs.size(); leg++) {
            if (wereDue && state(leg) == State.CAPTURING && steps.needsCard(steps.chargeOfLeg(leg))) {
                end(leg, State.DECLINED, context);
            }
        }
        giveUpIfAllDropped(checkout, context);
        checkout.advance(context);
    }

    /** The checkout's transitions while its funds are held. */
    Phase advance(Checkout checkout, Context context) {
        CheckoutSteps steps = checkout.steps();
        boolean mayCapture = !awaitsOtherLegs(steps);
        for (int leg = 0; leg < legs.size(); leg++) {
            if (mayCapture && state(leg) == State.CAPTURING) {
                int charge = steps.chargeOfLeg(leg);
                Step capture = steps.capture(charge);
                if (capture.hasSucceeded() || !steps.needsCard(charge)) {
                    CheckoutEntries.postSale(checkout, leg, context);
                    legs.get(leg).state = State.POSTING;
                } else if (capture.isUnused()) {
                    steps.open(Kind.CAPTURE, charge, context);
                } else if (capture.isDeclined()) {
                    end(leg, State.DECLINED, context);
                }
            }
        }
        giveUpIfAllDropped(checkout, context);
        if (checkout.phase() != Phase.HELD || legs.stream().anyMatch(leg -> leg.state.isUndecided())) {
            return checkout.phase();
        }
        boolean isFreed = steps.oneCapture && steps.capture(NO_LEG).hasSucceeded();
        if (steps.uncaptured() > 0 && !isFreed && steps.voiding().isUnused()) {
            steps.open(Kind.VOID, NO_LEG, context);
        }
        return Phase.RELEASING;
    }

    /** Whether the legs that are asked for can't be captured yet, because the order has one capture. */
    public boolean awaitsOtherLegs(CheckoutSteps steps) {
        return steps.oneCapture && count(State.WAITING) > 0;
    }

    private void giveUpIfAllDropped(Checkout checkout, Context context) {
        if (legs.stream().allMatch(leg -> leg.state.isDropped())) {
            checkout.steps().voidNamesLegs |=
                    checkout.phase().isUndecided() && context.level().atLeast(FeatureLevel.V0_4);
            HiddenUndoing.giveUp(
                    checkout,
                    count(State.DECLINED) > 0
                            ? Reason.CAPTURE_DECLINED
                            : count(State.EXPIRED) > 0 ? Reason.TIMED_OUT : Reason.CANCELED,
                    context);
        }
    }

    void undo() {
        legs.stream().filter(leg -> leg.state.isUndecided()).forEach(leg -> leg.state = State.UNDONE);
    }

    /** The ledger has acknowledged an entry of this leg that the checkout waited for. The first is its sale. */
    void posted(int leg, Context context) {
        if (state(leg) == State.POSTING) {
            end(leg, State.CAPTURED, context);
        }
    }

    private void end(int leg, State state, Context context) {
        legs.get(leg).state = state;
        legs.get(leg).endedAtMs = context.nowMs();
        unrecorded.add(leg);
    }

    /** A lone leg's cancel has its event only once it is no longer {@linkplain HiddenUndoing hidden}. */
    void showCancel() {
        unrecorded.add(0);
    }

    /** Must follow every change to the checkout, and come before the checkout's own record. */
    void recordEnded(Checkout checkout, ShardHistory history) {
        for (int leg : checkout.hidesUndoing() ? List.<Integer>of() : unrecorded) {
            EndedLeg ended = new EndedLeg(checkout, leg);
            history.append(Stored.ENDED_LEG, EndedLeg.key(checkout.key(), ended.seller()), ended);
        }
        unrecorded.clear();
    }

    public State state(int leg) {
        return legs.get(leg).state;
    }

    /** What the leg is captured for, or null if no capture was asked for. */
    public @Nullable Split terms(int leg) {
        return legs.get(leg).terms;
    }

    /** See {@link LegTerms#id}. */
    public String captureId(int leg) {
        return legs.get(leg).captureId;
    }

    /**
     * The {@linkplain FullRefund#bitOf bits} of the funded legs that had nothing left to refund when this one's capture was asked for. A
     * full refund with no card part leaves no other sign of which captures came after it.
     */
    long emptiedBefore(int leg) {
        return legs.get(leg).emptiedBefore;
    }

    /** Whether its capture was booked after the shard's latest restore, and so perhaps out of its turn. */
    boolean isCapturedSinceRestore(int leg, Context context) {
        return legs.get(leg).restores == context.restores();
    }

    /** For a leg that has ended. */
    public long endedAtMs(int leg) {
        return legs.get(leg).endedAtMs;
    }

    public long count(State state) {
        return legs.stream().filter(leg -> leg.state == state).count();
    }

    public long soldAmount() {
        return legs.stream()
                .mapToLong(leg -> leg.terms != null && leg.state.isSold() ? leg.terms.amount() : 0)
                .sum();
    }

    @Override
    public void write(Encoder out) {
        out.list(legs, (leg, to) -> {
            TaggedFields.writeIfAny(to)
                    .text(CAPTURE_ID, leg.captureId)
                    .number(EMPTIED_BEFORE, leg.emptiedBefore)
                    .number(RESTORES, leg.restores)
                    .number(REQUEST, leg.request)
                    .end();
            to.choice(leg.state).number(leg.endedAtMs).flag(leg.terms != null);
            if (leg.terms != null) {
                leg.terms.write(to);
            }
        });
    }

    static PerLeg read(Decoder in) {
        return new PerLeg(in.list(from -> {
            Leg leg = new Leg();
            TaggedFields fields = TaggedFields.readIfAny(from, REQUEST);
            leg.captureId = fields.text(CAPTURE_ID);
            leg.emptiedBefore = fields.number(EMPTIED_BEFORE);
            leg.restores = fields.count(RESTORES);
            leg.request = fields.number(REQUEST);
            leg.state = from.choice(State.ALL);
            leg.endedAtMs = from.number();
            leg.terms = from.flag() ? Split.read(from) : null;
            return leg;
        }));
    }
}
