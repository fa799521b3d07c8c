package pay.tessaly.engine.recovery;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/**
 * Finds out whether the lost cluster took a checkout in doubt on to later {@linkplain PaymentAttempts payment attempts}.
 *
 * <p>An attempt follows only a decline, so where the search shows every decline, the first attempt that it lacks ends the row. A gateway that
 * promises no bounds may never show one, and nor can the row have ended while a capture's hold is missing. Then all are searched for.
 *
 * @param record that of the checkout's latest attempt
 */
record LostAttempts(Searches searches, Leader leader, Checkout checkout, RecordSearch record) {
    /**
     * @param ifNone runs if the checkout's latest attempt is the last that was made, and the record has all its holds that were captured
     * @param otherwise runs if the checkout must be read again, since it adopts an attempt or the gateway has yet to decide that
     */
    void search(Runnable ifNone, Runnable otherwise) {
        if (record.missingHolds().isEmpty()) {
            searchFrom(latest() + 1, ifNone, otherwise);
            return;
        }
        find(latest(), shown -> {
            if (shown.stream().anyMatch(hold -> record.missingHolds().contains(hold.id()))) {
                otherwise.run();
            } else {
                searchFrom(latest() + 1, ifNone, otherwise);
            }
        });
    }

    private int latest() {
        return checkout.steps().attemptCount();
    }

    private int lastToSearch() {
        if (!checkout.order().allowsAttempts() || checkout.phase() != Checkout.Phase.AUTHORIZING) {
            return latest();
        }
        boolean mayHaveGap = !record.missingHolds().isEmpty() || (!searches.showEveryDecline() && !record.hasCapture());
        return mayHaveGap ? PaymentAttempts.MAX : Math.min(latest() + 1, PaymentAttempts.MAX);
    }

    private void searchFrom(int number, Runnable ifNone, Runnable otherwise) {
        if (number > lastToSearch()) {
            ifNone.run();
            return;
        }
        find(number, shown -> {
            List<GatewayOperation> holds = ofOrder(shown);
            if (holds.isEmpty()) {
                searchFrom(number + 1, ifNone, otherwise);
                return;
            }
            // Its token is lost, so its request can't be sent again to learn the outcome.
            if (holds.stream().noneMatch(LostAttempts::isUndecided)) {
                adoptUpTo(number, Collections.max(holds, GatewayOperation.FURTHEST_LAST));
            }
            otherwise.run();
        });
    }

    /** Each attempt before it was declined, whether the gateway shows that or not. */
    private void adoptUpTo(int last, GatewayOperation hold) {
        Optional<GatewayOperation> decline =
                ofOrder(record.authorizations()).stream().min(GatewayOperation.FURTHEST_LAST);
        Challenge challenge = checkout.challenge();
        GatewayNumber gatewayBefore = decline.map(GatewayOperation::gateway).orElse(checkout.gateway());
        Trace before = decline.map(shown -> shown.trace(refOf(latest())))
                .orElse(unshownDecline(latest(), challenge == null ? "" : challenge.operation()));
        for (int number = latest() + 1; number <= last; number++) {
            Trace next = number == last ? hold.trace(refOf(number)) : unshownDecline(number, "");
            String url = number == last && hold.gatewayResult() instanceof GatewayResult.Pending pending
                    ? pending.actionUrl()
                    : "";
            leader.propose(new RestorationCommand.AdoptAttempt(
                    checkout.key(), number, gatewayBefore, before, hold.gateway(), next, url));
            gatewayBefore = hold.gateway();
            before = next;
        }
    }

    private Trace unshownDecline(int number, String operation) {
        return new Trace(
                refOf(number),
                operation,
                Trace.Status.DECLINED,
                checkout.order().cardTotal(),
                "",
                "");
    }

    private static boolean isUndecided(GatewayOperation hold) {
        return hold.gatewayResult() instanceof GatewayResult.Pending pending
                && pending.actionUrl().isEmpty();
    }

    /** A search that leaves out a captured hold of this attempt is behind, and is repeated. */
    private void find(int number, Consumer<List<GatewayOperation>> then) {
        searches.find(refOf(number), record::missingHolds, () -> true, result -> then.accept(result.operations()));
    }

    private List<GatewayOperation> ofOrder(List<GatewayOperation> holds) {
        Order order = checkout.order();
        return holds.stream()
                .filter(each -> each.isFor(order.cardTotal(), order.currency()))
                .toList();
    }

    private OperationRef refOf(int number) {
        return PaymentAttempts.authorizationOf(checkout.key(), number);
    }
}
