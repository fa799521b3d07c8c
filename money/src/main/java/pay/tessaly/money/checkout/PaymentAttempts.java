package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Verdict;

/**
 * The attempts to pay for one order, once there is a second. A checkout whose order has a {@link Order#retryUntilMs} waits after a
 * decline, with no open call, and is parked like a hold. The shopper is charged once at most:
 *
 * <ol>
 *   <li>All attempts use the checkout's one step of authorization, and the next opens only when that is declined.
 *   <li>The client numbers the attempts, so of two requests for the next one the second is a repeat or is refused.
 *   <li>Each attempt has its own reference at the gateway, so an answer about an earlier one settles nothing. A hold that an earlier
 *       one turns out to have made is spare, and is voided.
 *   <li>Such an order never {@link Checkout#mayCaptureEarly captures early}, so only the hold that has committed is captured.
 *   <li>Only a decline that the gateway has on record begins a wait. A restore therefore finds the attempts one after the other,
 *       if the search shows every decline.
 * </ol>
 *
 * @param declined all but the latest, from the order's own
 * @param latest what the authorization's step pays with
 */
public record PaymentAttempts(List<Declined> declined, Tender latest) implements Encodable {
    /** It bounds the record, and how many stolen cards one order can test. */
    public static final int MAX = 10;

    /**
     * @param abandoned the gateways that it failed over from
     * @param keys how many idempotency keys it went through
     */
    public record Declined(
            Tender tender, GatewayNumber gateway, GatewaySet abandoned, int keys, String operation, String declineCode)
            implements Encodable {
        @Override
        public void write(Encoder out) {
            tender.write(out);
            abandoned.write(out.number(gateway.number()));
            out.number(keys).text(operation).text(declineCode);
        }

        static Declined read(Decoder in) {
            return new Declined(
                    Tender.read(in),
                    GatewayNumber.of(in.count()),
                    GatewaySet.read(in),
                    in.count(),
                    in.text(),
                    in.text());
        }
    }

    /** The {@link OperationRef#part} of an attempt's authorization. */
    public static String partOf(int number) {
        return number == 1 ? "" : Integer.toString(number);
    }

    /** An attempt's authorization, under its first key. */
    public static OperationRef authorizationOf(String checkout, int number) {
        return new OperationRef(OperationRef.Kind.AUTHORIZATION, checkout, partOf(number), 1);
    }

    /** Whether the authorization's decline, which has just come, leaves the checkout waiting. */
    static boolean mayFollowDecline(Checkout checkout, Context context) {
        return context.nowMs() < checkout.order().retryUntilMs()
                && checkout.steps.attemptCount() < MAX
                && !checkout.steps.authorization().operationText().isEmpty();
    }

    /** Whether the command would open an authorization, if it came in time. */
    public static boolean isNext(Checkout checkout, CheckoutCommand.Attempt asked) {
        return checkout.awaitsMethod() && asked.number() == checkout.steps.attemptCount() + 1;
    }

    /** Whether the checkout has this very attempt. */
    public static boolean has(Checkout checkout, int number, Tender tender) {
        CheckoutSteps steps = checkout.steps;
        if (number < 1 || number > steps.attemptCount()) {
            return false;
        }
        Declined earlier =
                number < steps.attemptCount() ? steps.declinedAttempts().get(number - 1) : null;
        Tender saved = earlier == null ? steps.tender() : earlier.tender;
        GatewayNumber gateway = earlier == null ? steps.gateway : earlier.gateway;
        return saved.isLost()
                ? HoldTerms.agree(
                        saved.lostTerms(), HoldTerms.of(checkout.order().paidWith(tender), gateway))
                : saved.equals(tender);
    }

    static Verdict start(Checkout checkout, CheckoutCommand.Attempt asked, Context context) {
        if (asked.number() <= checkout.steps.attemptCount()) {
            return has(checkout, asked.number(), asked.tender()) ? Verdict.OK : Verdict.ID_REUSED;
        }
        if (!isNext(checkout, asked)
                || !asked.gateway().isRecorded()
                || context.nowMs() >= checkout.order().retryUntilMs()) {
            return Verdict.ATTEMPT_NOT_DUE;
        }
        replace(checkout, asked.tender(), asked.gateway(), context);
        checkout.moveTo(asked.gateway(), asked.oneCapture());
        checkout.steps.open(OperationRef.Kind.AUTHORIZATION, CheckoutSteps.NO_LEG, context);
        checkout.advance(context);
        return Verdict.OK;
    }

    /** The time that the shopper took to find another card doesn't count against the checkout's timeout. */
    private static void replace(Checkout checkout, Tender next, GatewayNumber gateway, Context context) {
        CheckoutSteps steps = checkout.steps;
        Step step = steps.authorization();
        List<Declined> all = new ArrayList<>(steps.declinedAttempts());
        all.add(new Declined(
                steps.tender(), steps.gateway, steps.abandoned, step.attempt(), step.operation(), step.declineCode()));
        steps.attempts = new PaymentAttempts(all, next);
        steps.gateway = gateway;
        steps.abandoned = GatewaySet.NONE;
        step.startAfresh();
        checkout.deadlineMs = context.nowMs() + checkout.patienceMs();
    }

    /** At its deadline, and after a restore, it ends as it would have done without the wait. */
    static void endWait(Checkout checkout, Context context) {
        if (checkout.awaitsMethod()) {
            checkout.giveUp(Checkout.Reason.AUTHORIZATION_DECLINED, context);
            checkout.advance(context);
        }
    }

    /** A restored checkout takes up an attempt that only the gateway knows of. It stays in doubt, so it makes no call. */
    static Verdict adopt(RestorationCommand.AdoptAttempt found, Orchestrator shard, Context context) {
        if (!shard.ownership().owns(found.subject())
                || !(shard.find(found.subject()) instanceof Checkout checkout)
                || !shard.restoration().doubts(checkout)
                || checkout.phase != Checkout.Phase.AUTHORIZING
                || found.number() != checkout.steps.attemptCount() + 1) {
            return Verdict.OK;
        }
        CheckoutSteps steps = checkout.steps;
        Step step = steps.authorization();
        if (step.isOpen()) {
            context.effects().settled(steps.authorizationRef());
            step.settle(found.before().asDeclined().outcome(step.attempt()), context.nowMs());
            steps.gateway = found.gatewayBefore();
        }
        replace(checkout, Tender.lost(found.hold().reason()), found.gateway(), context);
        step.open(checkout.createdAtMs);
        // The deadline of a challenge is lost, so it counts as over.
        steps.challenge = found.hold().status() == Trace.Status.PENDING
                ? new Challenge(found.hold().operation(), found.actionUrl(), checkout.createdAtMs, context.nowMs())
                : null;
        checkout.advance(context);
        shard.watchedHolds().add(checkout.key());
        shard.changed(checkout, context);
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        latest.write(out.list(declined, Declined::write));
    }

    static PaymentAttempts read(Decoder in) {
        return new PaymentAttempts(in.list(Declined::read), Tender.read(in));
    }
}
