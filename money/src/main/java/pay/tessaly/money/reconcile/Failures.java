package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Declines.Row;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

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
                        .lackingRecord(
                                Movement.failureOf(decline).failedOperation(),
                                decline.name(),
                                state.books().gatewayOf(decline.ref()))
                : null;
        if (lacking != null && isRowOf(decline, lacking.either()) && !lacksFailuresRow(lacking, decline)) {
            state.raise(lacking.recordOnly(), nowMs);
            takeRow(decline, lacking, nowMs);
        }
    }

    /**
     * A failure's row without one of the cluster's references is of an outside operation only if that one's row is a break here.
     * Otherwise another shard may book it from its callback, so it becomes an unknown row, which moves nothing by itself.
     */
    Difference unknownIfStray(Difference found) {
        Movement row = found.either();
        if (!row.type().isFailure()
                || !found.owner().isEmpty()
                || state.breaks()
                                .lackingRecord(
                                        row.failedOperation(), state.books().nameOf(found), found.gateway())
                        != null) {
            return found;
        }
        return new Difference(
                Difference.Cause.UNKNOWN_ROW, asUnknown(row), null, found.reference(), "", "", found.gateway());
    }

    /** The row as one that moves nothing. */
    static Movement asUnknown(Movement row) {
        if (!row.type().isFailure()) {
            return row.as(Movement.Type.UNKNOWN);
        }
        String detail = "a " + row.type().name().toLowerCase(Locale.ROOT)
                + " without its operation's reference; if that is a late fact already, the direction is none";
        return new Movement(row.id(), Movement.Type.UNKNOWN, row.currency(), row.amount(), row.parent(), detail);
    }

    /** Returns whether a side that found no match belongs to a failure, and so is no break. */
    boolean explain(Difference found, long nowMs) {
        if (found.inLedger() == null && found.either().type().isFailure()) {
            return !isSecondRow(found) && state.compareWithBookedFailure(found, nowMs);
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
        if (!awaitsRow(decline) || lacksFailuresRow(found, decline)) {
            return false;
        }
        state.countOnBothSides(found.either());
        takeRow(decline, found, nowMs);
        return true;
    }

    /** For a failure's row. The booking of that failure doesn't explain it. */
    boolean isSecondRow(Difference row) {
        return row.cause() == Difference.Cause.DUPLICATE && state.failureRows().areKept();
    }

    Declines.@Nullable Saved savedOf(Difference found) {
        if (found.atGateway() != null && found.inLedger() != null) {
            return null;
        }
        Movement side = found.either();
        Declines.Saved saved = declines().find(state.books().nameOf(found), side.currency(), side.amount());
        return saved != null && isRowOf(saved.decline(), side) ? saved : null;
    }

    static boolean isRowOf(Decline decline, Movement row) {
        return row.type().failure() == Movement.failureOf(decline).type()
                && row.currency().equals(decline.currency())
                && row.amount() == decline.amount();
    }

    /** Where the feed has failures' rows, the gateway's word alone cancels no row. */
    private boolean lacksFailuresRow(Difference row, Decline decline) {
        return row.cause() == Difference.Cause.DECLINED_BUT_SETTLED
                && state.failureRows().isLackingFor(row.either(), decline.ref());
    }

    private boolean awaitsRow(Decline decline) {
        return state.isNew(Movement.failureOf(decline), decline.ref());
    }

    /** No saga has the operation, so only its row tells at which gateway it failed. Below V0_5 a row names none. */
    private void takeRow(Decline decline, Difference row, long nowMs) {
        OperationRef ref = decline.ref();
        String seller = row.seller().isEmpty() ? state.books().sellerOf(ref) : row.seller();
        boolean isSilent = state.books().stepOf(ref) != null || mayAwaitSagas();
        state.record(Movement.failureOf(decline), ref, seller, row.gateway(), isSilent, LateFact.Shares.NONE, nowMs);
        declines().save(decline, Row.TAKEN_UNPOSTED);
    }

    /** A lost checkout or refund may yet be sent again, and its events must come before its failure's. */
    boolean mayAwaitSagas() {
        return state.books() instanceof CheckoutBooks books
                && books.shard().restoration().count() > 0;
    }

    /** A restored saga gets its failure at once, and has its own event only when the ledger has answered. From V0_6 the failure's is held for that anyway. */
    boolean awaitsEndOfSaga(OperationRef ref) {
        return mayAwaitSagas()
                && !state.books().level().atLeast(FeatureLevel.V0_6)
                && state.books()
                        .isOpen(
                                ref.kind() == OperationRef.Kind.REFUND
                                        ? Saga.key(ref.owner(), ref.part())
                                        : ref.owner());
    }

    /** Whether a checkout shard's failure has an event of its own: it has, unless its saga took only the decline. */
    boolean deservesEvent(LateFact fact) {
        Movement failure = fact.booked().movement();
        Declines.Saved saved = declines().find(fact.name(), failure.currency(), failure.amount());
        return saved == null
                || saved.row() != Row.TAKEN_UNPOSTED
                || state.books().stepOf(saved.decline().ref()) == null;
    }

    /** A refund's is known only once the refund is. */
    String sellerOf(LateFact fact) {
        Booked booked = fact.booked();
        return booked.seller().isEmpty() && !fact.transfer().isEmpty()
                ? state.books()
                        .sellerOf(new OperationRef(OperationRef.Kind.REFUND, booked.checkout(), fact.transfer(), 1))
                : booked.seller();
    }

    private Row rowOf(Decline decline) {
        return requireNonNull(declines().find(decline)).row();
    }

    private Declines declines() {
        return state.books().declines();
    }
}
