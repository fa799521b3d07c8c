package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.Archive;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Step;

/** How far a failure's row has got. It stands in for the failure's callback, and so has no record to match. */
enum FailureRow {
    /** The shard has yet to be told. */
    NEWS,
    /** The step's outcome will show whether the row agrees with it. */
    WAITING,
    DONE,
    /** It can't be the failure of what the shard has on record. */
    BREAK;

    static FailureRow judge(Movement failure, OperationRef ref, Books books, Archive archive) {
        if (failure.type() != Movement.Type.failureOf(ref.kind())) {
            return BREAK;
        }
        if (!books.declines().contains(ref.owner(), failure.id(), failure.currency(), failure.amount())) {
            return NEWS;
        }
        if (LateFact.find(archive, failure.id(), ref.owner(), books.level()) != null) {
            return DONE;
        }
        if (books.fit(failure, ref) == Books.Fit.NOW) {
            return NEWS;
        }
        Step step = books.stepOf(ref);
        if (step != null && step.isOpen()) {
            return WAITING;
        }
        return step != null && step.hasSucceeded() && step.operation().equals(failure.id()) ? BREAK : DONE;
    }
}
