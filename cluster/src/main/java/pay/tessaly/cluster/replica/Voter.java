package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * A replica in its seat: one slot of the group, under one epoch. Every letter between replicas carries the epochs that
 * its sender knows, so a replica that was replaced finds out, and is ignored, even if the directory is down.
 */
final class Voter implements Consensus.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final int RAFT = 0;
    private static final int PROBE = 1;
    private static final int REPORT = 2;
    /** From the preferred leader, which mustn't be handed the shard back. */
    private static final int LEAVING = 3;

    private final Lane lane;
    private final Replicas.Shared shared;
    private final Replica replica;
    private final ShardLog log;
    private final int shardId;
    private final int slot;
    private final int epoch;
    private final RestartRule rule;
    private final HandOver handOver;
    private final boolean acceptsLoss;
    private @Nullable Service service;
    private @Nullable Consensus consensus;
    private @Nullable Leadership leadership;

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
            learnEpoch(each, shard().seats().get(each).epoch());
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
        if (consensus == null && service != null && rule.mayStart() && !isReplaced()) {
            consensus = new Consensus(slot, lane.loop(), log, this);
            consensus.start();
        }
    }

    private boolean isReplaced() {
        return log.epoch(slot) > epoch;
    }

    private void learnEpoch(int ofSlot, int heard) {
        if (heard > log.epoch(ofSlot)) {
            log.raiseEpoch(ofSlot, heard);
            rule.forget(ofSlot);
            if (isReplaced()) {
                pause();
            }
        }
    }

    void tick() {
        for (int peer = 0; peer < Shard.SLOTS && !rule.hasReachedFloor(); peer++) {
            if (peer != slot) {
                send(peer, PROBE, out -> out.number(rule.nonce()));
            }
        }
        if (leadership != null && consensus != null) {
            leadership.tick();
            considerHandingOver(leadership, consensus);
        } else if (shared.departure().hasBegun() && slot == shard().preferred()) {
            shard().peers(slot).forEach(peer -> send(peer, LEAVING, _ -> {}));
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

    private void send(int to, int type, Encodable body) {
        if (!isReplaced()) {
            lane.mail().send(lane.view().placement().address(shardId, to), Letter.Type.PEER, shardId, out -> {
                out.number(slot)
                        .number(to)
                        .number(log.epoch(0))
                        .number(log.epoch(1))
                        .number(log.epoch(2));
                body.write(out.number(type));
            });
        }
    }

    void receive(Decoder letter) {
        int from = letter.count();
        int to = letter.count();
        if (from >= Shard.SLOTS) {
            throw MalformedException.unknown("slot", from);
        }
        int[] epochs = {letter.count(), letter.count(), letter.count()};
        for (int each = 0; each < Shard.SLOTS; each++) {
            learnEpoch(each, epochs[each]);
        }
        // A letter for this slot's last host is dropped too: it may answer something that this replica never said.
        if (to != slot || isReplaced() || epochs[slot] < epoch || epochs[from] < log.epoch(from)) {
            return;
        }
        int type = letter.count();
        switch (type) {
            case RAFT -> {
                if (consensus != null) {
                    consensus.receive(from, letter);
                }
            }
            case PROBE -> {
                long nonce = letter.number();
                log.whenDurable(() -> send(from, REPORT, rule.report(nonce)));
            }
            case LEAVING -> handOver.postponeHandBack();
            case REPORT -> onReport(from, RestartRule.Report.read(letter));
            default -> throw MalformedException.unknown("letter", type);
        }
    }

    private void onReport(int from, RestartRule.Report report) {
        boolean wasHalted = rule.isHalted();
        rule.onReport(from, report, lane.view().placement().isFounded() && !acceptsLoss);
        if (rule.isHalted() && !wasHalted) {
            LOG.error("""
                    shard {} is halted: two of its replicas ({}) have lost their data, so the third may lack acknowledged writes. \
                    Put one of the lost data folders back. Failing that, restart this node with --accept-data-loss={} \
                    to go on from what is left, and then reconcile""", shardId, shard().seats(), shared.lossConsent().name());
        }
        startIfAllowed();
    }

    @Override
    public void send(int to, Encodable message) {
        send(to, RAFT, message);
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
    public List<Integer> succession() {
        return shard().succession();
    }

    boolean isLeader() {
        return consensus != null && consensus.isLeader();
    }

    boolean holdsLease() {
        return leadership != null && leadership.holdsLease();
    }

    ReplicaStatus status() {
        State state;
        if (isReplaced()) {
            state = State.RETIRED;
        } else if (consensus == null) {
            state = rule.isHalted() ? State.HALTED : State.WAITING_FOR_PEERS;
        } else {
            state = rule.hasReachedFloor() && consensus.isCurrent() ? State.CURRENT : State.CATCHING_UP;
        }
        return new ReplicaStatus(shardId, state, epoch, isLeader(), lane.index(), 0);
    }

    private Shard shard() {
        return lane.view().placement().shard(shardId);
    }
}
