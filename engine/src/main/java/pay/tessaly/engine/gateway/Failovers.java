package pay.tessaly.engine.gateway;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.engine.admission.Crowd;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.GatewayMoves;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.PaymentMethod;

/**
 * Says when one of a leader's authorizations {@link GatewayMoves moves} to another gateway. That may put a second hold on the card for a
 * while, so a gateway that is healthy first gets the time to answer a replay.
 */
public final class Failovers {
    private static final long PASS_EVERY_MS = 250;

    /** One timeout, and a few replays. */
    private static final long IN_DOUBT_FOR_MS = 10_000;

    /** Each reads its checkout, and brings a call to a gateway that has just been given all new orders too. */
    private static final int MOST_PER_PASS = 500;

    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final Gateways gateways;

    /** The calls in doubt that are being moved, or can't be. */
    private Set<InFlightCall> decided = new HashSet<>();

    /** The places of the gateways that are active, healthy and have had room so far in this pass. */
    private final BitSet usable = new BitSet();

    private long nextPassMs = Long.MIN_VALUE;
    private int leftInPass;

    public Failovers(Orchestrator orchestrator, CallDispatcher dispatcher) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        gateways = dispatcher.gateways();
    }

    public void tick() {
        long nowMs = dispatcher.loop().nowMs();
        if (gateways.roster().count() == 1 || nowMs < nextPassMs || !dispatcher.mayCall()) {
            return;
        }
        nextPassMs = nowMs + PASS_EVERY_MS;
        gateways.roster().all().forEach(entry -> usable.set(entry.place(), isWell(entry.place(), nowMs)));
        if (usable.isEmpty()) {
            return;
        }
        Set<InFlightCall> before = decided;
        decided = new HashSet<>();
        leftInPass = MOST_PER_PASS;
        nextPassMs = Long.MAX_VALUE;
        dispatcher.forEachOpenAuthorization(
                at -> !at.health().isHealthy(nowMs),
                call -> consider(call, before, nowMs),
                () -> nextPassMs = dispatcher.loop().nowMs() + PASS_EVERY_MS);
    }

    private void consider(InFlightCall call, Set<InFlightCall> before, long nowMs) {
        if (before.contains(call) || decided.contains(call)) {
            decided.add(call);
        } else if (leftInPass > 0 && !usable.isEmpty() && isInDoubt(call, nowMs) && decide(call, nowMs)) {
            leftInPass--;
            decided.add(call);
        }
    }

    private boolean isInDoubt(InFlightCall call, long nowMs) {
        GatewayHealth health = call.scheduler.health();
        if (health.isHealthy(nowMs)) {
            return call.lacksOperation() && ageMs(call) >= Math.max(IN_DOUBT_FOR_MS, 2 * health.patienceMs());
        }
        return call.lacksOperation() || ageMs(call) >= health.patienceMs();
    }

    private long ageMs(InFlightCall call) {
        return dispatcher.loop().wallMs() - call.call().sinceMs();
    }

    /** Returns false if it must wait for another of its gateways to be usable. */
    private boolean decide(InFlightCall call, long nowMs) {
        if (!(orchestrator.find(call.ref().owner()) instanceof Checkout checkout)) {
            return true;
        }
        List<PaymentMethod> options = GatewayMoves.optionsOf(checkout);
        for (PaymentMethod next : options) {
            if (takesOver(next.place(), checkout, nowMs)) {
                dispatcher
                        .leader()
                        .propose(new CheckoutCommand.FailOver(
                                call.ref(), next.gateway(), gateways.allowsOneCaptureOnly(next.place())));
                call.scheduler.failedOver();
                return true;
            }
        }
        return options.isEmpty();
    }

    private boolean takesOver(int place, Checkout checkout, long nowMs) {
        GatewayBudget budget = gateways.at(place).budget();
        int calls = 1 + Crowd.capturesOf(checkout);
        if (usable.get(place) && budget.admit(Work.FAILOVER, calls, GatewayBudget.FINAL_WITHIN_MS, nowMs) != null) {
            usable.clear(place);
        }
        return usable.get(place);
    }

    private boolean isWell(int place, long nowMs) {
        return gateways.roster().isActive(place)
                && gateways.canPlanAt(place, orchestrator.level())
                && gateways.at(place).health().isHealthy(nowMs);
    }
}
