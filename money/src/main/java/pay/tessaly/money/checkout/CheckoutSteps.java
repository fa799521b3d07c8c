package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Text;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Steps;

/**
 * The gateway operations of one checkout, and the call that each stands for. A void has no leg, nor has the hold.
 *
 * <p>A <b>charge</b> is one capture and the reversal that may undo it. Usually each leg has its own, numbered like the leg. At a gateway
 * that allows only {@linkplain #hasOneCapture one capture}, all legs share the charge {@link #NO_LEG}. Rules about calls go by charges,
 * and rules about entries by legs, so both plans of steps are the same saga.
 */
public final class CheckoutSteps {
    public static final int NO_LEG = -1;

    private static final int NO_CHARGE = -2;

    private static final int STEPS_OF_THE_HOLD = 2;
    private static final int STEPS_OF_A_LEG = 2;

    /** More than a lost cluster is likely to have spoiled. */
    public static final int VOID_KEYS_SKIPPED = 8;

    private final String checkout;
    private final Order order;

    /** Only {@link GatewayMoves} changes these two, and the checkout stores them. */
    GatewayNumber gateway;

    GatewaySet abandoned = GatewaySet.NONE;

    /** It follows the gateway, and so is fixed before any capture can leave. Since V0_7. */
    boolean oneCapture;

    /** In the order of the binary form: the authorization, the void, then each leg's capture and reversal. */
    final Steps all;

    /** The checkout's, kept here because the calls that undo it carry it. */
    Checkout.Reason reason = Checkout.Reason.NONE;

    /** While there is one, the authorization is open but has no call. */
    @Nullable
    Challenge challenge;

    /** Null until a second payment attempt starts. */
    @Nullable
    PaymentAttempts attempts;

    /** The checkout's too, since it has the captures' amounts. The checkout stores both. */
    @Nullable
    PerLeg perLeg;

    /** After a restore, a void's reason may differ from the lost cluster's. The gateway would reject it under a key that it has seen. */
    boolean skipsVoidKeys;

    /** Its legs all ended alone and unsold, and its void says so. Never set below V0_4, since a key keeps its request. */
    boolean voidNamesLegs;

    /** It began below V0_5, so its authorization has no {@link HoldTerms}, since a key keeps its request. */
    boolean holdLacksTerms;

    /** The order ended first, and the gateway never declined its authorization, though the step says so. Never set below V0_8. */
    boolean holdIsAbandoned;

    CheckoutSteps(String checkout, Order order, GatewayNumber gateway, Steps all) {
        this.checkout = checkout;
        this.order = order;
        this.gateway = gateway;
        this.all = all;
    }

    static int countFor(int legs) {
        return STEPS_OF_THE_HOLD + STEPS_OF_A_LEG * legs;
    }

    public Step authorization() {
        return all.get(0);
    }

    /** Names the latest key of the latest payment attempt. */
    public OperationRef authorizationRef() {
        return new OperationRef(
                Kind.AUTHORIZATION, checkout, attemptPart(), authorization().attempt());
    }

    public String attemptPart() {
        return PaymentAttempts.partOf(attemptCount());
    }

    public int attemptCount() {
        return 1 + declinedAttempts().size();
    }

    /** All payment attempts but the latest. */
    public List<PaymentAttempts.Declined> declinedAttempts() {
        return attempts == null ? List.of() : attempts.declined();
    }

    public Tender tender() {
        return attempts == null ? Tender.of(order) : attempts.latest();
    }

    /** The order, with the payment methods of the latest attempt in place of its own. */
    public Order attempted() {
        return attempts == null ? order : order.paidWith(attempts.latest());
    }

    /** Those of the latest attempt's hold at this gateway. */
    public String holdTermsAt(GatewayNumber where) {
        return attempts != null && attempts.latest().isLost()
                ? attempts.latest().lostTerms()
                : HoldTerms.of(attempted(), where);
    }

    public Step voiding() {
        return all.get(1);
    }

    /** That of a leg or of a charge. A leg that is no part of the order's one capture has an unused step. */
    public Step capture(int leg) {
        return stepOf(leg, 0);
    }

    public Step reversal(int leg) {
        return stepOf(leg, 1);
    }

    private Step stepOf(int leg, int which) {
        if (!oneCapture) {
            return all.get(STEPS_OF_THE_HOLD + STEPS_OF_A_LEG * leg + which);
        }
        return leg == NO_LEG || isCharged(leg) ? all.get(STEPS_OF_THE_HOLD + which) : new Step();
    }

    public boolean hasOneCapture() {
        return oneCapture;
    }

    private boolean isCharged(int leg) {
        return order.needsCard(leg) && (perLeg == null || perLeg.terms(leg) != null);
    }

    /** With {@link #endOfCharges}, the bounds of a loop over all charges. */
    public int firstCharge() {
        return oneCapture ? NO_LEG : 0;
    }

    public int endOfCharges() {
        return oneCapture ? NO_LEG + 1 : order.legCount();
    }

    public IntStream charges() {
        return IntStream.range(firstCharge(), endOfCharges());
    }

    public boolean isCharge(int number) {
        return number >= firstCharge() && number < endOfCharges();
    }

    /** The charge that a call with this {@link OperationRef#part} is about, if the result {@link #isCharge is one}. */
    public int chargeOf(String part) {
        return chargeOf(Text.of(part));
    }

    int chargeOf(Text part) {
        if (oneCapture) {
            return part.isEmpty() ? NO_LEG : NO_CHARGE;
        }
        return order.legOf(part);
    }

    int chargeOfLeg(int leg) {
        return oneCapture ? NO_LEG : leg;
    }

    public String partOf(int charge) {
        return charge == NO_LEG ? "" : order.seller(charge).toString();
    }

    /** The legs that the charge pays for. */
    public IntStream legsOf(int charge) {
        return charge == NO_LEG ? IntStream.range(0, order.legCount()).filter(this::isCharged) : IntStream.of(charge);
    }

    /** Whether the card pays anything of a leg or a charge. */
    public boolean needsCard(int charge) {
        return charge == NO_LEG ? soldCard(NO_LEG) > 0 : order.needsCard(charge);
    }

    Order.Leg sold(int leg) {
        Order.Leg ordered = order.legs().get(leg);
        Split terms = perLeg == null ? null : perLeg.terms(leg);
        return terms == null ? ordered : ordered.reducedTo(terms);
    }

    // The parts of {@link #sold}, which decodes every leg.

    long soldCard(int leg) {
        if (leg == NO_LEG) {
            return perLeg == null
                    ? order.cardTotal()
                    : legsOf(NO_LEG).mapToLong(this::soldCard).sum();
        }
        return perLeg == null ? order.card(leg) : sold(leg).card();
    }

    Split soldSplit(int leg) {
        return perLeg == null ? order.split(leg) : sold(leg).split();
    }

    Funding soldFunding(int leg) {
        return perLeg == null ? order.funding(leg) : sold(leg).funding();
    }

    /** The void ends the challenge, or frees the hold if the shopper has passed meanwhile. */
    void abandonChallenge(Context context) {
        if (challenge != null) {
            authorization()
                    .settle(
                            new Outcome(authorizationRef(), Outcome.Result.DECLINED, challenge.operation()),
                            context.nowMs());
            challenge = null;
            markHoldAbandoned(context);
            open(Kind.VOID, NO_LEG, context);
        }
    }

    void markHoldAbandoned(Context context) {
        holdIsAbandoned = context.level().atLeast(FeatureLevel.V0_8);
    }

    public boolean isHoldAbandoned() {
        return holdIsAbandoned;
    }

    boolean isPaid(int leg) {
        return capture(leg).hasSucceeded() || !needsCard(leg);
    }

    /** What is left of the hold. A capture has left it even if it is then refunded. */
    public long uncaptured() {
        long left = order.cardTotal();
        for (int leg = 0; leg < order.legCount(); leg++) {
            left -= capture(leg).hasSucceeded() ? soldCard(leg) : 0;
        }
        return left;
    }

    boolean allCaptured() {
        for (int charge = firstCharge(); charge < endOfCharges(); charge++) {
            if (!isPaid(charge)) {
                return false;
            }
        }
        return true;
    }

    boolean anyOpen() {
        return all.anyOpen();
    }

    /** Null if the checkout has no such step. */
    public @Nullable Step find(Kind kind, int charge) {
        return switch (kind) {
            case AUTHORIZATION -> authorization();
            case VOID -> voiding();
            case CAPTURE -> isCharge(charge) ? capture(charge) : null;
            case REVERSAL -> isCharge(charge) ? reversal(charge) : null;
            case REFUND, PAYOUT -> null;
        };
    }

    void open(Kind kind, int leg, Context context) {
        open(kind, leg, context.nowMs(), context);
    }

    void open(Kind kind, int leg, long sinceMs, Context context) {
        while (kind == Kind.VOID && skipsVoidKeys && voiding().attempt() < VOID_KEYS_SKIPPED) {
            voiding().open(sinceMs);
        }
        requireNonNull(find(kind, leg)).open(sinceMs);
        if (context.effects().areWanted()) {
            ifOpen(kind, leg, context.effects()::opened);
        }
    }

    /** Whether the lost cluster may have used this key of a hold's capture for other terms, as it has if it captured the leg alone. */
    public boolean mayHaveLostKey(OperationRef ref) {
        return ref.kind() == Kind.CAPTURE
                && order.manualCapture()
                && skipsVoidKeys
                && ref.attempt() <= VOID_KEYS_SKIPPED;
    }

    /** A capture's key is all that keeps it from being made twice, so this waits for the proof that it never was. */
    void skipLostKeys(int leg, Context context) {
        if (order.manualCapture() && skipsVoidKeys && capture(leg).attempt() <= VOID_KEYS_SKIPPED) {
            skipLostKeys(capture(leg), context);
        }
    }

    static void skipLostKeys(Step step, Context context) {
        if (context.level().atLeast(FeatureLevel.V0_6)) {
            step.openBeyondLostKeys(context.nowMs());
        }
        while (step.attempt() <= VOID_KEYS_SKIPPED) {
            step.open(context.nowMs());
        }
    }

    /** The call that a charge's first attempt makes on this hold, whether or not the step is open. */
    public GatewayCall firstCapture(int charge, String hold, long sinceMs) {
        var ref = new OperationRef(Kind.CAPTURE, checkout, partOf(charge), 1);
        return new GatewayCall(ref, gateway, sinceMs, soldCard(charge), order.currency(), hold, GatewayCall.PLAIN);
    }

    void forEachOpenCall(Consumer<GatewayCall> action) {
        ifOpen(Kind.AUTHORIZATION, NO_LEG, action);
        ifOpen(Kind.VOID, NO_LEG, action);
        for (int charge = firstCharge(); charge < endOfCharges(); charge++) {
            ifOpen(Kind.CAPTURE, charge, action);
            ifOpen(Kind.REVERSAL, charge, action);
        }
    }

    void ifOpen(Kind kind, int leg, Consumer<GatewayCall> action) {
        Step step = requireNonNull(find(kind, leg));
        if (!step.isOpen() || challenge != null) {
            return;
        }
        String part = kind == Kind.AUTHORIZATION ? attemptPart() : partOf(leg);
        long amount = kind == Kind.AUTHORIZATION || kind == Kind.VOID ? order.cardTotal() : soldCard(leg);
        String subject = kind == Kind.AUTHORIZATION
                ? attempted().tokenAt(gateway)
                : (kind == Kind.REVERSAL ? capture(leg) : authorization()).operation();
        GatewayCall call = step.call(kind, checkout, part, gateway, amount, order.currency(), subject);
        GatewayCall.Detail detail = detailOf(kind, leg);
        action.accept(detail instanceof GatewayCall.Plain ? call : call.with(detail));
    }

    /** How many captures follow the order's authorization without being asked for. */
    public static int capturesUnasked(Order order, boolean oneCapture) {
        return order.manualCapture() ? 0 : oneCapture ? 1 : order.captureCount();
    }

    private GatewayCall.Detail detailOf(Kind kind, int leg) {
        return switch (kind) {
            case AUTHORIZATION -> {
                ThreeDSecure allowed = order.threeDSecure();
                yield new GatewayCall.Holding(
                        allowed == null ? "" : allowed.returnUrl(),
                        holdLacksTerms ? "" : holdTermsAt(gateway),
                        capturesUnasked(order, oneCapture));
            }
            case CAPTURE -> {
                if (voiding().hasSucceeded()) {
                    yield new GatewayCall.Barred();
                }
                yield perLeg == null
                        ? GatewayCall.PLAIN
                        : new GatewayCall.OneLeg(
                                oneCapture
                                        ? LegDecisions.label(order, perLeg)
                                        : LegTerms.label(
                                                sold(leg).split(), perLeg.emptiedBefore(leg), perLeg.captureId(leg)));
            }
            case VOID, REVERSAL ->
                new GatewayCall.Undoing(
                        reason == Checkout.Reason.NONE
                                ? PerLeg.LEGS_ENDED
                                : (voidNamesLegs ? PerLeg.LEGS : "")
                                        + reason.name().toLowerCase(Locale.ROOT));
            case REFUND, PAYOUT -> GatewayCall.PLAIN;
        };
    }
}
