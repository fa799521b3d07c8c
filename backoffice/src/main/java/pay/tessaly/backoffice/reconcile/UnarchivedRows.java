package pay.tessaly.backoffice.reconcile;

import java.util.BitSet;
import java.util.List;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.OperationRef;

/** In a standby, the rows of this cluster's own payments that its archive can't explain. */
final class UnarchivedRows {
    private static final int BREAKS_A_TURN = 2000;

    private final Reconciliation state;
    private final BitSet ownRows = new BitSet();
    private int readUpTo;
    private boolean hasUnaskedCapture;

    UnarchivedRows(Reconciliation state) {
        this.state = state;
    }

    /** Takes a row that waits for its open saga, and so makes no break. */
    void notice(OperationRef ref) {
        hasUnaskedCapture |= state.books().isUnaskedCapture(ref);
    }

    /** Reads some more of the open breaks. Returns whether that was all. */
    boolean readOn() {
        List<Break> page = state.breaks().list(readUpTo, true, BREAKS_A_TURN);
        for (Break found : page) {
            readUpTo = found.number();
            ownRows.set(readUpTo, isOwnRow(found));
        }
        return page.size() < BREAKS_A_TURN;
    }

    /** Only once {@link #readOn} has read all. */
    boolean exist() {
        return hasUnaskedCapture
                || ownRows.stream().mapToObj(state.breaks()::find).anyMatch(found -> found != null && isOwnRow(found));
    }

    /** A standby's breaks have a series of their own, and a row has an owner only if its reference is this cluster's. */
    private boolean isOwnRow(Break found) {
        Difference row = found.difference();
        return found.series() == state.breaks().series()
                && found.resolution() != Break.Resolution.MATCHED
                && row.cause() == Difference.Cause.MISSING_IN_LEDGER
                && !row.either().type().isLateFact()
                && !row.owner().isEmpty();
    }
}
