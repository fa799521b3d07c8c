package pay.tessaly.cluster.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.ShardLog;

/**
 * The library takes a leader's own copy for durable, and so commits on one acknowledgement fewer than a majority. This holds
 * each back until its entry is on the leader's disk, or on those of a majority that are all followers.
 *
 * <p>A commit on followers alone is a commit on a majority like any other. A leader that then loses power comes back as a
 * replica that lags, and the restart rule gives it the followers' log as its floor. While a replica is out of the quorums, its
 * disk doesn't count here either, so every commit is on a majority of the others.
 */
final class HeldAcks {
    /** A leader whose disk is further behind commits nothing more, so that its backlog is bounded and a stall deposes it. */
    private static final long MAX_DISK_LAG_MS = 500;

    private record Write(long index, long walPosition, long atMs) {}

    private record Ack(long index, Runnable deliver) {}

    private final int majority;
    private final Loop loop;
    private final ShardLog log;
    private final IntPredicate counts;
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private final List<Ack> held = new ArrayList<>();
    private final Progress acknowledged;
    private long syncedIndex;

    HeldAcks(int replicas, Loop loop, ShardLog log, IntPredicate counts) {
        majority = Shard.majorityOf(replicas);
        acknowledged = new Progress(replicas);
        this.loop = loop;
        this.log = log;
        this.counts = counts;
    }

    /** Its term as leader has begun or ended. */
    void reset() {
        unsynced.clear();
        held.clear();
        acknowledged.clear();
        syncedIndex = 0;
        onWritten();
    }

    /** The leader has added to its log. */
    void onWritten() {
        unsynced.add(new Write(log.last().index(), log.walPosition(), loop.nowMs()));
    }

    void offer(int from, long index, Runnable deliver) {
        acknowledged.raise(from, index);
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
        long safeIndex = unsynced.isEmpty() ? Long.MAX_VALUE : Math.max(syncedIndex, onFollowersAlone());
        for (int next = 0; next < held.size(); ) {
            if (held.get(next).index <= safeIndex) {
                held.remove(next).deliver.run();
            } else {
                next++;
            }
        }
    }

    private long onFollowersAlone() {
        boolean diskLags = loop.nowMs() - unsynced.getFirst().atMs > MAX_DISK_LAG_MS;
        return diskLags ? 0 : acknowledged.reachedBy(majority, counts);
    }
}
