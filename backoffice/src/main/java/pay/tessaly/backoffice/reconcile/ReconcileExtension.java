package pay.tessaly.backoffice.reconcile;

import java.util.List;
import java.util.concurrent.Executor;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.extension.CopiedPositions;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.Reply;

/**
 * Reconciliation on one replica of a shard.
 *
 * @param feeds one for each gateway
 * @param shardFeed gets what is read of them while the replica leads
 * @param sorter parses their pages, off the reactor
 */
public record ReconcileExtension(
        Reactor reactor,
        Shard shard,
        ShardHistory history,
        Reconciliation state,
        List<Settlements> feeds,
        ShardFeed shardFeed,
        Executor sorter,
        Meters meters)
        implements StateMachineExtension {
    public static Encodable addressed(ReconcileCommand command) {
        return StateMachineExtension.addressed(RECONCILIATION, command);
    }

    @Override
    public void check(Decoder command) {
        ReconcileCommand.read(command);
    }

    @Override
    public Reply apply(Decoder command, long nowMs) {
        return state.apply(ReconcileCommand.read(command), nowMs);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        state.upgrade(level);
    }

    @Override
    public void write(Encoder out) {
        state.write(out);
    }

    @Override
    public void load(Decoder image) {
        state.load(image);
    }

    /** The child gets all of the progress, and each side then drops the rows and records that aren't its own. */
    @Override
    public void handOver(HashSlice given, Encoder out) {
        state.announceGiven(given);
        state.breaks().handOver(given, out);
        out.bytes(state.progress().rest());
    }

    @Override
    public void takeOver(Decoder in, CopiedPositions positions) {
        state.breaks().takeOver(in);
        state.takeOver(Matching.translate(in.nested(), positions));
    }

    @Override
    public Duty lead(Leader leader, BackupHold backup) {
        return new Reconciler(this, leader, backup);
    }
}
