package pay.tessaly.engine.admission;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Turns away, at the node that is asked, the work that the cluster has no time for. It acts before a body is read, since a
 * refusal at the leader waits in the same queues as the work. Each shard has its own queue, so that one without a leader
 * can't take the others' room.
 */
public final class AdmissionController {
    /** Any reactor can save this many checkouts a second, so a node that is idle, or has just started, counts on as many. */
    private static final double REACTOR_PACE_PER_S = 2000;

    private final int reactors;
    private final Map<Integer, PendingWrites> byShard = new ConcurrentHashMap<>();

    public AdmissionController(int reactors) {
        this.reactors = reactors;
    }

    /** @param shards how many there are of its kind */
    public PendingWrites queueOf(int shard, int shards, long nowMs) {
        PendingWrites queue = byShard.get(shard);
        return queue != null
                ? queue
                : byShard.computeIfAbsent(shard, _ -> new PendingWrites(REACTOR_PACE_PER_S * reactors / shards, nowMs));
    }
}
