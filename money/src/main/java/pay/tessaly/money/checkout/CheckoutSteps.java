package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Step;

/** The gateway operations of one checkout, and the call that each stands for. A void has no leg, nor has the hold. */
public final class CheckoutSteps implements Encodable {
    static final int NO_LEG = -1;

    private final String checkout;
    private final Order order;
    private final Step authorization;
    private final Step voiding;
    private final Step[] captures;
    private final Step[] reversals;

    /** The checkout's, kept here because the calls that undo it carry it. */
    Checkout.Reason reason = Checkout.Reason.NONE;

    /** While there is one, the authorization is open but has no call. */
    @Nullable
    Challenge challenge;

    /** The checkout's too, since it has the captures' amounts. The checkout stores both. */
    @Nullable
    PerLeg perLeg;

    CheckoutSteps(String checkout, Order order, Supplier<Step> source) {
        this.checkout = checkout;
        this.order = order;
        authorization = source.get();
        voiding = source.get();
        captures = new Step[order.legCount()];
        reversals = new Step[captures.length];
        for (int leg = 0; leg < captures.length; leg++) {
            captures[leg] = source.get();
            reversals[leg] = source.get();
        }
    }

    public Step authorization() {
        return authorization;
    }

    public Step voiding() {
        return voiding;
    }

    public Step capture(int leg) {
        return captures[leg];
    }

    public Step reversal(int leg) {
        return reversals[leg];
    }

    Order.Leg sold(int leg) {
        Order.Leg ordered = order.legs().get(leg);
        Split terms = perLeg == null ? null : perLeg.terms(leg);
        return terms == null ? ordered : new Order.Leg(ordered.seller(), terms);
    }

    /** The void ends the challenge, or frees the hold if the shopper has passed meanwhile. */
    void abandonChallenge(Context context) {
        if (challenge != null) {
            var ref = new OperationRef(Kind.AUTHORIZATION, checkout, "", authorization.attempt());
            authorization.settle(new Outcome(ref, Outcome.Result.DECLINED, challenge.operation()), context.nowMs());
            challenge = null;
            open(Kind.VOID, NO_LEG, context);
        }
    }

    boolean allCaptured() {
        for (Step capture : captures) {
            if (!capture.hasSucceeded()) {
                return false;
            }
        }
        return true;
    }

    boolean anyOpen() {
        boolean open = authorization.isOpen() || voiding.isOpen();
        for (int leg = 0; leg < captures.length; leg++) {
            open |= captures[leg].isOpen() || reversals[leg].isOpen();
        }
        return open;
    }

    /** Null if the checkout has no such step. */
    @Nullable
    Step find(Kind kind, int leg) {
        return switch (kind) {
            case AUTHORIZATION -> authorization;
            case VOID -> voiding;
            case CAPTURE -> leg == NO_LEG ? null : captures[leg];
            case REVERSAL -> leg == NO_LEG ? null : reversals[leg];
            case REFUND, PAYOUT -> null;
        };
    }

    void open(Kind kind, int leg, Context context) {
        open(kind, leg, context.nowMs(), context);
    }

    void open(Kind kind, int leg, long sinceMs, Context context) {
        requireNonNull(find(kind, leg)).open(sinceMs);
        if (context.effects().areWanted()) {
            ifOpen(kind, leg, context.effects()::opened);
        }
    }

    /** The call that a leg's first attempt makes on this hold, whether or not the step is open. */
    public GatewayCall firstCapture(int leg, String hold, long sinceMs) {
        Order.Leg sold = order.legs().get(leg);
        var ref = new OperationRef(Kind.CAPTURE, checkout, sold.seller(), 1);
        return new GatewayCall(ref, sinceMs, sold.split().amount(), order.currency(), hold, "");
    }

    void forEachOpenCall(Consumer<GatewayCall> action) {
        ifOpen(Kind.AUTHORIZATION, NO_LEG, action);
        ifOpen(Kind.VOID, NO_LEG, action);
        for (int leg = 0; leg < captures.length; leg++) {
            ifOpen(Kind.CAPTURE, leg, action);
            ifOpen(Kind.REVERSAL, leg, action);
        }
    }

    void ifOpen(Kind kind, int leg, Consumer<GatewayCall> action) {
        Step step = requireNonNull(find(kind, leg));
        if (!step.isOpen() || challenge != null) {
            return;
        }
        String seller = leg == NO_LEG ? "" : order.legs().get(leg).seller();
        long amount = leg == NO_LEG ? order.total() : sold(leg).split().amount();
        String subject = kind == Kind.AUTHORIZATION
                ? order.paymentMethod()
                : (kind == Kind.REVERSAL ? captures[leg] : authorization).operation();
        GatewayCall call = step.call(kind, checkout, seller, amount, order.currency(), subject);
        if (kind == Kind.VOID || kind == Kind.REVERSAL || (kind == Kind.CAPTURE && voiding.hasSucceeded())) {
            call = call.because(
                    reason == Checkout.Reason.NONE
                            ? PerLeg.LEGS_ENDED
                            : reason.name().toLowerCase(Locale.ROOT));
        } else if (kind == Kind.CAPTURE && perLeg != null) {
            call = call.because(LegTerms.label(sold(leg).split()));
        } else if (kind == Kind.AUTHORIZATION && order.threeDSecure() != null) {
            call = call.because(order.threeDSecure().returnUrl());
        }
        action.accept(call);
    }

    @Override
    public void write(Encoder out) {
        authorization.write(out);
        voiding.write(out);
        for (int leg = 0; leg < captures.length; leg++) {
            captures[leg].write(out);
            reversals[leg].write(out);
        }
    }
}
