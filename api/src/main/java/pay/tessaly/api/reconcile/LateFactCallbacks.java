package pay.tessaly.api.reconcile;

import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Verdicts;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.FeedRows;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/** Books the late fact that a callback may tell of. Whether it is one is for the shard to say, by the fact's parent. */
public final class LateFactCallbacks {
    private LateFactCallbacks() {}

    /** A decline is saved before the callback is answered. It is a late fact if that very operation turns out to have succeeded. */
    public static void take(
            Exchange exchange, GatewayOperation operation, OperationRef ref, GatewaySet signers, Runnable then) {
        Movement fact = factIn(operation);
        if (fact == null
                || !exchange.placement().featureLevel().atLeast(fact.type().since())) {
            then.run();
            return;
        }
        Shard shard = exchange.placement().owner(ShardKinds.of(ref), ref.owner());
        Runnable book = () -> exchange.write(
                shard, PartTag.RECONCILIATION.address(new ReconcileCommand.TakeBack(fact, ref)), _ -> then.run());
        if (signers.equals(GatewaySet.ALL)) {
            book.run();
            return;
        }
        // No gateway may speak for another's payments.
        boolean isPayout = ref.kind() == OperationRef.Kind.PAYOUT;
        String key = isPayout ? Saga.key(ref.owner(), ref.part()) : ref.owner();
        Verdicts.find(
                exchange,
                shard,
                new Query.Find(key, Query.Until.NOW, 0),
                saga -> {
                    GatewayNumber gateway = isPayout
                            ? Payout.read(key, saga).gateway()
                            : Checkout.read(key, saga).gateway();
                    (signers.has(GatewayRoster.of(exchange.placement()).placeOf(gateway, ref.owner())) ? book : then)
                            .run();
                },
                book);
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
