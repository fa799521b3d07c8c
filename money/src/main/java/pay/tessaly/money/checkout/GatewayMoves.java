package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Verdict;

/**
 * Moves a checkout whose authorization is in doubt to a later one of its payment methods. No order is captured at two gateways:
 *
 * <ol>
 *   <li>An order that may fail over never {@link Checkout#mayCaptureEarly captures early}, since no commit could recall a deposed leader's
 *       capture. Its captures open with the commit of its hold, and wait for the archive like any call.
 *   <li>The move opens the authorization's next attempt. So whatever the old gateway answers later belongs to an earlier one, and is ignored.
 *   <li>A decline or a challenge that has committed bars the move.
 *   <li>It only goes forward in the list, so a restore can tell from the gateways' records which one came last.
 * </ol>
 */
public final class GatewayMoves {
    private GatewayMoves() {}

    /** The methods that it can still move to, in their order. */
    public static List<PaymentMethod> optionsOf(Checkout checkout) {
        Order attempted = checkout.steps.attempted();
        if (!attempted.mayFailOver()
                || checkout.awaitsMethod()
                || checkout.phase() != Checkout.Phase.AUTHORIZING
                || checkout.awaitsShopper()) {
            return List.of();
        }
        return attempted.paymentMethods().stream()
                .dropWhile(method -> !method.gateway().equals(checkout.gateway()))
                .skip(1)
                .toList();
    }

    static Verdict apply(CheckoutCommand.FailOver asked, Orchestrator shard, Context context) {
        Checkout checkout = shard.checkouts().findOpen(asked.ref().owner());
        if (checkout == null
                || !asked.ref().equals(Challenges.authorizationOf(checkout))
                || shard.restoration().doubts(checkout)
                || optionsOf(checkout).stream()
                        .noneMatch(method -> method.gateway().equals(asked.to()))) {
            return Verdict.OK;
        }
        CheckoutSteps steps = checkout.steps;
        steps.abandoned = steps.abandoned.with(steps.gateway.number() - 1);
        checkout.moveTo(asked.to(), asked.oneCapture());
        shard.watchedHolds().add(checkout.key());
        steps.open(OperationRef.Kind.AUTHORIZATION, CheckoutSteps.NO_LEG, context);
        context.effects().settled(asked.ref());
        checkout.advance(context);
        shard.changed(checkout, context);
        return Verdict.OK;
    }

    /** A restored checkout learns where the lost cluster had taken it. */
    static Verdict relocate(RestorationCommand.Relocate found, Orchestrator shard, Context context) {
        if (shard.ownership().owns(found.subject())
                && shard.find(found.subject()) instanceof Checkout checkout
                && shard.restoration().doubts(checkout)) {
            CheckoutSteps steps = checkout.steps;
            if (steps.authorization().isOpen()) {
                checkout.moveTo(checkout.awaitsShopper() ? steps.gateway : found.gateway(), found.oneCapture());
            }
            steps.abandoned = steps.abandoned.with(found.abandoned());
            checkout.hasReleasedForm = false;
            shard.watchedHolds().add(checkout.key());
            shard.changed(checkout, context);
        }
        return Verdict.OK;
    }
}
