package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.FailureRows;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Step;

/** How far a failure's row has got. It stands in for the failure's callback, and so has no record to match. */
enum FailureRow {
    /** The shard has yet to be told. */
    NEWS,
    /** The step's outcome, or the operation's own row, will show whether the row agrees with it. */
    WAITING,
    DONE,
    /** It is a break unless its operation's row comes. */
    ALONE,
    /** It can't be the failure of what the shard has on record. */
    BREAK,

    /** Another row has told of the same failure. */
    DUPLICATE;

    /** What tells the operation's shard of the row. */
    static ReconcileCommand commandFor(Settlements.Row row, OperationRef ref, FailureRows noted) {
        return noted.areKept() && row.movement().type() == Movement.Type.failureOf(ref.kind())
                ? new ReconcileCommand.TakeFailureRow(row.movement(), ref, row.seq())
                : new ReconcileCommand.TakeBack(row.movement(), ref);
    }

    static FailureRow judge(
            Settlements.Row row, OperationRef ref, Books books, ShardHistory history, WaitingRows rows) {
        Movement failure = row.movement();
        if (failure.type() != Movement.Type.failureOf(ref.kind())) {
            return BREAK;
        }
        OperationName name = OperationName.of(ref, failure.id());
        FailureRows noted = new FailureRows(history, books);
        long firstSeq = noted.areKept() ? noted.seqOf(failure, ref) : row.seq();
        if (firstSeq == FailureRows.NONE
                || firstSeq == FailureRows.BY_READING
                || !books.declines().contains(name, failure.currency(), failure.amount())) {
            return NEWS;
        }
        FailureRow ifAgrees = firstSeq == row.seq() ? DONE : DUPLICATE;
        Movement booked = LateFact.findMovement(history, name, books.shard());
        if (booked != null) {
            return booked.fingerprint() == failure.fingerprint() ? ifAgrees : BREAK;
        }
        if (books.fit(failure, ref) == Books.Fit.NOW) {
            return NEWS;
        }
        Step step = books.stepOf(ref);
        if (step != null && step.isOpen()) {
            return WAITING;
        }
        if (step != null && step.operation().equals(failure.id()) && (step.hasSucceeded() || !noted.areKept())) {
            return step.hasSucceeded() ? BREAK : ifAgrees;
        }
        return withoutStep(row, rows);
    }

    /** For a row that names no checkout or seller. Its operation's row may have come and gone, and is then not waited for. */
    static FailureRow withoutOwner(Settlements.Row row, WaitingRows rows, Breaks breaks) {
        FailureRow verdict = withoutStep(row, rows);
        return verdict == ALONE && breaks.hasOutsideRow(row.movement().failedOperation(), row.gateway())
                ? BREAK
                : verdict;
    }

    /** For an operation that no saga has. */
    private static FailureRow withoutStep(Settlements.Row row, WaitingRows rows) {
        Settlements.Row operation = row.with(row.movement().failedOperation(), row.gateway());
        return rows.has(operation) ? WAITING : ALONE;
    }
}
