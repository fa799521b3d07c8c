package pay.tessaly.engine.gateway;

import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * If an attempt at a reversal gave the money back unseen, every later one is declined. So each decline searches for one attempt so
 * far: the 1st, the 1st and 2nd, the 1st to 4th and so on, which comes back to each for as long as it takes.
 */
final class EarlierAttempt {
    private EarlierAttempt() {}

    static Outcome outcomeAfter(Outcome declined, GatewayResult found) {
        if (!(found instanceof GatewayResult.Decided made)) {
            return declined;
        }
        return made.succeeded() ? made.toOutcome(declined.ref()) : declined;
    }

    /** A chargeback may have lowered the amount since, so a larger one in the feed counts. Reconciliation reports the difference. */
    static GatewayCall of(GatewayCall declined, ShardFeed feed) {
        OperationRef ref = declined.ref();
        int attempt = ref.attempt() - Integer.highestOneBit(ref.attempt()) + 1;
        var earlier = new OperationRef(ref.kind(), ref.owner(), ref.part(), attempt);
        String reference = feed.references().reference(earlier);
        long amount = feed.rowsOf(ref.owner()).stream()
                .filter(row -> row.reference().equals(reference))
                .mapToLong(row -> row.movement().amount())
                .reduce(declined.amount(), Math::max);
        return declined.asAttempt(earlier, amount);
    }
}
