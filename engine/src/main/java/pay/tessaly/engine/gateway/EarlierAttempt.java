package pay.tessaly.engine.gateway;

import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * If an attempt at a reversal gave the money back unseen, every later one is declined. So each decline searches for one attempt so
 * far: the 1st, the 1st and 2nd, the 1st to 4th and so on, which comes back to each for as long as it takes.
 */
final class EarlierAttempt {
    private EarlierAttempt() {}

    static GatewayCall of(GatewayCall declined) {
        OperationRef ref = declined.ref();
        int attempt = ref.attempt() - Integer.highestOneBit(ref.attempt()) + 1;
        return new GatewayCall(
                new OperationRef(ref.kind(), ref.owner(), ref.part(), attempt),
                declined.sinceMs(),
                declined.amount(),
                declined.currency(),
                declined.subject(),
                declined.reason());
    }
}
