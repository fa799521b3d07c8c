package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Text;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Steps;
import pay.tessaly.money.saga.Stored;

/**
 * The checkout saga. Every event records a fact, in {@link CheckoutSignals}, {@link StepOutcomes} or {@link CheckoutEntries},
 * and then calls {@link #advance}, which holds all the transitions.
 *
 * <pre>
 * AUTHORIZING ─► HELD ─► CAPTURING ─► POSTING ─► COMPLETED
 *      └──────────┴──────────┴─ declined, canceled or timed out ─► UNDOING ─► COMPENSATED
 * </pre>
 *
 * One whose legs end {@link PerLeg one by one} stays HELD until the last is decided, and completes by way of RELEASING.
 * Where the card pays nothing, a step stays unused and isn't waited for.
 */
public final class Checkout implements Saga {
    /** A gateway that authorized within this will capture as soon, so packing the checkout would be wasted. */
    private static final long QUICK_GATEWAY_MS = 150;

    public enum Phase {
        AUTHORIZING,
        /** Funds are held, and a manual checkout waits to be captured. */
        HELD,
        CAPTURING,
        /** Completion is decided, and the ledger has yet to acknowledge the sales. */
        POSTING,
        COMPLETED,
        UNDOING,
        COMPENSATED,
        /** Some legs were sold alone and none is undecided. The rest of the hold is being voided. */
        RELEASING;

        static final List<Phase> ALL = List.of(values());

        public boolean isUndecided() {
            return compareTo(POSTING) < 0;
        }
    }

    /** Why a checkout is compensated. */
    public enum Reason {
        NONE,
        AUTHORIZATION_DECLINED,
        CAPTURE_DECLINED,
        TIMED_OUT,
        CANCELED;

        static final List<Reason> ALL = List.of(values());
    }

    private final String id;
    private @Nullable Text idText;
    private final Order order;
    final Text keyName;
    final String actor;
    final CheckoutSteps steps;
    final long createdAtMs;
    Phase phase = Phase.AUTHORIZING;
    int version = 1;
    boolean captureAsked;

    /**
     * It was given up while a leader could have sent its captures before the authorization's outcome had committed.
     * Compensation must look for those, or a shopper would stay charged. Never set below V0_3, where none does.
     */
    boolean capturesInDoubt;

    /** See {@link HiddenUndoing}. */
    boolean mayLookWanted;
    /** A decline was saved that a capture's success may yet follow. Without one, a capture needs no look-up. */
    boolean heardDecline;

    /** With {@link #resent}, it says whether the checkout is {@link Restoration in doubt}. */
    int restores;

    /** It was sent again after a restore, and its record at the gateway has yet to be read. */
    boolean resent;

    /** In a restored shard: it was made as a new one, or its client has confirmed it. It holds for the count in {@link #restores}. */
    boolean vouchedFor;

    /** A restore has lost how its wait for the authorization ended. It may have been canceled or timed out there, with no void made. */
    boolean lostItsWait;

    int unposted;
    long deadlineMs;

    /** When its hold expires, if the gateway said so while it awaited its capture request. Otherwise it is 0. */
    long captureBeforeMs;

    long changedAtMs;
    Returns returns = Returns.NONE;

    /** No shard at V0_5 has taken it further, so it is written as release 0.4 wrote it. */
    boolean hasReleasedForm;

    /** Not stored: the same command parks the checkout, or else {@link #takeBusyNewHold takes} it. */
    private boolean isNewHold;

    /** Not stored. It is 0 unless the amounts were filled in as the checkout was read. */
    private int versionOnceRestated;

    /** Not stored. See {@link #takeFormerPlace}. */
    private int formerPlace;

    Checkout(String id, Order order, Text keyName, String actor, CheckoutSteps steps, long createdAtMs) {
        this.id = id;
        this.order = order;
        this.keyName = keyName;
        this.actor = actor;
        this.steps = steps;
        this.createdAtMs = createdAtMs;
        formerPlace = place();
    }

    static Checkout start(String id, Order order, Origin asked, boolean oneCapture, Context context) {
        Origin origin = asked.readableAt(context.level());
        var steps = new CheckoutSteps(
                id, order, origin.gateway(), new Steps(CheckoutSteps.countFor(order.legCount()), context.nowMs()));
        Checkout checkout = new Checkout(
                id, order, Text.of(origin.requester().key()), origin.requester().actor(), steps, context.nowMs());
        checkout.hasReleasedForm = !context.level().atLeast(FeatureLevel.V0_5);
        steps.holdLacksTerms = checkout.hasReleasedForm;
        steps.oneCapture = oneCapture && order.needsCard();
        checkout.vouchedFor = context.isRestored() && context.level().atLeast(FeatureLevel.V0_6);
        checkout.changedAtMs = context.nowMs();
        checkout.deadlineMs = checkout.firstDeadlineMs();
        if (order.needsCard()) {
            checkout.steps.open(Kind.AUTHORIZATION, NO_LEG, context);
        } else {
            checkout.takeTransitions(context);
        }
        return checkout;
    }

    long firstDeadlineMs() {
        return createdAtMs + (order.manualCapture() ? HoldExpiry.assumedPatienceMs(steps) : order.timeoutS() * 1000L);
    }

    /** Moves it to another gateway. That is allowed only while it has no hold, and so no capture. */
    void moveTo(GatewayNumber gateway, boolean oneCapture) {
        long patienceBeforeMs = patienceMs();
        steps.gateway = gateway;
        steps.oneCapture = oneCapture;
        deadlineMs += patienceMs() - patienceBeforeMs;
    }

    /** How long it has from the start of a payment attempt. */
    long patienceMs() {
        return order.manualCapture() && !captureAsked ? HoldExpiry.assumedPatienceMs(steps) : order.timeoutS() * 1000L;
    }

    /** Whether it was declined, and waits for another of its {@link PaymentAttempts}. */
    public boolean awaitsMethod() {
        return phase == Phase.AUTHORIZING
                && order.allowsAttempts()
                && steps.authorization().isDeclined();
    }

    /** Null unless it {@link #awaitsShopper}. */
    public @Nullable Challenge challenge() {
        return steps.challenge;
    }

    public boolean awaitsShopper() {
        return steps.challenge != null;
    }

    /** A leg that is posting will be sold, and its sale is ahead of any refund in the seller's outbox queue. */
    public boolean isSold(int leg) {
        return (steps.perLeg != null && leg != NO_LEG)
                ? steps.perLeg.state(leg).isSold()
                : phase == Phase.POSTING || phase == Phase.RELEASING || phase == Phase.COMPLETED;
    }

    /** Release 0.2 refunded nothing before the ledger had the sale. */
    public boolean isSold(int leg, FeatureLevel level) {
        return isSold(leg) && (phase != Phase.POSTING || level.atLeast(FeatureLevel.V0_3));
    }

    /** The leg as it is captured, which may be for less than the order has. */
    public Order.Leg sold(int leg) {
        return steps.sold(leg);
    }

    /** The card's part of {@link #sold}, or the amount of a {@linkplain CheckoutSteps charge}. */
    public long soldCard(int leg) {
        return steps.soldCard(leg);
    }

    /** Null unless its client has captured or canceled a single leg. */
    public @Nullable PerLeg perLeg() {
        return steps.perLeg;
    }

    /** Whether its client may still capture or cancel this leg alone. */
    public boolean awaitsCallOn(String seller) {
        int leg = order.legOf(seller);
        return leg != NO_LEG
                && awaitsCaptureRequest()
                && (steps.perLeg == null || steps.perLeg.state(leg) == PerLeg.State.WAITING);
    }

    /** Whether the funds are held and the leg is asked for, but the order's one capture can't leave yet. That may take days. */
    public boolean awaitsOtherLegs(int leg) {
        PerLeg legs = steps.perLeg;
        return phase == Phase.HELD
                && legs != null
                && legs.state(leg) == PerLeg.State.CAPTURING
                && legs.awaitsOtherLegs(steps);
    }

    public List<Order.Leg> waitingLegs() {
        return order.legs().stream().filter(leg -> awaitsCallOn(leg.seller())).toList();
    }

    /** Whether the leg's status can no longer change. */
    public boolean hasEnded(int leg) {
        return isFinal()
                || (steps.perLeg != null
                        && leg != NO_LEG
                        && steps.perLeg.state(leg).hasEnded());
    }

    public Returns returns() {
        return returns;
    }

    /** Returns whether it has changed, and so must be stored again. */
    boolean restate(Returns now) {
        if (now.equals(returns) && versionOnceRestated == 0) {
            return false;
        }
        version = versionOnceRestated == 0 ? version + 1 : versionOnceRestated;
        versionOnceRestated = 0;
        returns = now;
        return true;
    }

    /**
     * For a record of release 0.2, which has no amounts. It is read with today's, so a change can't be seen by comparing them, and
     * must get a version above any that it has been shown with.
     */
    void fillInReturns(Returns now) {
        int stored = version;
        restate(now);
        versionOnceRestated = stored + 2;
    }

    /** Whether a leader may send its captures, or may have sent them, before the authorization's outcome commits. */
    public boolean mayCaptureEarly(FeatureLevel level) {
        return level.atLeast(FeatureLevel.V0_3)
                && !order.manualCapture()
                && order.threeDSecure() == null
                && !order.mayFailOver()
                && !order.allowsAttempts()
                && steps.authorization().attempt() == 1;
    }

    /** Whether a capture that it hasn't opened can never be made. Once true, that stays so, also across an upgrade. */
    public boolean rulesOutCaptures() {
        return isFinal() || (reason() != Reason.NONE && !capturesInDoubt);
    }

    /** Whether the capture has room for both the open attempt and the next. One that is no longer due may become so again, for any amount. */
    public boolean fitsTwoReversals(String part) {
        int charge = steps.chargeOf(part);
        Step reversal = steps.reversal(charge);
        return Math.max(1, steps.soldCard(charge) - reversal.withheldNext()) <= reversal.withheld();
    }

    public boolean reversesWhole(String part) {
        return steps.reversal(steps.chargeOf(part)).withheld() == 0;
    }

    public boolean hidesUndoing() {
        return mayLookWanted && phase == Phase.UNDOING;
    }

    void giveUp(Reason why, Context context) {
        if (phase.isUndecided()) {
            capturesInDoubt = phase == Phase.AUTHORIZING && mayCaptureEarly(context.level());
            phase = Phase.UNDOING;
            steps.reason = why;
            if (steps.perLeg != null) {
                steps.perLeg.undo();
            }
        }
    }

    void advance(Context context) {
        version++;
        hasReleasedForm &= !context.level().atLeast(FeatureLevel.V0_5);
        changedAtMs = Math.max(changedAtMs, context.nowMs());
        takeTransitions(context);
    }

    private void takeTransitions(Context context) {
        boolean hadNoHold = phase == Phase.AUTHORIZING || isNewHold;
        Phase before;
        do {
            before = phase;
            phase = switch (phase) {
                case AUTHORIZING -> steps.authorization().hasSucceeded() || !order.needsCard() ? Phase.HELD : phase;
                case HELD ->
                    steps.perLeg != null
                            ? steps.perLeg.advance(this, context)
                            : captureAsked || !order.manualCapture() ? WholeCapture.captureLegs(this, context) : phase;
                case CAPTURING -> steps.allCaptured() ? WholeCapture.postSales(this, context) : phase;
                case POSTING -> unposted == 0 ? Phase.COMPLETED : phase;
                case RELEASING -> unposted == 0 && !steps.anyOpen() ? Phase.COMPLETED : phase;
                case UNDOING -> Compensation.advance(this, context);
                case COMPLETED, COMPENSATED -> phase;
            };
        } while (phase != before);
        isNewHold = hadNoHold
                && phase == Phase.HELD
                && (isIdle()
                        ? context.level().atLeast(FeatureLevel.V0_5)
                        : awaitsCaptureRequest() && context.level().atLeast(FeatureLevel.V0_8));
        for (int leg = 0; phase == Phase.COMPENSATED && leg < order.legCount(); leg++) {
            if (steps.capture(leg).isUnused() && steps.reversal(leg).isReduced()) {
                // The late facts that it held for an early capture are of another one.
                context.clawbacks().review(this, leg, false, context);
            }
        }
    }

    @Override
    public long dueMs() {
        return steps.challenge == null ? timesOutAtMs() : steps.challenge.dueMs();
    }

    /** Leaves out any wait for its shopper. */
    public long timesOutAtMs() {
        if (awaitsMethod()) {
            return order.retryUntilMs();
        }
        return phase.isUndecided() && (phase != Phase.HELD || awaitsCaptureRequest()) ? deadlineMs : Long.MAX_VALUE;
    }

    /** Whether it is a manual checkout whose hold ends at {@link #timesOutAtMs} unless its client calls. */
    public boolean awaitsCaptureRequest() {
        return order.manualCapture()
                && !captureAsked
                && phase.isUndecided()
                && (steps.perLeg == null || steps.perLeg.count(PerLeg.State.WAITING) > 0);
    }

    /** Whether it waits only for its shopper or its client. In every other state a call or an entry is under way. */
    @Override
    public boolean isIdle() {
        return awaitsShopper() || awaitsMethod() || (phase == Phase.HELD && unposted == 0 && !steps.anyOpen());
    }

    /** True once, if it has just got a hold that waits for a capture, but can't be parked since another leg's is under way. */
    boolean takeBusyNewHold() {
        boolean isBusy = isNewHold && !isIdle();
        isNewHold &= !isBusy;
        return isBusy;
    }

    @Override
    public int parkedKind() {
        return isNewHold ? Stored.NEW_HOLD : Stored.PARKED;
    }

    @Override
    public boolean isUrgent() {
        return awaitsShopper() || awaitsMethod();
    }

    @Override
    public int place() {
        return steps.gateway.placeInMemory();
    }

    @Override
    public int takeFormerPlace() {
        int former = formerPlace;
        formerPlace = place();
        return former;
    }

    @Override
    public int mostBytes() {
        return CheckoutSize.mostBytes(id, order);
    }

    @Override
    public boolean mayBePacked() {
        return unposted == 0 && (phase != Phase.CAPTURING || changedAtMs - createdAtMs > QUICK_GATEWAY_MS);
    }

    @Override
    public void forEachOpenCall(Consumer<GatewayCall> action) {
        steps.forEachOpenCall(action);
    }

    @Override
    public boolean isOutdated(OperationRef ref) {
        return ref.kind() == Kind.REVERSAL
                && steps.reversal(steps.chargeOf(ref.part())).isOutdated();
    }

    @Override
    public String key() {
        return id;
    }

    public Text keyText() {
        if (idText == null) {
            idText = Text.of(id);
        }
        return idText;
    }

    @Override
    public int version() {
        return version;
    }

    @Override
    public boolean isFinal() {
        return phase == Phase.COMPLETED || phase == Phase.COMPENSATED;
    }

    public Order order() {
        return order;
    }

    /** Where its hold is, and so its captures, void and refunds. */
    public GatewayNumber gateway() {
        return steps.gateway;
    }

    /** The other gateways that may have a hold for it, which it will never capture. */
    public GatewaySet abandoned() {
        return steps.abandoned;
    }

    public Requester requester() {
        return Requester.of(keyName.toString(), actor);
    }

    public CheckoutSteps steps() {
        return steps;
    }

    public Phase phase() {
        return phase;
    }

    public Reason reason() {
        return steps.reason;
    }

    /** See {@link HoldExpiry}. It is 0 unless the gateway has stated it. */
    public long captureBeforeMs() {
        return captureBeforeMs;
    }

    public long createdAtMs() {
        return createdAtMs;
    }

    /** When it began to wait for what it waits for now. A call that needed a second attempt counts from the start. */
    public long waitingSinceMs() {
        long[] sinceMs = {changedAtMs};
        forEachOpenCall(
                call -> sinceMs[0] = Math.min(sinceMs[0], call.ref().attempt() == 1 ? call.sinceMs() : createdAtMs));
        return sinceMs[0];
    }

    /** For a final checkout, when it finished. */
    public long changedAtMs() {
        return changedAtMs;
    }

    @Override
    public void write(Encoder out) {
        CheckoutForm.write(this, out);
    }

    public static Checkout read(String id, Decoder in) {
        return CheckoutForm.read(id, in);
    }
}
