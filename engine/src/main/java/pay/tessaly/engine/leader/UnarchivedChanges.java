package pay.tessaly.engine.leader;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.HashSet;
import java.util.Set;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.Saga;

/**
 * The sagas whose last change the archive may lack. A read of any other waits for no upload, and is answered while the
 * store is down.
 *
 * <p>The ledger's acknowledgement, which completes a checkout, counts as no change. The sales were archived before they
 * were sent, and a restore acknowledges them again before it serves. That spares each checkout one write of the store.
 */
final class UnarchivedChanges {
    private final Gate gate;

    /** The oldest comes first. */
    private final Object2LongLinkedOpenHashMap<String> entries = new Object2LongLinkedOpenHashMap<>();

    private final Set<String> posting = new HashSet<>();

    UnarchivedChanges(Gate gate) {
        this.gate = gate;
        entries.defaultReturnValue(gate.applied());
    }

    /** While the change is applied. */
    void add(Saga saga) {
        forgetArchived();
        boolean wasPosting = !posting.isEmpty() && posting.remove(saga.key());
        if (gate.hasPassed(gate.applied()) || (wasPosting && isAt(saga, Checkout.Phase.COMPLETED))) {
            return;
        }
        entries.putAndMoveToLast(saga.key(), gate.applied());
        if (isAt(saga, Checkout.Phase.POSTING)) {
            posting.add(saga.key());
        }
    }

    /** Like {@link #add}, for a saga that had ended. */
    void addRestated(String key) {
        forgetArchived();
        if (!gate.hasPassed(gate.applied())) {
            entries.putAndMoveToLast(key, gate.applied());
        }
    }

    private void forgetArchived() {
        while (!entries.isEmpty() && gate.hasPassed(entries.getLong(entries.firstKey()))) {
            entries.removeFirstLong();
        }
    }

    private static boolean isAt(Saga saga, Checkout.Phase phase) {
        return saga instanceof Checkout checkout && checkout.phase() == phase;
    }

    /** The entry that a key's answer rests on. Only a saga's changes are followed, so any other key's is the newest. */
    long lastEntryOf(String key) {
        boolean isSaga = Ids.isValid(Saga.idOf(key)) && (!Saga.hasOwner(key) || Ids.isValid(Saga.ownerOf(key)));
        return isSaga ? entries.getLong(key) : gate.applied();
    }
}
