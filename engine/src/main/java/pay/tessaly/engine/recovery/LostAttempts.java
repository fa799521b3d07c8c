package pay.tessaly.engine.recovery;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.saga.OperationRef;

/** Finds out whether the lost cluster took a checkout in doubt on to its next {@linkplain PaymentAttempts payment attempt}. */
record LostAttempts(Searches searches, Leader leader) {
    /**
     * @param ifNone runs if the checkout's latest attempt is the last that was made
     * @param otherwise runs if the checkout must be read again, since it adopts the next attempt or the gateway has yet to decide that
     */
    void search(Checkout checkout, Runnable ifNone, Runnable otherwise) {
        int number = checkout.steps().attemptCount();
        if (!checkout.order().allowsAttempts()
                || checkout.phase() != Checkout.Phase.AUTHORIZING
                || number == PaymentAttempts.MAX) {
            ifNone.run();
            return;
        }
        holdsOf(checkout, number + 1, next -> {
            if (next.isEmpty()) {
                ifNone.run();
                return;
            }
            holdsOf(checkout, number, before -> {
                if (before.isEmpty()) {
                    ifNone.run();
                } else {
                    adopt(checkout, number + 1, before, next);
                    otherwise.run();
                }
            });
        });
    }

    private void adopt(Checkout checkout, int number, List<GatewayOperation> before, List<GatewayOperation> next) {
        // Its token is lost, so its request can't be sent again to learn the outcome.
        if (next.stream().anyMatch(LostAttempts::isUndecided)) {
            return;
        }
        GatewayOperation decline = Collections.min(before, GatewayOperation.FURTHEST_LAST);
        GatewayOperation hold = Collections.max(next, GatewayOperation.FURTHEST_LAST);
        leader.propose(new RestorationCommand.AdoptAttempt(
                checkout.key(),
                number,
                decline.gateway(),
                decline.trace(refOf(checkout, number - 1)),
                hold.gateway(),
                hold.trace(refOf(checkout, number)),
                hold.gatewayResult() instanceof GatewayResult.Pending pending ? pending.actionUrl() : ""));
    }

    private static boolean isUndecided(GatewayOperation hold) {
        return hold.gatewayResult() instanceof GatewayResult.Pending pending
                && pending.actionUrl().isEmpty();
    }

    private void holdsOf(Checkout checkout, int number, Consumer<List<GatewayOperation>> then) {
        Order order = checkout.order();
        searches.find(
                refOf(checkout, number),
                () -> true,
                result -> then.accept(result.operations().stream()
                        .filter(each -> each.isFor(order.cardTotal(), order.currency()))
                        .toList()));
    }

    private static OperationRef refOf(Checkout checkout, int number) {
        return new OperationRef(OperationRef.Kind.AUTHORIZATION, checkout.key(), PaymentAttempts.partOf(number), 1);
    }
}
