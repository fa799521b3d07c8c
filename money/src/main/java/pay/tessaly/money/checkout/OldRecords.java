package pay.tessaly.money.checkout;

import java.util.function.BooleanSupplier;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * Which records of a checkout shard may leave the local disks. Of these, a command reads only a finished checkout, and encloses that. The
 * rest are few or small, and keeping them spares most code from knowing of the store.
 *
 * @param nextDueMs no deadline of a parked checkout is before this
 */
public record OldRecords(long nextDueMs) implements ShardHistory.Evictable {
    public static OldRecords of(Orchestrator shard) {
        return new OldRecords(Math.min(
                shard.parkedHolds().nextDueMs(false), shard.parkedHolds().nextDueMs(true)));
    }

    /** A parked record is done with once it is hidden, or its deadline was taken. A restore, which has no index yet, can tell only the second. */
    @Override
    public boolean test(ShardHistory.Item record, BooleanSupplier isHidden) {
        return switch (record.kind()) {
            case Stored.CHECKOUT, Stored.ENDED_LEG, Stored.CHALLENGE_STEP, Stored.RELEASE_EVENT -> true;
            case Stored.PARKED ->
                isHidden.getAsBoolean()
                        || Checkout.read(record.key(), record.value()).dueMs() < nextDueMs;
            default -> false;
        };
    }
}
