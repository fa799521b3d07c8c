package pay.tessaly.backoffice.reconcile;

import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;

/** A failure's row also comes to the shard of its id, which needn't be the one that books it. */
interface OtherShards {
    /** Whether the operation is of this shard's kind and range. Within that, its own log says what it owns. */
    boolean isInRange(OperationRef ref);

    /** Hands a failure to the shard that books it. Call it until it returns that this is done. */
    boolean forward(ReconcileCommand failure, OperationRef parent);
}
