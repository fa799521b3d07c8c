package pay.tessaly.cluster.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.store.ShardLog;

/**
 * The library takes a leader's own copy for durable, and so commits on one acknowledgement fewer than a majority. This holds
 * each back until its entry is on the leader's disk. A leader whose disk stalls therefore hears no follower, and steps down.
 *
 * <p>Even a majority of followers won't do without it. A deposed leader reports only what it has synced to a replica that
 * starts, and that must cover all that it has committed.
 */
final class HeldAcks {
    private record Write(long index, long walPosition) {}

    private record Ack(long index, Runnable deliver) {}

    private final ShardLog log;
    private final ArrayDeque<Write> unsynced = new ArrayDeque<>();
    private final List<Ack> held = new ArrayList<>();
    private long syncedIndex;

    HeldAcks(ShardLog log) {
        this.log = log;
    }

    /** Its term as leader has begun or ended. */
    void reset() {
        unsynced.clear();
        held.clear();
        syncedIndex = 0;
        onWritten();
    }

    /** The leader has added to its log. */
    void onWritten() {
        unsynced.add(new Write(log.last().index(), log.walPosition()));
    }

    void offer(long index, Runnable deliver) {
        held.add(new Ack(index, deliver));
        release();
        if (!held.isEmpty()) {
            log.whenDurable(this::release);
        }
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    private void release() {
        while (!unsynced.isEmpty() && log.isDurable(unsynced.getFirst().walPosition)) {
            syncedIndex = unsynced.remove().index;
        }
        long safeIndex = unsynced.isEmpty() ? Long.MAX_VALUE : syncedIndex;
        for (int next = 0; next < held.size(); ) {
            if (held.get(next).index <= safeIndex) {
                held.remove(next).deliver.run();
            } else {
                next++;
            }
        }
    }
}
