package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.OperationRef;

/** Says how a row that will never be matched differs from the books. */
final class UnmatchedRow {
    private UnmatchedRow() {}

    /**
     * @param hasFailed its failure is booked, so the shard knows the operation even if its saga no longer has it
     * @param takeRecord takes that operation's record if it still waits for a row
     */
    static Difference differenceOf(
            Settlements.Row row,
            @Nullable OperationRef ref,
            boolean hasFailed,
            List<Booked> own,
            Predicate<Movement> takeRecord) {
        Movement movement = row.movement();
        String checkout = ref == null || ref.kind() == OperationRef.Kind.PAYOUT ? "" : ref.owner();
        String seller = switch (ref == null ? OperationRef.Kind.VOID : ref.kind()) {
            case CAPTURE, REVERSAL -> requireNonNull(ref).part();
            case PAYOUT -> requireNonNull(ref).owner();
            case REFUND -> own.isEmpty() ? "" : own.getFirst().seller();
            case AUTHORIZATION, VOID -> "";
        };
        Difference.Cause cause =
                movement.type().isUnknown() ? Difference.Cause.UNKNOWN_ROW : Difference.Cause.MISSING_IN_LEDGER;
        if (hasFailed) {
            cause = Difference.Cause.DUPLICATE;
        }
        Movement other = null;
        for (Booked booked : own) {
            Movement candidate = booked.movement();
            if (candidate.id().equals(movement.id()) && takeRecord.test(candidate)) {
                cause = Difference.Cause.between(movement, candidate);
                other = candidate;
                break;
            }
            if (candidate.type() == movement.type() && booked.seller().equals(seller)) {
                cause = Difference.Cause.DUPLICATE;
            }
        }
        return new Difference(cause, movement, other, row.reference(), checkout, seller, row.gateway());
    }
}
