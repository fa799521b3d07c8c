package pay.tessaly.cluster.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.ShardLog;

/**
 * The library takes a leader's own copy for durable, and so commits on one acknowledgement. This holds each back until its
 * entry is on a second disk: the leader's, or the other follower's.
 *
 * <p>A commit on the two followers is a commit on a majority like any other. A leader that then loses power comes back as a
 * replica that lags, and the restart rule gives it the followers' log as its floor. While a replica is out of the quorums, its
 * disk doesn't count here either, so every commit is on both of the others.
 */
final class HeldAcks {
    /** A leader whose disk is further behind commits nothing more, so that its backlog is bounded and a stall deposes it. */
    private static final long MAX_DISK_LAG_MS = 500;

    private record Write(long index, long walPosition, long atMs) {}

    private record Ack(long index, Runnable deliver) {}

    private final int ownReplicaId;
    private final Loop loop;
    private final ShardLog log;
    private final BooleanSupplier allCount;
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private final List<Ack> held = new ArrayList<>();
    private final long[] acknowledged = new long[Shard.REPLICAS];
    private long syncedIndex;

    HeldAcks(int ownReplicaId, Loop loop, ShardLog log, BooleanSupplier allCount) {
        this.ownReplicaId = ownReplicaId;
        this.loop = loop;
        this.log = log;
        this.allCount = allCount;
    }

    /** Its term as leader has begun or ended. */
    void reset() {
        unsynced.clear();
        held.clear();
        Arrays.fill(acknowledged, 0);
        acknowledged[ownReplicaId] = Long.MAX_VALUE;
        syncedIndex = 0;
        onWritten();
    }

    /** The leader has added to its log. */
    void onWritten() {
        unsynced.add(new Write(log.last().index(), log.walPosition(), loop.nowMs()));
    }

    void offer(int from, long index, Runnable deliver) {
        acknowledged[from] = Math.max(acknowledged[from], index);
        held.add(new Ack(index, deliver));
        release();
        if (!held.isEmpty()) {
            log.whenDurable(this::release);
        }
    }

    private void release() {
        while (!unsynced.isEmpty() && log.isDurable(unsynced.getFirst().walPosition)) {
            syncedIndex = unsynced.remove().index;
        }
        long safeIndex = unsynced.isEmpty() ? Long.MAX_VALUE : Math.max(syncedIndex, onAllFollowers());
        for (int next = 0; next < held.size(); ) {
            if (held.get(next).index <= safeIndex) {
                held.remove(next).deliver.run();
            } else {
                next++;
            }
        }
    }

    private long onAllFollowers() {
        if (loop.nowMs() - unsynced.getFirst().atMs > MAX_DISK_LAG_MS || !allCount.getAsBoolean()) {
            return 0;
        }
        long least = Long.MAX_VALUE;
        for (long index : acknowledged) {
            least = Math.min(least, index);
        }
        return least;
    }
}
