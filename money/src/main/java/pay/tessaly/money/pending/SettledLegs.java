package pay.tessaly.money.pending;

import java.util.function.Predicate;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;
import pay.tessaly.money.saga.PagesInUse;

/**
 * How far a shard's releases had got at one moment. A sale stays on the disk until its release, so no release waits for the store.
 *
 * @param toldUpTo every release before this position has its event
 * @param lastTold every timed sale without a key up to this one has such a release
 * @param nextKeyedMs every timed sale with a key that was due before this has been released
 */
public record SettledLegs(long toldUpTo, Deadline lastTold, long nextKeyedMs, PagesInUse deadlinePages) {
    /** Whether no command will read this deferred sale again. One with a time is read then, even if a call has released it. */
    public boolean isDoneWith(ShardHistory.Item sale, Predicate<String> hasOther) {
        Funds sold = Funds.in(sale);
        if (!sold.deferral().hasTime()) {
            return hasOther.test(FundsRecords.keyOfChange(sold.leg()));
        }
        long dueMs = sold.deferral().payableAtMs();
        return PlainLegs.isPlainSale(sale)
                ? new Deadline(dueMs, sale.position()).compareTo(lastTold) <= 0
                : dueMs < nextKeyedMs;
    }
}
