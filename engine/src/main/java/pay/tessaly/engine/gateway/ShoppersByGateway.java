package pay.tessaly.engine.gateway;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import pay.tessaly.engine.admission.MemoryRoom;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Outcome;

/** One leader's {@link WaitingShoppers} at each gateway, so that no gateway's reads wait for another's. */
public final class ShoppersByGateway {
    private final Orchestrator orchestrator;
    private final CallDispatcher dispatcher;
    private final MemoryRoom memory;
    private final Predicate<String> mustWait;
    private final Map<Integer, WaitingShoppers> byPlace = new TreeMap<>();

    /** @param mustWait whether a restored cluster has yet to learn what became of a checkout */
    public ShoppersByGateway(
            Orchestrator orchestrator, CallDispatcher dispatcher, MemoryRoom memory, Predicate<String> mustWait) {
        this.orchestrator = orchestrator;
        this.dispatcher = dispatcher;
        this.mustWait = mustWait;
        this.memory = memory;
        dispatcher.onStrayAuthorization(this::calledBack);
        // Those that it inherits may be at any.
        dispatcher
                .gateways()
                .roster()
                .all()
                .forEach(entry -> at(dispatcher.gateways().at(entry.place())).expectInherited());
    }

    public WaitingShoppers of(Checkout checkout) {
        return at(dispatcher.gateways().of(checkout));
    }

    private WaitingShoppers at(GatewayScheduler gateway) {
        return byPlace.computeIfAbsent(
                gateway.place(), _ -> new WaitingShoppers(orchestrator, dispatcher, gateway, memory, mustWait));
    }

    public void changed(Checkout checkout) {
        if (checkout.order().threeDSecure() != null) {
            of(checkout).changed(checkout);
        }
    }

    public void shopperReturned(String id) {
        Checkout idle = orchestrator.findIdle(id);
        if (idle != null) {
            of(idle).shopperReturned(id);
        }
    }

    private void calledBack(Outcome outcome, long fingerprint, GatewaySet signers) {
        Checkout idle = orchestrator.findIdle(outcome.ref().owner());
        if (idle == null || !signers.has(dispatcher.gateways().of(idle).place())) {
            return;
        }
        if (signers.overlaps(idle.abandoned())) {
            // It may be about the hold that was given up, whose id can be the same.
            of(idle).shopperReturned(idle.key());
        } else {
            of(idle).calledBack(outcome, fingerprint);
        }
    }

    public int gatewayCount() {
        return dispatcher.gateways().roster().count();
    }

    public int unreadCount(int place) {
        return at(dispatcher.gateways().at(place)).unreadCount();
    }

    public int unansweredCount(int place) {
        return at(dispatcher.gateways().at(place)).unansweredCount();
    }

    public void end() {
        byPlace.values().forEach(WaitingShoppers::end);
    }
}
