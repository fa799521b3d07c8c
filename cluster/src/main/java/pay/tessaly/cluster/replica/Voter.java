package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.replica.PeerLink.Kind;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/** A replica in its seat: one slot of the group, under one epoch. */
final class Voter implements Consensus.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

    /** An election takes less. A replica that has had no leader for longer gains nothing by waiting to stop. */
    private static final long LEADERLESS_MS = 3000;

    private static final long EXCLUDED_MS = 500;

    /** A replica whose log was damaged says so until it has heard that a peer has the rest, so a first halt may pass. */
    private static final int REPORTS_TO_CONFIRM_HALT = 6;

    private final Lane lane;
    private final Replicas.Shared shared;
    private final Replica replica;
    private final ShardLog log;
    private final int shardId;
    private final int slot;
    private final int epoch;
    private final RestartRule rule;
    private final HandOver handOver;
    private final PeerLink peers;
    private final QuorumKeeper quorum;
    private final boolean acceptsLoss;
    private long reportsWhileHalted;
    private @Nullable Service service;
    private @Nullable Consensus consensus;
    private @Nullable Leadership leadership;
    private long ledMs;
    private long excludedUntilMs;
    private ForcedStart.@Nullable Order lastOrder;
    private long orderedMs;

    /** The slot that an operator has given up, until it is out or answers. */
    private int abandoned = Shard.NO_SLOT;

    /** The mark that was in force then, if it kept out the only peer that is left. */
    private QuorumMark overruled = QuorumMark.ALL_IN;

    Voter(Lane lane, Replicas.Shared shared, Replica replica, ShardLog log, Shard shard, int slot) {
        this.lane = lane;
        this.shared = shared;
        this.replica = replica;
        this.log = log;
        this.shardId = shard.id();
        this.slot = slot;
        handOver = new HandOver(lane, shared.departure(), shardId, slot);
        epoch = shard.seats().get(slot).epoch();
        acceptsLoss = shared.lossConsent().take(shardId);
        rule = new RestartRule(log, lane.loop().random().nextLong(), shard.seatNumber(slot));
        peers = new PeerLink(lane, log, shardId, slot, epoch, this::onMoved);
        quorum = new QuorumKeeper(lane.loop(), log, slot);
        lastOrder = shared.lossConsent().forcedStart().latest();
        ledMs = lane.loop().nowMs();
        excludedUntilMs = ledMs;
    }

    /** Takes the seat over from its last host. It must come before {@link #resume}. */
    void inherit(Testament testament) {
        if (testament.slot() == slot && testament.epoch() + 1 == epoch && testament.bequeathTo(log)) {
            rule.waive();
        }
    }

    /** Gives up the seat for good. One that may lack what it once acknowledged leaves no testament. */
    @Nullable
    Testament retire() {
        pause();
        return rule.hasReachedFloor() ? Testament.of(slot, epoch, log) : null;
    }

    boolean holds(Shard shard, int slotNow) {
        return slotNow == slot && shard.seats().get(slot).epoch() == epoch;
    }

    /** Goes on with this service, and with the epochs of the current placement. */
    void resume(Service current) {
        service = current;
        for (int each = 0; each < Shard.SLOTS; each++) {
            peers.learnEpoch(each, shard().seats().get(each).epoch());
        }
        startIfAllowed();
    }

    /** Takes no part in consensus until it is resumed. */
    void pause() {
        endLeadership(Shard.NO_SLOT);
        if (consensus != null) {
            consensus.stop();
        }
        consensus = null;
        service = null;
        lane.view().witness(shardId, View.NOT_WITNESSED);
    }

    private void startIfAllowed() {
        if (consensus == null && service != null && rule.mayStart() && !peers.isReplaced()) {
            consensus = new Consensus(slot, lane.loop(), log, this);
            consensus.start();
        }
    }

    private void onMoved(int movedSlot) {
        rule.forget(movedSlot);
        if (peers.isReplaced()) {
            pause();
        }
    }

    void tick() {
        obeyOperator();
        if (!rule.hasReachedFloor()) {
            peers.broadcast(Kind.PROBE, out -> out.number(rule.nonce()));
        }
        if (hasLeader()) {
            ledMs = lane.loop().nowMs();
        }
        if (shared.departure().hasBegun()) {
            prepareToStop();
        }
        if (leadership != null && consensus != null) {
            leadership.tick();
            considerMarking(leadership, consensus);
            considerHandingOver(leadership, consensus);
        } else if (shared.departure().hasBegun() && slot == shard().preferred()) {
            peers.broadcast(Kind.LEAVING, _ -> {});
        }
    }

    /** A silent peer must be out first. Otherwise this replica would wait for it at its next start. */
    private void prepareToStop() {
        if (!hasMarks() || consensus == null || lane.loop().nowMs() - ledMs > LEADERLESS_MS || mayStop(slot)) {
            shared.departure().release(shardId);
        }
        if (hasMarks() && leadership == null) {
            peers.broadcast(Kind.STOPPING, _ -> {});
        }
    }

    private boolean mayStop(int stopping) {
        return leadership != null && consensus != null && quorum.mayStop(stopping, consensus, shard());
    }

    private void considerMarking(Leadership current, Consensus group) {
        if (abandoned != Shard.NO_SLOT
                && (log.mark().excludes(abandoned) || group.hasAnsweredSince(abandoned, orderedMs))) {
            abandoned = Shard.NO_SLOT;
        } else if (abandoned != Shard.NO_SLOT) {
            quorum.hurry();
        }
        QuorumMark next = hasMarks() && !current.isMarking() ? quorum.next(group, shard()) : null;
        if (next != null) {
            announce(next);
            current.mark(next);
        }
        if (!log.mark().isAllIn()) {
            peers.send(log.mark().slot(), Kind.EXCLUDED, _ -> {});
        }
    }

    private void announce(QuorumMark next) {
        if (next.stage() == QuorumMark.Stage.LEAVING) {
            LOG.info("shard {} takes {} out of its quorums until it answers", shardId, shard().node(next.slot()));
        } else if (next.stage() == QuorumMark.Stage.RETURNING) {
            LOG.info("shard {} takes {} back into its quorums", shardId, shard().node(next.slot()));
        }
    }

    private void obeyOperator() {
        ForcedStart.Order order = shared.lossConsent().forcedStart().latest();
        if (order == null || order == lastOrder) {
            return;
        }
        lastOrder = order;
        int gone = shard().slotOf(order.withoutNode);
        if (gone != Shard.NO_SLOT && gone != slot && !hasLeader()) {
            LOG.warn("shard {} goes on without {}, on an operator's word", shardId, order.withoutNode);
            abandoned = gone;
            orderedMs = lane.loop().nowMs();
            rule.abandon(gone);
            overruled = log.mark().excludes(gone) ? QuorumMark.ALL_IN : log.mark();
        }
    }

    private void considerHandingOver(Leadership current, Consensus group) {
        int successor = handOver.successor(group, current.isBusy());
        if (successor != Shard.NO_SLOT) {
            current.windDown(() -> {
                endLeadership(successor);
                group.handOver(successor);
            });
        }
    }

    void onCall(Letter call, Consumer<Answer> reply) {
        if (leadership == null) {
            reply.accept(new Answer.NotLeader(consensus == null ? Shard.NO_SLOT : consensus.leader()));
        } else if (call.type() == Letter.Type.WRITE) {
            leadership.write(call.body(), reply);
        } else {
            leadership.read(call.body(), reply);
        }
    }

    void receive(Decoder letter) {
        int from = peers.open(letter);
        if (from == Shard.NO_SLOT) {
            return;
        }
        switch (letter.choice(Kind.ALL)) {
            case RAFT -> {
                if (consensus != null) {
                    consensus.receive(from, letter);
                }
            }
            case PROBE -> {
                long nonce = letter.number();
                log.whenDurable(() -> peers.send(from, Kind.REPORT, rule.report(nonce)));
            }
            case REPORT -> onReport(from, RestartRule.Report.read(letter));
            case LEAVING -> handOver.postponeHandBack();
            case STOPPING -> {
                if (mayStop(from)) {
                    peers.send(from, Kind.MAY_STOP, _ -> {});
                }
            }
            case EXCLUDED -> excludedUntilMs = lane.loop().nowMs() + EXCLUDED_MS;
            case MAY_STOP -> {
                if (shared.departure().hasBegun()) {
                    shared.departure().release(shardId);
                }
            }
        }
    }

    private void onReport(int from, RestartRule.Report report) {
        if (rule.showsFork(report)) {
            throw new CorruptException(
                    "shard " + shardId + " went on without this replica, and without its last entries");
        }
        Shard.Move move = shard().move();
        rule.setMovingIn(move != null && move.slot() == slot);
        rule.onReport(from, report, lane.view().placement().isFounded() && !acceptsLoss);
        reportsWhileHalted = rule.isHalted() ? reportsWhileHalted + 1 : 0;
        if (reportsWhileHalted == REPORTS_TO_CONFIRM_HALT) {
            LOG.error("""
                    shard {} is halted: two of its replicas ({}) have lost their data, so the third may lack acknowledged writes. \
                    Put one of the lost data folders back. Failing that, restart this node with --accept-data-loss={} \
                    to go on from what is left, and then reconcile""", shardId, shard().seats(), shared.lossConsent().name());
        }
        startIfAllowed();
    }

    @Override
    public void send(int to, Encodable message) {
        peers.send(to, Kind.RAFT, message);
    }

    @Override
    public void apply(LogItem committed) {
        try {
            applyGuarded(committed);
        } catch (MalformedException wrong) {
            throw Malformed.tooLateToDrop("a committed command", wrong);
        }
    }

    private void applyGuarded(LogItem committed) {
        replica.guarded(() -> {
            Service current = requireNonNull(service);
            if (leadership != null) {
                leadership.apply(committed, current);
                return;
            }
            Batch.apply(committed.batch(), current, null);
            if (isLeader() && committed.position().term() == log.term()) {
                handOver.postponeHandBack();
                leadership = new Leadership(
                        lane.loop(), requireNonNull(consensus), shared.storage(), current, replica::guarded);
                replica.publish();
            }
        });
    }

    @Override
    public void leaderChanged() {
        int leader = requireNonNull(consensus).leader();
        lane.view().witness(shardId, leader);
        if (leader != slot) {
            endLeadership(leader);
        }
    }

    private void endLeadership(int nextLeader) {
        Leadership ending = leadership;
        leadership = null;
        if (ending != null) {
            ending.end(nextLeader);
        }
    }

    @Override
    public void fellBehind(int leaderSlot) {
        replica.copyFrom(leaderSlot);
    }

    @Override
    public boolean isTrusted(LogPosition last) {
        return rule.trusts(last);
    }

    @Override
    public boolean counts(int anySlot) {
        QuorumMark mark = log.mark();
        return !mark.excludes(anySlot) || mark.isOfSameAbsence(overruled);
    }

    @Override
    public List<Integer> succession() {
        return shard().succession();
    }

    boolean isLeader() {
        return consensus != null && consensus.isLeader();
    }

    private boolean hasLeader() {
        return consensus != null && consensus.leader() != Shard.NO_SLOT;
    }

    private boolean hasMarks() {
        return lane.view().placement().featureLevel().atLeast(FeatureLevel.V0_3);
    }

    boolean holdsLease() {
        return leadership != null && leadership.holdsLease();
    }

    ReplicaStatus status() {
        State state;
        if (peers.isReplaced()) {
            state = State.RETIRED;
        } else if (consensus == null) {
            state = rule.isHalted() ? State.HALTED : State.WAITING_FOR_PEERS;
        } else if (!hasLeader() && lane.view().placement().featureLevel().atLeast(FeatureLevel.V0_3)) {
            state = State.NO_LEADER;
        } else {
            boolean isIn = counts(slot) && lane.loop().nowMs() >= excludedUntilMs;
            state = rule.hasReachedFloor() && consensus.isCurrent() && isIn ? State.CURRENT : State.CATCHING_UP;
        }
        return new ReplicaStatus(shardId, state, epoch, isLeader(), lane.index(), 0);
    }

    private Shard shard() {
        return lane.view().placement().shard(shardId);
    }
}
