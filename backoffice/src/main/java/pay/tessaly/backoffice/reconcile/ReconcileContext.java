package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.concurrent.Executor;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.reconcile.Reconciliation;

/**
 * What a shard's reconciliation works with while its replica leads.
 *
 * @param feeds one for each gateway
 * @param shardFeed gets what is read of them while the replica leads
 * @param sorter parses their pages, off the reactor
 */
public record ReconcileContext(
        Reactor reactor,
        Shard shard,
        EnclosingHistory history,
        Reconciliation state,
        Gateways gateways,
        List<Settlements> feeds,
        ShardFeed shardFeed,
        Executor sorter,
        Meters meters) {
    public Duty lead(Leader leader, BackupHold backup) {
        return new Reconciler(this, leader, backup);
    }
}
