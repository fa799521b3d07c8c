package pay.tessaly.api.reconcile;

import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.engine.gateway.FeedRows;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;

/** Books the late fact that a callback may tell of. Whether it is one is for the shard to say, by the fact's parent. */
public final class LateFactCallbacks {
    private LateFactCallbacks() {}

    /** A decline is saved before the callback is answered. It is a late fact if that very operation turns out to have succeeded. */
    public static void take(Exchange exchange, GatewayOperation operation, OperationRef ref, Runnable then) {
        Movement fact = factIn(operation);
        if (fact == null
                || !exchange.placement().featureLevel().atLeast(fact.type().since())) {
            then.run();
            return;
        }
        exchange.write(
                exchange.placement().owner(ShardKinds.of(ref), ref.owner()),
                PartTag.RECONCILIATION.address(new ReconcileCommand.TakeBack(fact, ref)),
                _ -> then.run());
    }

    /** What has no parent or isn't understood is left to the feed. */
    private static @Nullable Movement factIn(GatewayOperation operation) {
        boolean declined = operation.status().equals("declined");
        Movement.Type type = Movement.Type.named(operation.type());
        if (type == null
                || !(declined || (type.isLateFact() && operation.status().equals("succeeded")))) {
            return null;
        }
        Movement told = FeedRows.movement(
                operation.id(),
                operation.type(),
                operation.currency(),
                Long.toString(operation.amount()),
                operation.parent());
        if (!declined) {
            return told.parent().isEmpty() ? null : told;
        }
        Movement.Type failure = told.type().failure();
        return failure == null ? null : new Movement(told.id(), failure, told.currency(), told.amount(), told.id());
    }
}
