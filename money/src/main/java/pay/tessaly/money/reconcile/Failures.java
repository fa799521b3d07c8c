package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Declines.Row;
import pay.tessaly.money.saga.OperationRef;

/**
 * Books the operations that succeeded and were then declined, since V0_4. The decline is saved first. It becomes a failure
 * once the operation is known to have been made, by a saga's step or by its row, and so in whichever order these come.
 * If the step took the decline and never the success, the failure and the row cancel out, and nothing is posted.
 */
record Failures(Reconciliation state) implements Declines.Booker {
    @Override
    public void book(Decline decline, long nowMs) {
        declines().add(decline);
        state.books().heardDecline(decline.ref());
        Movement failure = Movement.failureOf(decline);
        boolean unposted = rowOf(decline) == Row.TAKEN_UNPOSTED;
        if ((unposted || state.isNew(failure, decline.ref()))
                && state.books().fit(failure, decline.ref()) == Books.Fit.NOW) {
            state.post(failure, decline.ref(), nowMs);
            if (unposted) {
                declines().save(decline, Row.TAKEN);
            }
        }
        closeBreak(decline, nowMs);
    }

    /** The operation's row may have come first, while no saga had the operation. */
    @Override
    public void closeBreak(Decline decline, long nowMs) {
        Difference lacking = awaitsRow(decline)
                ? state.breaks()
                        .lackingRecord(decline.operation(), decline.ref().owner())
                : null;
        if (lacking != null && isRowOf(decline, lacking.either())) {
            state.raise(lacking.recordOnly(), nowMs);
            takeRow(decline, lacking.seller(), nowMs);
        }
    }

    /** Returns whether a side that found no match belongs to a failure, and so is no break. */
    boolean explain(Difference found, long nowMs) {
        if (found.inLedger() == null && found.either().type().isFailure()) {
            return state.compareWithBookedFailure(found, nowMs);
        }
        Declines.Saved saved = savedOf(found);
        if (saved == null) {
            return false;
        }
        Decline decline = saved.decline();
        if (found.atGateway() == null) {
            // A restore has given a saga the operation, after its row was taken.
            book(decline, nowMs);
            return rowOf(decline) == Row.TAKEN;
        }
        Difference earlier = state.breaks().lackingRecord(decline.operation(), found.owner());
        // If the failure's row came first and is a break, so is this one, and their entries cancel out.
        if (!awaitsRow(decline) || (earlier != null && earlier.either().type().isFailure())) {
            return false;
        }
        state.countOnBothSides(found.either());
        takeRow(decline, found.seller(), nowMs);
        return true;
    }

    private Declines.@Nullable Saved savedOf(Difference found) {
        if (found.atGateway() != null && found.inLedger() != null) {
            return null;
        }
        Movement side = found.either();
        Declines.Saved saved = declines().find(found.owner(), side.id(), side.currency(), side.amount());
        return saved != null && isRowOf(saved.decline(), side) ? saved : null;
    }

    private static boolean isRowOf(Decline decline, Movement row) {
        return row.type().failure() == Movement.failureOf(decline).type()
                && row.currency().equals(decline.currency())
                && row.amount() == decline.amount();
    }

    private boolean awaitsRow(Decline decline) {
        return state.isNew(Movement.failureOf(decline), decline.ref());
    }

    private void takeRow(Decline decline, String rowsSeller, long nowMs) {
        OperationRef ref = decline.ref();
        String seller = rowsSeller.isEmpty() ? state.books().sellerOf(ref) : rowsSeller;
        state.record(Movement.failureOf(decline), ref, seller, state.books().stepOf(ref) != null, nowMs);
        declines().save(decline, Row.TAKEN_UNPOSTED);
    }

    private Row rowOf(Decline decline) {
        return requireNonNull(declines().find(decline)).row();
    }

    private Declines declines() {
        return state.books().declines();
    }
}
