package pay.tessaly.backoffice.reconcile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.saga.OperationRef;

/**
 * Carries failures between the two shards that may hear of one: that of its checkout or seller, which books it, and that of its
 * id, which gets its row if that lacks the reference.
 *
 * <p>A backup takes their images at different moments. So while it holds this shard, nothing is saved here that rests on the other's
 * state: no notice is taken, and nothing counts as delivered. A ledger shard needs no hold, as its image comes before any of theirs.
 */
final class FailureCourier implements OtherShards {
    private static final long PAUSE_MS = 1000;

    private final Reactor reactor;
    private final Gate gate;
    private final int shard;
    private final Reconciliation state;
    private final int gateways;
    private final BackupHold backup;
    private final Consumer<ReconcileCommand> propose;

    /** The commands that are on their way, and whether each has been taken. */
    private final Map<ReconcileCommand, Boolean> sent = new HashMap<>();

    private List<ReconcileCommand.FailedElsewhere> untold = List.of();
    private int factsRead = -1;
    private boolean mayAnnounce;
    private long dueMs = Long.MIN_VALUE;

    FailureCourier(
            Reactor reactor,
            Gate gate,
            int shard,
            Reconciliation state,
            int gateways,
            BackupHold backup,
            Consumer<ReconcileCommand> propose) {
        this.reactor = reactor;
        this.gate = gate;
        this.shard = shard;
        this.state = state;
        this.gateways = gateways;
        this.backup = backup;
        this.propose = propose;
    }

    /** Tells the shards of their ids of the failures that are booked here. A new leader may repeat the last ones. */
    void tick() {
        if (!state.books().level().atLeast(FeatureLevel.V0_4) || reactor.loop().nowMs() < dueMs) {
            return;
        }
        if (untold.isEmpty()) {
            if (!mayAnnounce && areLostSagasGivenUp()) {
                // What was told before that wasn't saved.
                mayAnnounce = true;
                factsRead = -1;
            }
            int from = factsRead < 0 ? state.factsTold() : factsRead;
            List<LateFact> facts = state.lateFacts(from, ReconcileCommand.Told.FACTS_AT_ONCE);
            factsRead = from + facts.size();
            untold = facts.stream()
                    .map(LateFact::booked)
                    .filter(fact -> fact.movement().type().isFailure())
                    .map(this::noticeOf)
                    .toList();
        }
        if (!untold.isEmpty() || (mayAnnounce && state.hasInheritedFailures())) {
            untold = untold.stream()
                    .filter(notice -> !deliver(
                            notice, ShardKinds.CHECKOUT, notice.failure().id()))
                    .toList();
            if (untold.isEmpty()
                    && mayAnnounce
                    && Evicted.interrupts(() -> propose.accept(new ReconcileCommand.Told(factsRead)))) {
                factsRead = -1;
                dueMs = reactor.loop().nowMs() + PAUSE_MS;
            }
        }
    }

    /** A failure's event must follow that of its saga, for as long as a client may send that again. */
    private boolean areLostSagasGivenUp() {
        Placement placement = reactor.view().placement();
        return state.books().level().atLeast(FeatureLevel.V0_6)
                ? PayoutGate.isFinishAsked(placement)
                : RecoveryStage.of(placement).hasResumed();
    }

    /** The answer to another shard's notice that can't be taken now, or null. */
    @Nullable
    Answer refusalOfNotice() {
        return backup.isHolding() ? Answer.unavailable("a backup is taking the shards' images") : null;
    }

    private ReconcileCommand.FailedElsewhere noticeOf(Booked failure) {
        return new ReconcileCommand.FailedElsewhere(MatchKeys.placed(failure.movement(), failure.place(gateways)));
    }

    @Override
    public boolean isInRange(OperationRef ref) {
        Placement placement = reactor.view().placement();
        int owner = placement.owner(ShardKinds.of(ref), ref.owner()).id();
        return placement.splits().rootOf(owner) == placement.splits().rootOf(shard);
    }

    @Override
    public boolean forward(ReconcileCommand failure, OperationRef parent) {
        return deliver(failure, ShardKinds.of(parent), parent.owner());
    }

    private boolean deliver(ReconcileCommand command, String kind, String id) {
        if (sent.putIfAbsent(command, false) == null) {
            gate.whenArchived(() ->
                    send(command, reactor.view().placement().owner(kind, id).id()));
        }
        return !backup.isHolding() && sent.remove(command, true);
    }

    private void send(ReconcileCommand command, int target) {
        reactor.router().write(target, PartTag.RECONCILIATION.address(command), answer -> {
            if (answer instanceof Answer.Ok) {
                sent.put(command, true);
            } else {
                sent.remove(command);
                dueMs = reactor.loop().nowMs() + PAUSE_MS;
            }
        });
    }
}
