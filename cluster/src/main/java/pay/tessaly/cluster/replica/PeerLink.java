package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.ShardLog;

/**
 * One replica's messages to and from its peers. Each carries the epochs and {@link Claim}s that its sender knows, so a
 * replica that was replaced finds out, and is ignored, even if the directory is down.
 */
final class PeerLink {
    enum Kind {
        RAFT,
        PROBE,
        REPORT,
        /** From the preferred leader, which mustn't be handed the shard back. */
        LEAVING,
        /** Asks the leader to see to it that the sender can start again. Since V0_3, like those below. */
        STOPPING,
        MAY_STOP,
        /** To a replica that is out and gets no entries, so that it doesn't pass for current, and no other assignment moves. */
        EXCLUDED,
        /** From a leader of five to a replica that is starting: see {@link FloorOffers}. */
        FLOOR,
        /** See {@link RollCall}. Since V0_4, like its answer. */
        ROLL_CALL,
        PRESENT,
        /** A whole message for the receiver to pass on: see {@link Probes}. Since V0_4, like the next. */
        FORWARD,
        /** A probe that was passed on, and is answered the same way. */
        PROBE_VIA,
        /** The sender should be handed the shard only if no other can take it. Since V0_4. */
        IMPAIRED,
        /** See {@link ContinuityWatch}. Since V0_6. */
        CONTINUITY,
        /** Answers {@link #LEAVING}, if most nodes have just heard the sender. Since V0_6. */
        IN_TOUCH,
        /** A {@link Tally}. Since V0_8. */
        TALLY;

        static final List<Kind> ALL = List.of(values());

        /** All others pass only between the holders of two replica ids. */
        static final Set<Kind> BEFORE_A_CLAIM = Set.of(PROBE, PROBE_VIA, FORWARD, REPORT);
    }

    /**
     * Whom a message is from.
     *
     * @param holds whether it holds its replica id, by all that is known here
     * @param knowsClaim whether it knew of this replica's claim
     */
    record Sender(int replicaId, boolean holds, boolean knowsClaim) {}

    private final Reactor reactor;
    private final ShardLog log;
    private final Claim claim;
    private final int shardId;
    private final int replicas;
    private final int replicaId;
    private final int epoch;
    private final IntConsumer onMoved;

    /** @param onMoved told of each replica that turns out to have a new host or holder */
    PeerLink(Reactor reactor, ShardLog log, Shard shard, int replicaId, Claim claim, IntConsumer onMoved) {
        this.claim = claim;
        this.reactor = reactor;
        this.log = log;
        shardId = shard.id();
        replicas = shard.replicas();
        this.replicaId = replicaId;
        epoch = shard.assignments().get(replicaId).epoch();
        this.onMoved = onMoved;
    }

    boolean isReplaced() {
        return log.epoch(replicaId) > epoch;
    }

    void learnEpoch(int ofReplicaId, int heard) {
        if (heard > log.epoch(ofReplicaId)) {
            log.raiseEpoch(ofReplicaId, heard);
            onMoved.accept(ofReplicaId);
        }
    }

    private void learnClaim(int ofReplicaId, long heard) {
        if (heard > log.claim(ofReplicaId)) {
            log.raiseClaim(ofReplicaId, heard);
            onMoved.accept(ofReplicaId);
        }
    }

    void send(int to, Kind kind, Encodable body) {
        transmit(to, envelope(to, kind, body));
    }

    /** To its receiver it is like any other message that was slow. */
    void sendVia(int via, int to, Kind kind, Encodable body) {
        send(via, Kind.FORWARD, out -> envelope(to, kind, body).write(out.number(to)));
    }

    void forward(int to, Decoder message) {
        transmit(to, message::copyRest);
    }

    int readReplicaId(Decoder message) {
        int read = message.count();
        if (read >= replicas) {
            throw MalformedException.unknown("replica id", read);
        }
        return read;
    }

    private Encodable envelope(int to, Kind kind, Encodable body) {
        return out -> {
            if (log.knowsClaims() || !claim.isMade()) {
                FeatureLevel.V0_6.writeMark(out).flag(claim.holds());
                for (int each = 0; each < replicas; each++) {
                    out.number(log.claim(each));
                }
            }
            out.number(replicaId).number(to);
            for (int each = 0; each < replicas; each++) {
                out.number(log.epoch(each));
            }
            body.write(out.choice(kind));
        };
    }

    private void transmit(int to, Encodable message) {
        if (!isReplaced()) {
            reactor.messageBatcher()
                    .send(reactor.view().placement().address(shardId, to), Message.Type.PEER, shardId, message);
        }
    }

    void broadcast(Kind kind, Encodable body) {
        for (int peer = 0; peer < replicas; peer++) {
            if (peer != replicaId) {
                send(peer, kind, body);
            }
        }
    }

    /** Reads a message up to its kind. Returns null if it must be dropped. */
    @Nullable
    Sender open(Decoder message) {
        boolean hasClaims = FeatureLevel.readMark(message).atLeast(FeatureLevel.V0_6);
        boolean held = !hasClaims || message.flag();
        long[] claims = new long[replicas];
        for (int each = 0; hasClaims && each < replicas; each++) {
            claims[each] = message.number();
        }
        int from = readReplicaId(message);
        int to = message.count();
        int[] epochs = new int[replicas];
        for (int each = 0; each < replicas; each++) {
            epochs[each] = message.count();
        }
        for (int each = 0; each < replicas; each++) {
            learnEpoch(each, epochs[each]);
            learnClaim(each, claims[each]);
        }
        // A message for this replica's last host is dropped too: it may answer something that this replica never said.
        if (to != replicaId || isReplaced() || epochs[replicaId] < epoch || epochs[from] < log.epoch(from)) {
            return null;
        }
        boolean holds = held && claims[from] == log.claim(from);
        return new Sender(from, holds, claims[replicaId] == claim.number());
    }
}
