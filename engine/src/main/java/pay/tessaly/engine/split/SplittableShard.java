package pay.tessaly.engine.split;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.OldWork;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.extension.ExtendedStateMachine;
import pay.tessaly.money.checkout.Handover;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Stored;

/**
 * A checkout shard's state machine, with its part in splits. A child is an ordinary Raft group that starts empty:
 *
 * <ol>
 *   <li>It copies its half of the parent's history through its own log, while the parent goes on serving.
 *   <li>One entry in the parent's log gives the ids up, and appends what was in memory for them to the history.
 *   <li>The child copies on to the end of that, and owns the ids from the entry that completes it.
 * </ol>
 *
 * The child can only copy what the parent has committed, so the ids never have two owners. Neither log waits for a
 * decision of the other's, and nothing is ever taken back: whoever leads the child goes on from its own state.
 */
public final class SplittableShard implements StateMachine {
    private static final long NO_POSITION = 0;

    final Reactor reactor;
    final Shard shard;
    final ShardHistory history;
    final Orchestrator orchestrator;
    final ExtendedStateMachine inner;
    private final Ownership ownership;
    private final Handover handover;
    private final Function<Leader, OldWork> oldWork;
    private @Nullable SplitRole role;

    /** In the parent's history. */
    private long copiedUpTo;

    private long lastPositionPage = PositionMap.NO_PAGE;
    private long firstHandoverPart = NO_POSITION;
    private long parkedHoldsTaken;
    private int lastChildHeardFrom;

    public SplittableShard(
            Reactor reactor,
            Shard shard,
            ShardHistory history,
            Orchestrator orchestrator,
            ExtendedStateMachine inner,
            Function<Leader, OldWork> oldWork) {
        this.oldWork = oldWork;
        this.reactor = reactor;
        this.shard = shard;
        this.history = history;
        this.orchestrator = orchestrator;
        this.inner = inner;
        ownership = orchestrator.ownership();
        handover = new Handover(orchestrator);
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        if (!SplitCommand.starts(command)) {
            inner.apply(command, timeMs, result);
            return;
        }
        switch (SplitCommand.read(command)) {
            case SplitCommand.Copy(HistoryPiece piece) -> copy(piece);
            case SplitCommand.Give(int child, HashSlice _) -> give(child);
            case SplitCommand.Taken(int child, long parkedHolds) -> {
                if (child > lastChildHeardFrom) {
                    lastChildHeardFrom = child;
                    orchestrator.parkedHolds().countHandedOver(parkedHolds);
                }
            }
        }
    }

    private void give(int child) {
        HashSlice given = ownership.halve(child);
        Encoder out = new Encoder();
        handover.give(given, shard.index(), out);
        inner.extensions().forEach(extension -> extension.handOver(given, out));
        if (orchestrator.level().atLeast(FeatureLevel.V0_4)) {
            orchestrator.spoiledKeys().write(given::contains, out);
        }
        HandoverPart.appendAll(history, child, out.toBytes());
        restartRole(false);
    }

    private void copy(HistoryPiece piece) {
        if (!ownership.isFilling() || piece.from() != copiedUpTo) {
            return;
        }
        List<PositionMap.Pair> positions = new ArrayList<>();
        for (HistoryPiece.Copied record : piece.records()) {
            positions.add(new PositionMap.Pair(record.position(), history.end()));
            if (record.kind() == Stored.HANDOVER && firstHandoverPart == NO_POSITION) {
                firstHandoverPart = history.end();
            }
            Decoder value = new Decoder(record.value());
            if (!handover.inherit(record.kind(), record.key(), value)) {
                history.append(record.kind(), record.key(), value::copyRest);
            }
        }
        lastPositionPage = PositionMap.append(history, lastPositionPage, positions);
        copiedUpTo = piece.next();
        switch (piece.reach()) {
            case PART_WAY -> {}
            case END_OF_HISTORY -> ownership.catchUp();
            case END_OF_HANDOVER -> takeOver();
        }
    }

    private void takeOver() {
        Decoder in = HandoverPart.readAll(history, firstHandoverPart);
        ownership.takeOver(history.end(), copiedUpTo);
        parkedHoldsTaken = handover.take(in, new PositionMap(history, lastPositionPage)::firstFrom);
        inner.extensions().forEach(extension -> extension.takeOver(in, new PositionMap(history, lastPositionPage)));
        if (in.remaining() > 0) {
            orchestrator.spoiledKeys().load(in);
        }
        restartRole(true);
    }

    private void restartRole(boolean tookOver) {
        if (role != null) {
            role.restart(tookOver);
        }
    }

    public Ownership ownership() {
        return ownership;
    }

    long copiedUpTo() {
        return copiedUpTo;
    }

    long parkedHoldsTaken() {
        return parkedHoldsTaken;
    }

    private boolean isUpgraded() {
        return orchestrator.level().atLeast(FeatureLevel.V0_3);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        inner.upgrade(level);
    }

    @Override
    public void write(Encoder out) {
        if (isUpgraded()) {
            out.flag(!ownership.isWhole());
        }
        if (isUpgraded() && !ownership.isWhole()) {
            ownership.write(out);
            orchestrator.outbox().writeSharing(out);
            out.number(copiedUpTo)
                    .number(lastPositionPage)
                    .number(firstHandoverPart)
                    .number(parkedHoldsTaken)
                    .number(lastChildHeardFrom);
        }
        inner.write(out);
    }

    @Override
    public void load(Decoder image) {
        if (isUpgraded() && image.flag()) {
            ownership.load(image);
            orchestrator.outbox().loadSharing(image);
            copiedUpTo = image.number();
            lastPositionPage = image.number();
            firstHandoverPart = image.number();
            parkedHoldsTaken = image.number();
            lastChildHeardFrom = image.count();
        }
        inner.load(image);
    }

    @Override
    public LeaderRole lead(Leader leader) {
        role = new SplitRole(this, leader);
        return role;
    }

    @Override
    public OldWork finishOldWork(Leader leader) {
        return oldWork.apply(leader);
    }
}
