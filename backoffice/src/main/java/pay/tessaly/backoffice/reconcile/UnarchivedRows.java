package pay.tessaly.backoffice.reconcile;

import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Step;

/** In a standby, the rows of this cluster's own payments that its archive can't explain. */
final class UnarchivedRows {
    private static final int BREAKS_LOOKED_AT = 1000;

    private final Reconciliation state;
    private boolean hasUnaskedCapture;

    UnarchivedRows(Reconciliation state) {
        this.state = state;
    }

    /** Takes a row that waits for its open saga, and so makes no break. */
    void notice(OperationRef ref) {
        Step capture = ref.kind() == OperationRef.Kind.CAPTURE ? state.books().stepOf(ref) : null;
        hasUnaskedCapture |= capture != null
                && capture.isUnused()
                && state.books().shard().find(ref.owner()) instanceof Checkout checkout
                && !checkout.mayCaptureEarly(state.books().level());
    }

    /** A standby's breaks have a series of their own, and a row has an owner only if its reference is this cluster's. */
    boolean exist() {
        Breaks breaks = state.breaks();
        return hasUnaskedCapture
                || breaks.listBefore(Integer.MAX_VALUE, true, BREAKS_LOOKED_AT).stream()
                        .filter(found -> found.series() == breaks.series())
                        .map(Break::difference)
                        .anyMatch(row -> row.cause() == Difference.Cause.MISSING_IN_LEDGER
                                && !row.either().type().isLateFact()
                                && !row.owner().isEmpty());
    }
}
