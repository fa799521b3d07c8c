package pay.tessaly.cluster.archive.upload;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.ShardStore;

/**
 * What an {@link Uploader} has of the term as leader that it works for.
 *
 * @param guard runs a task that may read the state, unless the term has ended
 * @param onStored is run when more may be stored
 */
record Term(
        Reactor reactor,
        int shard,
        ShardStore store,
        Encodable machine,
        Executor guard,
        BooleanSupplier isOn,
        Runnable onStored) {}
