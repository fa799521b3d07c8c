package pay.tessaly.money.ledger;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.pending.PendingFunds;
import pay.tessaly.money.pending.SettledLegs;
import pay.tessaly.money.saga.Stored;

/**
 * Which records of a ledger shard may leave the local disks. No command reads one of these, so none encloses anything, and no posting,
 * release or payout waits for the store. Any other kind stays, so a new feature needn't know of eviction.
 */
public record OldEntries(SettledLegs legs) implements ShardHistory.Evictable {
    /** Null while commands may still go through the whole journal, as they do below V0_7 and to index an old release's payouts. */
    public static @Nullable OldEntries of(Ledger ledger) {
        return ledger.level().atLeast(FeatureLevel.V0_7) && ledger.oldPayouts().areIndexed()
                ? new OldEntries(ledger.pending().settled())
                : null;
    }

    @Override
    public boolean test(ShardHistory.Item record, Predicate<String> hasOther) {
        return switch (record.kind()) {
            case Stored.JOURNAL_ENTRY, Stored.ENTRY_OF_UUID ->
                !PendingFunds.concernsLaterSale(EntryRecord.read(record).entry());
            case Stored.DEFERRED_SALE -> legs.isDoneWith(record, hasOther);
            // The key overrules the leg's sale, so a refund must be able to find it.
            case Stored.RELEASE -> record.key().isEmpty();
            case Stored.DEFERRAL, Stored.SEAL -> true;
            case Stored.DEADLINES, Stored.SHORT_DEADLINES ->
                !legs.deadlinePages().has(record.position());
            case Stored.SELLER_ACCOUNTS -> hasOther.test(record.key());
            default -> false;
        };
    }

    /** A refund's posting scans the releases that have yet to get their events. */
    @Override
    public long pinnedFrom() {
        return legs.toldUpTo();
    }
}
