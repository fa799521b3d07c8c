package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.archive.tier.Evictor;
import pay.tessaly.cluster.archive.upload.ArchiveGate;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Custody;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/** One node's copy of one shard: its stored data, the state machine built from that, and its assignment in the group, if any. */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long IMPORT_PAUSE_MS = 200;
    private static final long SCRUB_EVERY_MS = 2000;

    private final Reactor reactor;
    private final Replicas.Shared shared;
    private final Replays replays;
    private final int id;
    private final Consumer<CorruptException> onCorrupt;
    /** Of the state machine and the history, which a follower lends to a background thread. */
    private final Custody custody;

    private final ShardStore store;
    private final Export export;
    private final HistoryRepair repair;
    private final Disposal disposal;
    private final CopyBackoff backoff;
    private final Heir heir;
    private final Evictor evictor;
    private final Refill refill;
    private final Agreement agreement;

    /** Null while it is being loaded. */
    private @Nullable LazyApplier stateMachine;

    private @Nullable Voter voter;
    private @Nullable Import running;
    private long copiedUpTo;
    private long tickedAtEntry;
    private long nextImportMs;
    private long nextScrubMs;
    private @Nullable Semaphore permit;
    private boolean isStoreTickDue;
    private boolean isReplaying;
    private boolean copied;
    private boolean closed;

    Replica(Reactor reactor, Replicas.Shared shared, Replays replays, int id, Consumer<CorruptException> onCorrupt) {
        this.reactor = reactor;
        this.shared = shared;
        this.replays = replays;
        this.id = id;
        this.onCorrupt = onCorrupt;
        custody = new Custody(reactor.loop(), reactor.background());
        Peers peers = new Peers(reactor, shared.node(), id, peer -> agreement().differsFrom(peer));
        store = shared.storage().open(id, reactor.loop(), custody, peers, onCorrupt);
        refill = new Refill(reactor.loop(), peers, store, shared.moves());
        export = new Export(reactor, id, store, this::applyUpTo, () -> voter != null && voter.isSound());
        repair = new HistoryRepair(reactor, peers, store);
        disposal = new Disposal(reactor, shared.node(), store.log());
        backoff = new CopyBackoff(reactor, id);
        evictor = new Evictor(reactor, id, store, shared.storage().budget());
        agreement = new Agreement(reactor, shared, id, store, onCorrupt);
        nextImportMs = reactor.loop().nowMs();
        nextScrubMs = nextImportMs;
        heir = new Heir(reactor, store, this::onLastHostAnswered);
    }

    /** @param damage what stopped the last replica of this shard here, if anything */
    void load(@Nullable CorruptException damage) {
        agreement.readMarks();
        store.load(damage, this::onLoaded);
    }

    private void onLoaded(Pieces image) {
        var site = new LazyApplier.Site(
                store.history(),
                history -> shared.stateMachines().create(reactor.forLeaders(), shard(), history),
                custody,
                () -> running == null);
        // The directory's followers apply each entry at once, since their nodes learn of a new placement from them.
        Replay started = new Replay(
                reactor.loop(),
                store.log(),
                () -> new LazyApplier(
                        site, image, id != Shard.DIRECTORY_ID, store.log().segmentBytes()));
        isReplaying = true;
        replays.start(shard(), () -> {
            if (!closed) {
                guarded(() -> onSliceReplayed(started.step()));
            }
            return isReplaying && !closed;
        });
        if (isReplaying && !closed) {
            guarded(this::place);
        }
    }

    private void onSliceReplayed(@Nullable LazyApplier finished) {
        if (finished != null) {
            isReplaying = false;
            stateMachine = finished;
            agreement.start();
            place();
        }
    }

    /**
     * Applies the log as far as a peer has, without a leader. That peer needs the resulting records to repair its
     * history, and the group may be unable to elect a leader until it has them.
     */
    private void applyUpTo(LogPosition applied) {
        ShardLog log = store.log();
        // Each earlier entry of its term has committed with it.
        LogPosition committed = log.unapplied().stream()
                .map(LogItem::position)
                .filter(entry -> entry.term() == applied.term() && entry.index() <= applied.index())
                .reduce(LogPosition.EMPTY, LogPosition::max);
        StateMachine loaded = requireNonNull(stateMachine).current();
        if (log.applied().index() >= committed.index() || (voter != null && voter.isLeader())) {
            return;
        }
        if (voter != null) {
            voter.pause();
        }
        while (log.applied().index() < committed.index()) {
            Batch.apply(log.applyNext().batch(), loaded, null);
        }
        place();
    }

    /** Takes or gives up the assignment, as the placement says. */
    void place() {
        Shard shard = shard();
        int replicaId = shard.replicaIdOf(shared.node());
        if (voter != null && !voter.holds(shard, replicaId)) {
            export.leave(voter.retire());
            voter = null;
            heir.stop();
        }
        // The restart rule needs only the log, so it runs beside a repair or the replay. A move's new host waits for
        // the replay,
        // since it may first have to copy the old host's state.
        boolean mayAskEarly = (isReplaying || store.isMending()) && shard.switchedMove() == null;
        if ((stateMachine != null || mayAskEarly) && replicaId != Shard.NO_REPLICA_ID) {
            if (voter == null) {
                takeAssignment(shard, replicaId);
            }
            if (voter != null) {
                if (running == null) {
                    heir.endow(voter);
                }
                voter.resume(stateMachine);
            }
        }
        if (!shard.involves(shared.node())) {
            endTakingOver();
        }
        copied = copied && shard.isMovingTo(shared.node());
        publish();
    }

    private void takeAssignment(Shard shard, int replicaId) {
        if (heir.redeemTicket(shard)) {
            endImport();
        } else if (!heir.isAsking() && (!heir.hasAnswer() || running == null)) {
            voter = new Voter(reactor, shared, this, store.log(), shard, replicaId);
        }
    }

    /** The shard is short of a replica until this last copy ends, so it doesn't wait its turn. */
    private void onLastHostAnswered(String lastHost, @Nullable LogPosition applied) {
        if (applied != null
                && applied.index() > store.log().applied().index()
                && running == null
                && stateMachine != null) {
            startImport(lastHost);
        } else {
            guarded(this::place);
        }
    }

    void tick() {
        if (voter != null && voter.hasLostClaim()) {
            shared.rivalry().onClaimLost(reactor, id, !shared.isListedElsewhere(reactor));
            voter.retire();
            voter = null;
        }
        if (voter != null) {
            voter.tick();
        }
        if (closed) {
            return;
        }
        if (running != null && lacksRoomForMove()) {
            endImport();
        }
        if (stateMachine != null) {
            stateMachine.tick(voter != null && voter.isLeader());
            if (!isStoreTickDue) {
                isStoreTickDue = true;
                custody.whenBack(() -> guarded(this::tickStore));
            }
        }
        if (closed) {
            return;
        }
        if (stateMachine != null) {
            int replicaId = shard().replicaIdOf(shared.node());
            if (replicaId != Shard.NO_REPLICA_ID && (voter == null || heir.hasAnswer())) {
                place();
            } else if (voter != null && voter.needsInheritance()) {
                heir.askAgain(shard(), replicaId, voter.isHalted());
            } else if (voter == null && !copied && shard().isMovingTo(shared.node())) {
                // Not from the replica that is moving, whose node may be dead.
                int moving = requireNonNull(shard().move()).replicaId();
                int replicas = shard().replicas();
                copyFrom((moving + 1 + reactor.loop().random().nextInt(replicas - 1)) % replicas);
            }
        } else {
            store.tickUnloaded();
            if (voter == null && store.isMending()) {
                place();
            }
        }
        repair.tick();
        export.tick();
        publish();
    }

    private void tickStore() {
        isStoreTickDue = false;
        LazyApplier applier = stateMachine;
        if (applier == null) {
            return;
        }
        applier.requireSound();
        if (store.log().applied().index() >= tickedAtEntry + StateMachine.ENTRIES_A_TICK) {
            tickedAtEntry = store.log().applied().index();
            applier.lagging().tick();
        }
        if (voter != null && voter.asLeader(_ -> true)) {
            store.outlines().noteApplied(store.log().lineage());
        }
        store.tick(applier);
        evictor.tick(applier::current);
        if (mayRefill()) {
            refill.tick();
        }
        long nowMs = reactor.loop().nowMs();
        // A check stops at the first damage, and more is likely to follow.
        if (nowMs >= nextScrubMs || repair.hasRepairedSince(nowMs - SCRUB_EVERY_MS)) {
            nextScrubMs = nowMs + SCRUB_EVERY_MS;
            store.scrub();
        }
        if (voter != null) {
            agreement.tick(applier);
        }
        applier.lendIfDue();
    }

    /**
     * It waits while this node is busy with copies of whole states, since a replica can't vote until its copy has
     * ended.
     */
    private boolean mayRefill() {
        return store.cold().lacksAny()
                && running == null
                && shard().involves(shared.node())
                && store.history().end() >= store.cold().outlinedEnd()
                && shared.imports().availablePermits() > 0
                && !shared.storage().isNearlyFull();
    }

    /** Whether it lacks segments that two stores aren't known to have, or knows of damage to its history. Only while it is loaded. */
    boolean isShort() {
        boolean mayTell = reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7);
        return store.cold().lacksAny()
                || (mayTell && !store.scrubber().damaged().isEmpty());
    }

    Agreement agreement() {
        return agreement;
    }

    long applyLagTicks() {
        return stateMachine == null ? 0 : stateMachine.lagTicks();
    }

    void onConnectionClosed(String address) {
        if (voter != null) {
            voter.onConnectionClosed(address);
        }
    }

    void onPeer(Decoder message) {
        if (voter != null) {
            voter.receive(message);
        }
    }

    void onCall(Message call, Consumer<Answer> reply) {
        if (call.type() == Message.Type.FETCH && agreement.withholds(call.body())) {
            reply.accept(Answer.unavailable("this replica differs from a peer"));
        } else if (call.type() == Message.Type.FETCH) {
            export.serve(call.body(), stateMachine == null ? null : stateMachine.current(), reply);
        } else if (voter == null) {
            reply.accept(notHere(call, Shard.NO_REPLICA_ID));
        } else {
            voter.onCall(call, reply);
        }
    }

    static Answer notHere(Message call, int leaderReplicaId) {
        return call.type() == Message.Type.FETCH
                ? Answer.unavailable("no such replica here")
                : new Answer.NotLeader(leaderReplicaId);
    }

    void copyFrom(int replicaId) {
        String address = reactor.view().placement().address(id, replicaId);
        // If the source has died, the new leader may commit nothing until this replica has caught up.
        if (voter != null && permit != null && running != null && running.isStuckOnOtherThan(address)) {
            endImport();
            nextImportMs = reactor.loop().nowMs();
        }
        Semaphore permits = isMovingIn() ? shared.moves() : shared.imports();
        if (running == null
                && !lacksRoomForMove()
                && (voter == null || agreement.mayCopyFrom(replicaId))
                && (voter != null || !heir.isAsking())
                && stateMachine != null
                && reactor.loop().nowMs() >= nextImportMs
                && !shared.storage().isBacklogged()
                && backoff.allowsCopyFrom(address)
                && permits.tryAcquire()) {
            permit = permits;
            startImport(address);
        }
    }

    private boolean isMovingIn() {
        return shard().replicaIdOf(shared.node()) == Shard.NO_REPLICA_ID;
    }

    /** The rest of the disk is for the logs of the replicas that are here already. */
    private boolean lacksRoomForMove() {
        return isMovingIn() && shared.storage().isNearlyFull();
    }

    private void startImport(String address) {
        custody.reclaim();
        running =
                new Import(reactor, id, address, store, copiedUpTo, isMovingIn(), agreement::onFork, this::onImported);
        running.start();
    }

    private void onImported(@Nullable Snapshot snapshot) {
        endImport();
        copied = snapshot != null;
        if (copied) {
            backoff.onCopied();
        }
        if (copied && shard().replicaIdOf(shared.node()) == Shard.NO_REPLICA_ID) {
            heir.drawTicket();
        }
        // A log that has the snapshot's entry may have later commits too, so it must not be thrown away.
        if (snapshot == null || store.log().has(snapshot.applied()) || (voter != null && voter.isLeader())) {
            store.copies().dropRuns();
            return;
        }
        // The state is brought up to date before it is dropped. A checkpoint may be waiting for its image, and would
        // otherwise hold up the evictor for good.
        guarded(requireNonNull(stateMachine)::current);
        if (closed) {
            return;
        }
        LOG.info(
                "shard {} goes from entry {} to {} by a copy",
                id,
                store.log().applied().index(),
                snapshot.applied().index());
        stateMachine = null;
        if (voter != null) {
            voter.pause();
        }
        store.restartFrom(snapshot, this::onLoaded);
    }

    private void endImport() {
        if (running != null) {
            running.stop();
            copiedUpTo = running.copiedUpTo();
            running = null;
            nextImportMs = reactor.loop().nowMs() + IMPORT_PAUSE_MS;
            if (permit != null) {
                permit.release();
            }
            permit = null;
        }
    }

    /** Runs something that may read the history, or call the state machine. */
    void guarded(Runnable task) {
        try {
            task.run();
        } catch (CorruptException damage) {
            if (!closed) {
                onCorrupt.accept(damage);
            }
        }
    }

    void stepDown() {
        if (voter != null) {
            voter.stepDown();
        }
    }

    /** For a term as leader that starts now. The machine has applied the whole log. */
    ArchiveGate newGate(LazyApplier machine, Executor guard) {
        store.outlines().noteApplied(store.log().lineage());
        return new ArchiveGate(shared.archiver(), reactor, id, store, machine, guard);
    }

    boolean isReplacedElsewhere() {
        return disposal.isConfirmed(shard());
    }

    private void endTakingOver() {
        heir.stop();
        endImport();
    }

    /** Stops for good, and keeps its data. */
    void close() {
        custody.reclaim();
        endTakingOver();
        refill.stop();
        agreement.close();
        if (voter != null) {
            voter.pause();
        }
        stateMachine = null;
        publish();
        closed = true;
        store.close();
    }

    void delete() {
        close();
        store.delete();
        reactor.view().replicas().remove(id);
    }

    @Nullable
    Inspection inspect() {
        LazyApplier applier = stateMachine;
        return applier == null
                ? null
                : new Inspection(
                        store.log().term(),
                        voter != null && voter.isLeader(),
                        voter != null && voter.asLeader(Leader::holdsLease),
                        voter != null && voter.asLeader(Leader::holdsLeaseForNewWork),
                        store.log().applied(),
                        out -> guarded(() -> applier.write(out)),
                        () -> {
                            guarded(applier::current);
                            return store.history();
                        },
                        applier.lagging());
    }

    void publish() {
        if (!closed) {
            reactor.view()
                    .replicas()
                    .put(
                            id,
                            voter == null || stateMachine == null
                                    ? new ReplicaStatus(
                                            id, stateWithoutAssignment(), 0, false, reactor.index(), heir.ticket())
                                    : voter.status());
        }
    }

    private State stateWithoutAssignment() {
        if (repair.isHalted() || store.isHalted()) {
            return State.HALTED;
        }
        if (stateMachine == null || shard().replicaIdOf(shared.node()) != Shard.NO_REPLICA_ID) {
            return State.LOADING;
        }
        if (shard().isMovingTo(shared.node())) {
            return copied && heir.ticket() != 0 ? State.COPIED : State.COPYING;
        }
        return State.RETIRED;
    }

    private Shard shard() {
        return reactor.view().placement().shard(id);
    }
}
