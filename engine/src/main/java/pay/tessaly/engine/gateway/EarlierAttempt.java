package pay.tessaly.engine.gateway;

import java.util.Optional;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * If an attempt at a reversal gave the money back unseen, every later one is declined. So each decline searches for one attempt so
 * far: the 1st, the 1st and 2nd, the 1st to 4th and so on, which comes back to each for as long as it takes.
 *
 * <p>A gateway without bounds may likewise complete a capture whose key was given up. A capture isn't tried again, so its look-up must be
 * answered.
 */
final class EarlierAttempt {
    private EarlierAttempt() {}

    /** Whether it is a decline that an earlier attempt's success may have caused. */
    static boolean mayExplain(Outcome outcome, Gateway gateway) {
        OperationRef ref = outcome.ref();
        return outcome.result() == Outcome.Result.DECLINED
                && (ref.kind() == OperationRef.Kind.REVERSAL
                        || (ref.kind() == OperationRef.Kind.CAPTURE
                                && ref.attempt() > 1
                                && !gateway.profile().canProveAbsence()));
    }

    /** Empty if the look-up must be made again. */
    static Optional<Outcome> outcomeAfter(Outcome declined, GatewayResult found) {
        if (found instanceof GatewayResult.Decided made) {
            return Optional.of(made.succeeded() ? made.toOutcome(declined.ref()) : declined);
        }
        boolean isAbsent = found == GatewayResult.Nothing.NOT_FOUND || found == GatewayResult.Nothing.REFERENCE_TAKEN;
        return isAbsent || declined.ref().kind() == OperationRef.Kind.REVERSAL
                ? Optional.of(declined)
                : Optional.empty();
    }

    /** A chargeback may have lowered the amount since, so a larger one in the feed counts. Reconciliation reports the difference. */
    static GatewayCall of(GatewayCall declined, ShardFeed feed) {
        OperationRef ref = declined.ref();
        if (!References.isRetriedWhenDeclined(ref)) {
            return declined;
        }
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
