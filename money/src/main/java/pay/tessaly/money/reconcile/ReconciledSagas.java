package pay.tessaly.money.reconcile;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.OldPayouts;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;

/**
 * A shard's sagas and its reconciliation, which are made together because each calls the other within one command. A late
 * fact changes a saga, and a saga's decline closes a break.
 */
public final class ReconciledSagas<S> {
    private final S sagas;
    private final Reconciliation reconciliation;

    private ReconciledSagas(
            int shard,
            ShardHistory history,
            Function<Supplier<Reconciliation>, S> makeSagas,
            Function<S, Books> books) {
        sagas = makeSagas.apply(this::reconciliation);
        reconciliation = new Reconciliation(shard, history, books.apply(sagas));
    }

    /** For a cluster's only checkout shard, beside one ledger shard, with no leader. */
    public static ReconciledSagas<Orchestrator> ofCheckouts(ShardHistory history) {
        return ofCheckouts(1, 0, history, 1, new Ownership(), Effects.NONE);
    }

    /** @param index the shard's among those of its kind */
    public static ReconciledSagas<Orchestrator> ofCheckouts(
            int shard, int index, ShardHistory history, int ledgerShards, Ownership ownership, Effects effects) {
        return new ReconciledSagas<>(
                shard,
                history,
                reconciliation -> new Orchestrator(history, ledgerShards, ownership, index, reconciliation),
                sagas -> new CheckoutBooks(sagas, effects));
    }

    public static ReconciledSagas<Ledger> ofLedger(int shard, ShardHistory history, int accountsInMemory) {
        return ofLedger(shard, history, accountsInMemory, Effects.NONE);
    }

    public static ReconciledSagas<Ledger> ofLedger(
            int shard, ShardHistory history, int accountsInMemory, Effects effects) {
        return new ReconciledSagas<>(
                shard,
                history,
                reconciliation -> new Ledger(history, accountsInMemory, reconciliation, ReconciledSagas::oldReturnIn),
                sagas -> new PayoutBooks(sagas, effects));
    }

    private static OldPayouts.@Nullable Return oldReturnIn(Decoder lateFact) {
        LateFact fact = LateFact.read(lateFact);
        Movement moved = fact.booked().movement();
        return moved.type() == Movement.Type.PAYOUT_RETURN && fact.transfer().isEmpty()
                ? new OldPayouts.Return(moved.id(), fact.booked().seller(), moved.parent())
                : null;
    }

    public S sagas() {
        return sagas;
    }

    public Reconciliation reconciliation() {
        return reconciliation;
    }
}
