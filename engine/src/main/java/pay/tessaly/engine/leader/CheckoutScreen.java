package pay.tessaly.engine.leader;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.gateway.Calls;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.FullRefund;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** The screen of a checkout shard. */
final class CheckoutScreen extends SagaScreen<CheckoutCommand> {
    private final Orchestrator orchestrator;
    private final Gateways gateways;

    CheckoutScreen(ShardContext context, Orchestrator orchestrator, Calls calls) {
        super(context, orchestrator, calls);
        this.orchestrator = orchestrator;
        gateways = context.gateways();
    }

    @Override
    @Nullable
    Answer refusalByRules(CheckoutCommand command) {
        Answer waiting = calls.refusal(command);
        if (waiting != null) {
            return waiting;
        }
        return switch (command) {
            case CheckoutCommand.Submit submit -> refusalIfPaused(submit.id());
            case CheckoutCommand.Attempt asked ->
                orchestrator.find(asked.id()) instanceof Checkout checkout && PaymentAttempts.isNext(checkout, asked)
                        ? pauseOf(asked.id())
                        : null;
            case CheckoutCommand.CaptureLeg asked -> refusalOfShipment(asked);
            case CheckoutCommand.AskRefund refund -> refusalOfRefund(refund);
            case CheckoutCommand.TryRefund(CheckoutCommand.AskRefund refund) ->
                isReplaying() ? null : refusalOfRefund(refund);
            case CheckoutCommand.RefundAll asked -> refusalOfFullRefund(asked);
            default -> null;
        };
    }

    /** Captures that are still being saved can only add to the sum that this judges. */
    private @Nullable Answer refusalOfShipment(CheckoutCommand.CaptureLeg asked) {
        if (!gateways.limitsCaptures()
                || !view.newest().featureLevel().atLeast(FeatureLevel.V0_8)
                || !(orchestrator.find(asked.id()) instanceof Checkout checkout)) {
            return null;
        }
        LongPredicate canCapture =
                sum -> gateways.canCapture(sum, checkout.order().currency());
        return PerLeg.isUnchargeable(checkout, asked.seller(), asked.terms(), canCapture)
                ? Answer.ok(Verdict.NOT_CHARGEABLE::writeReply)
                : null;
    }

    static String keyOf(CheckoutCommand.AskRefund refund) {
        return Saga.key(refund.checkout(), refund.id());
    }

    /** A leg that is being captured can no longer be canceled, so its refund mustn't be saved as failed. */
    private @Nullable Answer refusalOfRefund(CheckoutCommand.AskRefund asked) {
        String key = keyOf(asked);
        if (orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && isBeingCaptured(checkout, asked.seller())
                && orchestrator.find(key) == null) {
            return untilCaptured(checkout);
        }
        return isAtRetiredGateway(asked.checkout(), asked.seller()) && orchestrator.find(key) == null
                ? RETIRED
                : refusalIfPaused(key);
    }

    /** @param seller empty for all legs. One with no card part needs no gateway */
    private boolean isAtRetiredGateway(String id, String seller) {
        return GatewayRoster.of(view.newest()).all().stream().anyMatch(GatewayEntry::isRetired)
                && orchestrator.find(id) instanceof Checkout checkout
                && checkout.order().legs().stream()
                        .anyMatch(leg -> leg.card() > 0 && (seller.isEmpty() || Party.isCalled(leg.seller(), seller)))
                && isRetired(checkout.gateway(), id);
    }

    /** A shopper's challenge may take an hour, and the other legs of one capture may take days, which is too long to be told to try again at once. */
    private static Answer untilCaptured(Checkout checkout) {
        PerLeg legs = checkout.perLeg();
        return checkout.steps().authorization().hasSucceeded()
                        && (legs == null || !legs.awaitsOtherLegs(checkout.steps()))
                ? Answer.unavailable("the gateway has yet to answer a leg's capture; send the refund again")
                : Answer.ok(Verdict.NOT_COMPLETED::writeReply);
    }

    private static boolean isBeingCaptured(Checkout checkout, String seller) {
        PerLeg legs = checkout.perLeg();
        int leg = checkout.order().legOf(seller);
        return legs != null && leg >= 0 && legs.state(leg) == PerLeg.State.CAPTURING;
    }

    /**
     * Until the resume, restored books may lack refunds that the gateway made, so they can't say what remains. Nor is that known while a leg is
     * being captured. A repeat gets through.
     */
    private @Nullable Answer refusalOfFullRefund(CheckoutCommand.RefundAll asked) {
        if (isKnown(asked)) {
            return null;
        }
        if (!hasResumed()) {
            return startsNoPart(asked)
                    ? null
                    : Answer.unavailable("the cluster was restored, and can't yet tell what remains");
        }
        if (orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && checkout.order().legs().stream()
                        .map(Order.Leg::seller)
                        .filter(seller -> asked.seller().isEmpty() || Party.isCalled(seller, asked.seller()))
                        .anyMatch(seller -> isBeingCaptured(checkout, seller))) {
            return untilCaptured(checkout);
        }
        return isAtRetiredGateway(asked.checkout(), asked.seller())
                ? RETIRED
                : pauseOf(Saga.key(asked.checkout(), asked.id()));
    }

    /** For a full refund that isn't refused. */
    boolean startsRefunds(CheckoutCommand.RefundAll asked) {
        return !isKnown(asked) && hasResumed();
    }

    private boolean isKnown(CheckoutCommand.RefundAll asked) {
        return orchestrator.show(FullRefund.key(asked.checkout(), asked.id())) != Verdict.NOT_FOUND;
    }

    private boolean hasResumed() {
        return RecoveryStage.of(view.placement()).hasResumed();
    }

    /** One that has a part already is only put on record, or refused. */
    private boolean startsNoPart(CheckoutCommand.RefundAll asked) {
        return orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && FullRefund.partIds(asked, checkout.order()).values().stream()
                        .anyMatch(id -> orchestrator.find(Saga.key(asked.checkout(), id)) != null);
    }
}
