package pay.tessaly.engine.leader;

import java.util.function.Supplier;
import java.util.stream.IntStream;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * The checkouts that a shard serves after a restart while it still waits for some gateways' feeds: those that can't have used any of them.
 * No row in those feeds could say that such a checkout went further than the shard knows.
 */
record ClearedCheckouts(Continuity continuity, SagaStateMachine sagas, Supplier<GatewayRoster> roster) {
    /**
     * A lost order may have gone to any gateway that it allows, and its repeat would then be charged at a second one.
     * One with no card part is held to the same gateways, so that it isn't taken while no feed at all can be read.
     */
    boolean admits(Order order) {
        return OrderPlacement.placesOf(order, roster.get()).allMatch(continuity::hasMatched);
    }

    boolean mayHaveAny() {
        return IntStream.range(0, roster.get().count()).anyMatch(continuity::hasMatched);
    }

    /** @throws Evicted if the checkout has yet to be fetched */
    boolean has(String id) {
        return mayHaveAny()
                && sagas.find(id) instanceof Checkout checkout
                && continuity.hasMatched(roster.get().placeOf(checkout.gateway(), id))
                && (!mayYetFailOver(checkout) || admits(checkout.order()))
                && (!mayTryAgain(checkout)
                        || IntStream.range(0, roster.get().count()).allMatch(continuity::hasMatched));
    }

    /** A later payment attempt may name any gateway. */
    private static boolean mayTryAgain(Checkout checkout) {
        return checkout.phase() == Checkout.Phase.AUTHORIZING
                && checkout.order().allowsAttempts();
    }

    private static boolean mayYetFailOver(Checkout checkout) {
        return checkout.order().mayFailOver()
                && checkout.phase() == Checkout.Phase.AUTHORIZING
                && !checkout.awaitsShopper();
    }
}
