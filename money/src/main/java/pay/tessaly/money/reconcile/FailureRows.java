package pay.tessaly.money.reconcile;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Stored;

/** Which failures a feed has had a row for, since V0_6. Such a row matches no record, so nothing else shows one that is missing or doubled. */
public record FailureRows(ShardHistory history, Books books) {
    public static final long NONE = 0;

    /** Stands for the seq where a read of the operation has shown its failure. A row that comes later takes its place. */
    public static final long BY_READING = Long.MAX_VALUE;

    public boolean areKept() {
        return books.level().atLeast(FeatureLevel.V0_6);
    }

    /** The seq of the first that was noted, or {@link #NONE}. */
    public long seqOf(Movement failure, OperationRef parent) {
        ShardHistory.Item noted = history.find(key(failure, parent));
        return noted == null ? NONE : noted.value().number();
    }

    void note(ReconcileCommand.TakeFailureRow row) {
        long known = seqOf(row.failure(), row.parent());
        if (areKept() && (known == NONE || (known == BY_READING && row.seq() != known))) {
            history.append(Stored.LATE_FACT_INDEX, key(row.failure(), row.parent()), out -> out.number(row.seq()));
        }
    }

    /** Whether the gateway has declined the operation of this row, which the shard never booked, while no row says that it failed. */
    public boolean isLackingFor(Movement row, OperationRef ref) {
        OperationName name = OperationName.of(ref, row.id());
        Declines.Saved saved = books.declines().find(name, row.currency(), row.amount());
        return saved != null
                && saved.isWatched()
                && saved.row() == Declines.Row.NOT_TAKEN
                && Failures.isRowOf(saved.decline(), row)
                && seqOf(Movement.failureOf(saved.decline()), ref) == NONE
                && LateFact.find(history, name, books.shard()) == null;
    }

    private static String key(Movement failure, OperationRef parent) {
        return OperationName.of(parent, failure.id()).payment() + "#:failure:" + failure.fingerprint();
    }
}
