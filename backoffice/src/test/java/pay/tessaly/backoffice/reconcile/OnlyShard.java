package pay.tessaly.backoffice.reconcile;

import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationRef;

/** For a test whose one shard has every operation. */
final class OnlyShard implements OtherShards {
    @Override
    public boolean isInRange(OperationRef ref) {
        return true;
    }

    @Override
    public boolean forward(ReconcileCommand failure, OperationRef parent) {
        throw new AssertionError("there is no other shard for " + failure);
    }
}
