package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Sends an automatic checkout's captures while its authorization's outcome commits. Their keys and amounts follow from
 * the order, which is durable, so only the hold is new. No capture goes unseen or is made twice:
 *
 * <ol>
 *   <li>They leave only on a 200 to the authorization's first key. A hold from a search, a callback or a later key may
 *       have a twin, and the twin may be the one that commits.
 *   <li>A second key needs the gateway's own 500 on the first ({@link CallSafety}), which proves that none left.
 *   <li>A leader that inherited the authorization takes the captures' keys to be used, and as old as the order, unless
 *       a {@link Briefing} says that the authorization was still unanswered.
 *   <li>A checkout that is undone before its captures open looks for them once its void has succeeded
 *       ({@link Checkout}). So is a hold that turns up after its key was given up ({@link SpareHold}).
 * </ol>
 */
public final class EarlyCaptures {
    /** What is known of a checkout's captures at the moment that they open. */
    public enum Keys {
        /** The dispatcher has them already. */
        UNDER_WAY,
        UNUSED,
        MAY_BE_USED
    }

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    /** Checkouts whose cancel or timeout is proposed, and has yet to be applied. */
    private final Set<String> givingUp = new HashSet<>();

    private EarlyCaptures(Orchestrator orchestrator, CallDispatcher dispatcher) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
    }

    public static EarlyCaptures attach(Orchestrator orchestrator, CallDispatcher dispatcher) {
        EarlyCaptures early = new EarlyCaptures(orchestrator, dispatcher);
        dispatcher.onFirstHold(early::send);
        return early;
    }

    /** The outcome is proposed already, so it is applied before any of theirs. */
    private void send(InFlightCall authorization, String hold) {
        if (!(orchestrator.find(authorization.owner()) instanceof Checkout checkout)
                || checkout.phase() != Checkout.Phase.AUTHORIZING
                || givingUp.contains(checkout.key())
                || !checkout.mayCaptureEarly(orchestrator.level())) {
            return;
        }
        CheckoutSteps steps = checkout.steps();
        List<OperationRef> captures = new ArrayList<>(steps.endOfCharges() - steps.firstCharge());
        long wallMs = dispatcher.loop().wallMs();
        for (int charge = steps.firstCharge(); charge < steps.endOfCharges(); charge++) {
            if (steps.needsCard(charge)) {
                GatewayCall capture = steps.firstCapture(charge, hold, wallMs);
                captures.add(capture.ref());
                dispatcher.startEarlyCapture(capture);
            }
        }
        authorization.earlyCaptures = captures;
    }

    /** A checkout that is given up before its authorization's outcome must know whether the gateway may have its captures. */
    public void beforeGivingUp(String id) {
        if (orchestrator.level().atLeast(FeatureLevel.V0_6)
                && orchestrator.isInMemory(id)
                && orchestrator.find(id) instanceof Checkout checkout
                && checkout.phase() == Checkout.Phase.AUTHORIZING
                && checkout.mayCaptureEarly(orchestrator.level())) {
            givingUp.add(id);
            InFlightCall authorization = authorizationOf(checkout);
            if (authorization == null || authorization.mayHaveCapturesOfEarlierLeader()) {
                dispatcher.leader().propose(new CheckoutCommand.Signal(id, CheckoutCommand.Action.DOUBT_CAPTURES));
            }
        }
    }

    public void changed(Checkout checkout) {
        if (!givingUp.isEmpty() && checkout.phase() != Checkout.Phase.AUTHORIZING) {
            givingUp.remove(checkout.key());
        }
    }

    private @Nullable InFlightCall authorizationOf(Checkout checkout) {
        return dispatcher.find(new OperationRef(OperationRef.Kind.AUTHORIZATION, checkout.key(), "", 1));
    }

    /** Called while the authorization's outcome is applied, before its call is closed. */
    public Keys opened(Checkout checkout) {
        InFlightCall authorization = authorizationOf(checkout);
        if (authorization == null || authorization.mayHaveCapturesOfEarlierLeader()) {
            return Keys.MAY_BE_USED;
        }
        if (authorization.earlyCaptures.isEmpty()) {
            return Keys.UNUSED;
        }
        authorization.earlyCaptures = List.of();
        return Keys.UNDER_WAY;
    }
}
