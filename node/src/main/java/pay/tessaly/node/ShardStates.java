package pay.tessaly.node;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.events.DeliveryPositions;
import pay.tessaly.backoffice.reconcile.ReconciliationPart;
import pay.tessaly.backoffice.search.StoredRuns;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.connector.TransactionLog;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.SplitState;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.OldRecords;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.OldEntries;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.part.SpentPermits;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;

/** The parts of each kind of shard. {@link ShardDuties} lists what their leader does for them. */
public final class ShardStates {
    private ShardStates() {}

    /** The empty state of a checkout or ledger shard. It needs no running node. */
    public static ShardState create(Placement placement, Shard shard, ShardHistory stored) {
        var history = new EnclosingHistory(stored);
        int ledgerShards = placement.shards(ShardKinds.LEDGER).size();
        if (shard.kind().equals(ShardKinds.LEDGER)) {
            return ofLedger(shard, stored, ledgerShards);
        }
        Split origin = placement.splits().thatMade(shard.id());
        return ofCheckouts(
                shard, history, ledgerShards, origin == null ? new Ownership() : new Ownership(origin.slice()));
    }

    private static ShardState ofCheckouts(
            Shard shard, EnclosingHistory history, int ledgerShards, Ownership ownership) {
        Effects effects = new Effects();
        var checkouts =
                ReconciledSagas.ofCheckouts(shard.id(), shard.index(), history, ledgerShards, ownership, effects);
        Orchestrator orchestrator = checkouts.sagas();
        List<Part> parts = List.of(
                orchestrator,
                new ReleaseEvents(history, orchestrator),
                new ReconciliationPart(checkouts.reconciliation()),
                new DeliveryPositions(),
                new AuditLog(history),
                new SpentPermits(history),
                new TransactionLog(history),
                new StoredRuns(history),
                new LaterSearches(history, ownership));
        return new ShardState(SplitState.addTo(parts, history, orchestrator), history, ownership, effects);
    }

    private static ShardState ofLedger(Shard shard, ShardHistory history, int ledgerShards) {
        Effects effects = new Effects();
        var ledger = ReconciledSagas.ofLedger(shard.id(), history, Balances.IN_MEMORY / ledgerShards, effects);
        List<Part> parts = List.of(
                ledger.sagas(),
                ledger.sagas().pending().untold(),
                new Approvals(history),
                new SpentPermits(history),
                new ReconciliationPart(ledger.reconciliation()),
                new DeliveryPositions(),
                new AuditLog(history));
        return new ShardState(parts, new EnclosingHistory(history), Ownership.WHOLE, effects);
    }

    /**
     * Null while an earlier release's bookings are being mended, which may read everything. A child does that once it has taken over, but
     * can't keep half its parent's history until then. So from V0_7 it evicts while it is filling, and its mending fetches.
     */
    public static ShardHistory.@Nullable Evictable evictable(ShardState state) {
        Reconciliation reconciliation = state.part(ReconciliationPart.class).state();
        boolean mayEvict = state.ownership().isFilling()
                ? state.level().atLeast(FeatureLevel.V0_7)
                : state.level().atLeast(FeatureLevel.V0_5) && !reconciliation.needsMending();
        if (!mayEvict) {
            return null;
        }
        return reconciliation.books() instanceof CheckoutBooks books
                ? new OldRecords(books.shard(), state.part(SplitState.class).pinnedFrom())
                : OldEntries.of(state.part(Ledger.class));
    }
}
