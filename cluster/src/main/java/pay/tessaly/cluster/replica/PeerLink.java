package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.function.IntConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.store.ShardLog;

/**
 * One replica's letters to and from its peers. Each carries the epochs that its sender knows, so a replica that was
 * replaced finds out, and is ignored, even if the directory is down.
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
        /** To a replica that is out and gets no entries, so that it doesn't pass for current, and no other seat moves. */
        EXCLUDED;

        static final List<Kind> ALL = List.of(values());
    }

    private final Lane lane;
    private final ShardLog log;
    private final int shardId;
    private final int slot;
    private final int epoch;
    private final IntConsumer onMoved;

    /** @param onMoved told of each slot that turns out to have a new host */
    PeerLink(Lane lane, ShardLog log, int shardId, int slot, int epoch, IntConsumer onMoved) {
        this.lane = lane;
        this.log = log;
        this.shardId = shardId;
        this.slot = slot;
        this.epoch = epoch;
        this.onMoved = onMoved;
    }

    boolean isReplaced() {
        return log.epoch(slot) > epoch;
    }

    void learnEpoch(int ofSlot, int heard) {
        if (heard > log.epoch(ofSlot)) {
            log.raiseEpoch(ofSlot, heard);
            onMoved.accept(ofSlot);
        }
    }

    void send(int to, Kind kind, Encodable body) {
        if (!isReplaced()) {
            lane.mail().send(lane.view().placement().address(shardId, to), Letter.Type.PEER, shardId, out -> {
                out.number(slot).number(to);
                for (int each = 0; each < Shard.SLOTS; each++) {
                    out.number(log.epoch(each));
                }
                body.write(out.choice(kind));
            });
        }
    }

    void broadcast(Kind kind, Encodable body) {
        for (int peer = 0; peer < Shard.SLOTS; peer++) {
            if (peer != slot) {
                send(peer, kind, body);
            }
        }
    }

    /** Reads a letter up to its kind. Returns its sender's slot, or {@link Shard#NO_SLOT} if it must be dropped. */
    int open(Decoder letter) {
        int from = letter.count();
        int to = letter.count();
        if (from >= Shard.SLOTS) {
            throw MalformedException.unknown("slot", from);
        }
        int[] epochs = new int[Shard.SLOTS];
        for (int each = 0; each < Shard.SLOTS; each++) {
            epochs[each] = letter.count();
        }
        for (int each = 0; each < Shard.SLOTS; each++) {
            learnEpoch(each, epochs[each]);
        }
        // A letter for this slot's last host is dropped too: it may answer something that this replica never said.
        return to != slot || isReplaced() || epochs[slot] < epoch || epochs[from] < log.epoch(from)
                ? Shard.NO_SLOT
                : from;
    }
}
