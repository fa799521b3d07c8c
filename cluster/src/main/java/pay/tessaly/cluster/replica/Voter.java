package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Succession;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.replica.PeerLink.Kind;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/** A replica in its assignment: one replica of the group, under one epoch. */
final class Voter implements Consensus.Owner {
    /** An election takes less. A replica that has had no leader for longer gains nothing by waiting to stop. */
    private static final long LEADERLESS_MS = 3000;

    /**
     * How long this replica believes a leader's message that it is out, or may stop. The leader repeats it while it is
     * true.
     */
    private static final long WORD_STANDS_MS = 500;

    private final Reactor reactor;
    private final Replicas.Shared shared;
    private final Replica replica;
    private final ShardLog log;
    private final int shardId;
    private final int replicaId;
    private final int epoch;
    private final Admission admission;
    private final RestartGuard guard;
    private final LeadershipTransfer handOver;
    private final Claim claim;
    private final PeerLink peers;
    private final RollCall roll;
    private final QuorumKeeper quorum;
    private final Abandonment abandonment;
    private final ForkWatch forks;
    private final LogMending mending;
    private final ContinuityWatch continuity;
    private final Agreement agreement;
    private @Nullable LazyApplier stateMachine;
    private @Nullable Consensus consensus;
    private @Nullable ProposalBatcher batcher;

    /** The entry whose commit began a term as leader that the {@link Agreement} keeps it from serving in. */
    private @Nullable LogPosition heldTerm;

    private boolean hasTakenPart;
    private long ledMs;
    private long excludedUntilMs;
    private long mayStopUntilMs;

    Voter(Reactor reactor, Replicas.Shared shared, Replica replica, ShardLog log, Shard shard, int replicaId) {
        this.reactor = reactor;
        this.shared = shared;
        this.replica = replica;
        agreement = replica.agreement();
        this.log = log;
        this.shardId = shard.id();
        this.replicaId = replicaId;
        handOver = new LeadershipTransfer(reactor, shared.departure(), shardId, replicaId);
        epoch = shard.assignments().get(replicaId).epoch();
        claim = new Claim(reactor, log, replicaId);
        peers = new PeerLink(reactor, log, shard, replicaId, claim, this::onMoved);
        roll = new RollCall(reactor.loop(), peers, replicaId, shard.replicas());
        abandonment = new Abandonment(reactor.loop(), log, shared.lossConsent().forcedStart(), replicaId);
        quorum = new QuorumKeeper(reactor, log, roll, abandonment, replicaId);
        forks = new ForkWatch(reactor, replica, log, shardId);
        mending = new LogMending(reactor, log, claim, shardId, replica::copyFrom);
        continuity = new ContinuityWatch(reactor, peers, log, claim, shared, shard);
        admission = new Admission(
                reactor, shared, shard, new Admission.VoterParts(replicaId, log, claim, peers, roll, continuity));
        guard = admission.guard();
        ledMs = reactor.loop().nowMs();
        excludedUntilMs = ledMs;
        mayStopUntilMs = ledMs;
    }

    /** Takes what the assignment's last host had, unless it comes too late to matter. {@link #resume} must follow. */
    void inherit(HandoffState handoffState, Heir.Worth worth) {
        if (handoffState.replicaId() != replicaId || handoffState.epoch() + 1 != epoch || !needsInheritance()) {
            return;
        }
        pause();
        if (worth == Heir.Worth.ALL_PROMISES
                && !guard.mayStart()
                && handoffState.bequeathTo(log)
                && claim.succeed(handoffState.claim())) {
            guard.waive();
            continuity.succeed(handoffState);
        } else if (handoffState.mergeInto(log) && worth != Heir.Worth.ENTRIES) {
            guard.onInherited();
        }
    }

    boolean needsInheritance() {
        return guard.isUnfilled() && !hasLeader();
    }

    boolean isSound() {
        return !guard.isDamaged();
    }

    boolean isHalted() {
        return guard.isHalted();
    }

    /** Gives up the assignment for good. One that may lack what it once acknowledged leaves no handoff state. */
    @Nullable
    HandoffState retire() {
        admission.retire();
        shared.rollbacks().set(shardId, false);
        pause();
        HandoffState left = guard.hasReachedFloor()
                ? HandoffState.of(replicaId, epoch, claim.number(), shard().replicas(), log)
                : null;
        boolean mayTell = reactor.view().newest().featureLevel().atLeast(FeatureLevel.V0_7);
        return left != null && mayTell && continuity.isAssured() ? left.assured() : left;
    }

    /** Whether another run has claimed its replica id. It then takes no part any more. */
    boolean hasLostClaim() {
        return claim.isLost() && !peers.isReplaced();
    }

    boolean holds(Shard shard, int replicaIdNow) {
        return replicaIdNow == replicaId && shard.assignments().get(replicaId).epoch() == epoch;
    }

    /** Goes on with this state machine, and with the epochs of the current placement. With none, it only passes the restart rule. */
    void resume(@Nullable LazyApplier current) {
        stateMachine = current;
        for (int each = 0; each < shard().replicas(); each++) {
            peers.learnEpoch(each, shard().assignments().get(each).epoch());
        }
        startIfAllowed();
    }

    /** Takes no part in consensus until it is resumed. */
    void pause() {
        endBatcher(Shard.NO_REPLICA_ID);
        if (consensus != null) {
            consensus.stop();
        }
        consensus = null;
        heldTerm = null;
        stateMachine = null;
        reactor.view().witness(shardId, View.NOT_WITNESSED);
    }

    private void startIfAllowed() {
        if (consensus != null || !guard.mayStart() || peers.isReplaced() || !claim.holds()) {
            return;
        }
        continuity.start(admission.isKnownWhole(), guard);
        if (stateMachine != null) {
            consensus = new Consensus(replicaId, shard().replicas(), reactor.loop(), log, this);
            if (hasTakenPart) {
                // Tells the router that no leader is known. Else it would go by the directory, which may still name one
                // that has just died.
                reactor.view().witness(shardId, Shard.NO_REPLICA_ID);
            } else if (!continuity.isAssured() && electsEarly()) {
                consensus.expectNoLeader();
            }
            hasTakenPart = true;
            consensus.start();
        }
    }

    /**
     * Whether it exchanges {@link ContinuityWatch} messages. It does so already while it replays its log. If its peers
     * heard of its doubt only after that, they might have compared the feeds meanwhile, and would hold payments back to
     * do so again.
     */
    private boolean keepsContinuity() {
        return consensus != null || (continuity.hasStarted() && !hasTakenPart);
    }

    private void onMoved(int movedReplicaId) {
        guard.forget(movedReplicaId);
        if (peers.isReplaced() || claim.isLost()) {
            pause();
        }
    }

    void tick() {
        if (abandonment.obey(shard(), !hasLeader(), guard) && !admission.isKnownWhole()) {
            continuity.onForcedStart();
        }
        if (keepsContinuity()) {
            continuity.tick(hasLeader(), isLeader());
        }
        if (!claim.isRequired() && !(guard.hasReachedFloor() && continuity.isAssured())) {
            roll.callAll();
        }
        admission.publishAwaited();
        if (guard.hasReachedFloor()) {
            claim.onFloorReached();
        } else {
            admission.probe();
        }
        if (shared.folder().isOld(shardId) && hasCaughtUp()) {
            log.sendWhenDurable(() -> shared.folder().onRefilled(shardId));
        }
        if (hasLeader()) {
            ledMs = reactor.loop().nowMs();
        } else if (shardId == Shard.DIRECTORY_ID && shared.isListedElsewhere(reactor)) {
            // The leader sends to the listed address until it gets a heartbeat from this one, so the router must look
            // for it.
            reactor.view().witness(shardId, View.NOT_WITNESSED);
        }
        if (guard.isHalted() && stateMachine != null && claim.holds() && claim.number() != Claim.UNNUMBERED) {
            mending.tick();
        }
        roll.tick(this::misses);
        if (shared.departure().hasBegun()) {
            prepareToStop();
        }
        obeyAgreement();
        if (batcher != null) {
            // If a duty meets a damaged record, the replica stops inside this call, and the batcher is null after it.
            batcher.tick();
        }
        if (batcher != null && consensus != null) {
            considerMarking(batcher, consensus);
            considerHandingOver(batcher, consensus);
            if (needsShortDisk()) {
                reactor.view().shortDisks().announce(shardId);
            }
        }
        // A replica that still lacks part of its history asks not to be made leader, since it would have to fetch every
        // old record from a peer.
        handOver.tell(
                peers,
                shared.warmUp().holdsBack() || !agreement.mayLead() || (stateMachine != null && replica.isShort()));
        agreement.tell(peers);
    }

    /** One that mustn't lead may still be elected, since its log may be the only one that has every commit. It passes that on. */
    private void obeyAgreement() {
        if (batcher != null && !batcher.hasFailed() && !agreement.mayLead()) {
            batcher.fail();
        }
        if (heldTerm == null || consensus == null || !consensus.isLeader() || heldTerm.term() != log.term()) {
            heldTerm = null;
        } else if (agreement.mayLead()) {
            lead(heldTerm.index());
        } else if (consensus.earlierLeaseLeftMs() == 0) {
            int successor = handOver.willingSuccessor(consensus);
            if (successor != Shard.NO_REPLICA_ID) {
                heldTerm = null;
                consensus.handOver(successor);
            }
        }
    }

    /**
     * Whether the {@link RollCall} should ask about this peer. With no leader it asks about all, so that the wait to
     * take a dead leader out doesn't begin only when its successor is elected.
     */
    private boolean misses(int other) {
        return consensus != null && (consensus.isLeader() ? quorum.misses(consensus, other) : !hasLeader());
    }

    /** A silent peer must be out first. Otherwise this replica would wait for it at its next start. */
    private void prepareToStop() {
        long nowMs = reactor.loop().nowMs();
        boolean isHopeless = consensus == null || nowMs - ledMs > LEADERLESS_MS || agreement.isCondemned();
        shared.departure().setReleased(shardId, isHopeless || nowMs < mayStopUntilMs || mayStop(replicaId), nowMs);
        if (batcher == null) {
            peers.broadcast(Kind.STOPPING, _ -> {});
        }
    }

    private boolean mayStop(int stopping) {
        return batcher != null && consensus != null && quorum.mayStop(stopping, consensus, shard());
    }

    private void considerMarking(ProposalBatcher current, Consensus group) {
        QuorumMark next = !current.isMarking() ? quorum.next(group, shard()) : null;
        if (next != null) {
            current.mark(next);
        }
        log.mark().absences().forEach(absence -> peers.send(absence.replicaId(), Kind.EXCLUDED, _ -> {}));
    }

    /**
     * A replica that is handed the shard calls the gateway at once. So this leader keeps it until any earlier leader's
     * lease has ended, or two could send the same call.
     */
    private void considerHandingOver(ProposalBatcher current, Consensus group) {
        if (group.earlierLeaseLeftMs() > 0) {
            return;
        }
        if (continuity.isImminent()) {
            // Another leader would begin the comparison anew, while clients wait.
            handOver.postponeHandBack();
        } else if (continuity.needsItsLeader() || current.gate().isLossUnseen()) {
            // Nor would it know which sales can show that the archive was switched.
            handOver.postponeHandBackWhileHealthy();
        }
        int successor =
                current.hasFailed() ? handOver.anySuccessor(group) : handOver.successor(group, current.isBusy());
        if (successor != Shard.NO_REPLICA_ID) {
            current.windDown(() -> {
                endBatcher(successor);
                group.handOver(successor);
            });
        }
    }

    void onCall(Message call, Consumer<Answer> reply) {
        if (batcher == null) {
            reply.accept(new Answer.NotLeader(consensus == null ? Shard.NO_REPLICA_ID : consensus.leader()));
        } else if (call.type() == Message.Type.WRITE) {
            batcher.write(call.body(), reply);
        } else {
            batcher.read(call.body(), reply);
        }
    }

    void receive(Decoder message) {
        PeerLink.Sender sender = peers.open(message);
        if (sender == null || claim.isLost()) {
            return;
        }
        int from = sender.replicaId();
        Kind kind = message.choice(Kind.ALL);
        if (!(sender.holds() && claim.holds()) && !Kind.BEFORE_A_CLAIM.contains(kind)) {
            return;
        }
        switch (kind) {
            case RAFT -> {
                if (consensus != null) {
                    consensus.receive(from, message);
                }
            }
            case PROBE -> admission.referee().onProbe(sender, Shard.NO_REPLICA_ID, message, this::isLeader, batcher);
            case PROBE_VIA ->
                admission.referee().onProbe(sender, peers.readReplicaId(message), message, this::isLeader, batcher);
            case FORWARD -> admission.referee().forward(from, peers.readReplicaId(message), message);
            case FLOOR -> {
                guard.onOffer(FloorOffers.Offer.read(message));
                startIfAllowed();
            }
            case REPORT -> {
                admission.onReport(sender, Report.read(message));
                startIfAllowed();
            }
            case LEAVING -> {
                handOver.onUnwilling(from, shard());
                handOver.offerIfInTouch(peers, from);
            }
            case IN_TOUCH -> handOver.onInTouch(from);
            case IMPAIRED -> handOver.onImpaired(from);
            case STOPPING -> {
                if (mayStop(from)) {
                    peers.send(from, Kind.MAY_STOP, _ -> {});
                }
            }
            case EXCLUDED -> {
                excludedUntilMs = reactor.loop().nowMs() + WORD_STANDS_MS;
                forks.onExcludedBy(from);
            }
            case MAY_STOP -> mayStopUntilMs = reactor.loop().nowMs() + WORD_STANDS_MS;
            case ROLL_CALL -> {
                roll.onCall(message);
                guard.whenReportable(() -> peers.send(from, Kind.PRESENT, roll.answer(consensus != null)));
            }
            case PRESENT -> {
                roll.onAnswer(from, RollCall.Answer.read(message));
                continuity.onRollCall(from, roll.saysItTakesPart(from));
            }
            case TALLY -> agreement.onTally(from, Tally.read(message));
            case CONTINUITY -> {
                if (keepsContinuity()) {
                    continuity.receive(from, consensus != null && consensus.leader() == from, message);
                }
            }
        }
    }

    @Override
    public void send(int to, Encodable message) {
        peers.send(to, Kind.RAFT, message);
    }

    @Override
    public void apply(LogItem committed) {
        shared.warmUp().onCommitted(committed.batch().length, isLeader());
        replica.guarded(() -> {
            LazyApplier applier = requireNonNull(stateMachine);
            if (batcher != null) {
                batcher.apply(committed, applier.current());
                return;
            }
            applier.add(committed.batch());
            if (isLeader() && committed.position().term() == log.term()) {
                heldTerm = committed.position();
                if (agreement.mayLead()) {
                    lead(heldTerm.index());
                }
            }
        });
    }

    private void lead(long firstEntry) {
        LazyApplier applier = requireNonNull(stateMachine);
        heldTerm = null;
        handOver.postponeHandBack();
        batcher = new ProposalBatcher(
                reactor,
                shardId,
                requireNonNull(consensus),
                this::lacksRoom,
                applier.toLead(),
                replica::guarded,
                replica.newGate(applier, this::runAsLeader),
                continuity,
                firstEntry);
        replica.publish();
    }

    private void runAsLeader(Runnable task) {
        if (batcher == null) {
            replica.guarded(task);
        } else {
            batcher.ifLeading(task);
        }
    }

    /** If it leads, it does nothing more as leader, and hands the shard over. */
    void stepDown() {
        if (batcher != null) {
            batcher.fail();
        }
    }

    @Override
    public void leaderChanged() {
        int leader = requireNonNull(consensus).leader();
        reactor.view().witness(shardId, leader);
        if (leader != replicaId) {
            endBatcher(leader);
        }
    }

    private void endBatcher(int nextLeader) {
        ProposalBatcher ending = batcher;
        batcher = null;
        if (ending != null) {
            ending.end(nextLeader);
        }
    }

    @Override
    public void fellBehind(int leaderReplicaId) {
        replica.copyFrom(leaderReplicaId);
    }

    @Override
    public boolean isTrusted(LogPosition last) {
        return guard.trusts(last);
    }

    @Override
    public boolean counts(int anyReplicaId) {
        QuorumMark.Absence absence = log.mark().absenceOf(anyReplicaId);
        return absence == null || abandonment.overrules(absence);
    }

    @Override
    public List<Integer> succession() {
        return Succession.of(reactor.view().placement(), shardId);
    }

    @Override
    public boolean electsEarly() {
        return reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_5);
    }

    void onConnectionClosed(String address) {
        for (int each = 0; consensus != null && each < shard().replicas(); each++) {
            if (reactor.view().placement().address(shardId, each).equals(address)) {
                consensus.onConnectionClosed(each);
            }
        }
    }

    boolean isLeader() {
        return consensus != null && consensus.isLeader();
    }

    private boolean hasLeader() {
        return consensus != null && consensus.leader() != Shard.NO_REPLICA_ID;
    }

    boolean asLeader(Predicate<Leader> test) {
        return batcher != null && test.test(batcher);
    }

    ReplicaStatus status() {
        State state;
        if (peers.isReplaced()) {
            state = State.RETIRED;
        } else if (agreement.isCondemned()) {
            state = State.HALTED;
        } else if (consensus == null) {
            state = admission.showsHalt() ? State.HALTED : State.WAITING_FOR_PEERS;
        } else if (!hasLeader()) {
            state = State.NO_LEADER;
        } else if (!hasCaughtUp() || shared.folder().isOld(shardId) || !agreement.mayLead()) {
            state = State.CATCHING_UP;
        } else {
            state = replica.isShort() ? State.SHORT : State.CURRENT;
        }
        return new ReplicaStatus(shardId, state, epoch, isLeader() && agreement.mayLead(), reactor.index(), 0);
    }

    private boolean hasCaughtUp() {
        boolean isIn = counts(replicaId) && reactor.loop().nowMs() >= excludedUntilMs;
        return consensus != null && guard.hasReachedFloor() && consensus.isCurrent() && isIn;
    }

    private boolean lacksRoom() {
        return shared.storage().isNearlyFull() || needsShortDisk();
    }

    private boolean needsShortDisk() {
        return reactor.view()
                .shortDisks()
                .areNeededBy(shard(), log.mark()::excludes, reactor.loop().nowMs());
    }

    private Shard shard() {
        return reactor.view().placement().shard(shardId);
    }
}
