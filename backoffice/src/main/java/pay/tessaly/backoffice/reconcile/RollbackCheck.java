package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.function.BooleanSupplier;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.saga.OperationRef;

/**
 * Settles a shard's {@link Continuity} by the gateways' feeds, which don't go back with the disks. An intent commits before its call
 * is sent. So a row of this cluster's own, for a call that the shard never meant to make, proves that the shard has lost commits.
 */
final class RollbackCheck {
    private static final long HURRIED_POLL_MS = 50;
    private static final long STUCK_POLL_MS = 2000;

    private final Continuity continuity;
    private final Books books;
    private final References references;
    private final BooleanSupplier expectsLostRows;

    /** @param expectsLostRows whether the cluster is recovering from a restore, which deals with such rows itself */
    RollbackCheck(Continuity continuity, Books books, References references, BooleanSupplier expectsLostRows) {
        this.continuity = continuity;
        this.books = books;
        this.references = references;
        this.expectsLostRows = expectsLostRows;
        if (expectsLostRows.getAsBoolean()) {
            continuity.onMatched(Long.MAX_VALUE);
        }
    }

    /** Whether the rows may be taken. Those that prove a loss are left in the feed, so that the next start finds them too. */
    boolean passes(FeedCursor cursor, FeedSlice slice) {
        if (continuity.isWatched() && !expectsLostRows.getAsBoolean()) {
            new PackedRows(PackedRows.after(cursor.takenSeq, slice.rows()))
                    .forEach(entry -> Evicted.interrupts(() -> check(entry.unpack())));
        }
        return !continuity.isBroken();
    }

    private void check(Settlements.Row row) {
        OperationRef ref = row.type().isLateFact() ? null : references.parse(row.reference());
        if (ref != null && books.ownership().owns(ref.owner()) && books.neverMeant(ref)) {
            continuity.refute(
                    "a gateway has settled " + references.reference(ref) + ", of which the shard knows nothing");
        }
    }

    /** Callers are waiting while the verdict is imminent. After a bad one, the same rows would only come again. */
    long adjust(long pauseMs) {
        if (continuity.isBroken()) {
            return STUCK_POLL_MS;
        }
        return continuity.isImminent() ? Math.min(pauseMs, HURRIED_POLL_MS) : pauseMs;
    }

    void onTaken(List<FeedCursor> cursors) {
        if (!continuity.isAssured()) {
            cursors.stream().mapToLong(cursor -> cursor.completeMs).min().ifPresent(continuity::onMatched);
        }
    }
}
