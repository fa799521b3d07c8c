package pay.tessaly.engine.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToDoubleFunction;

/**
 * Turns away, at the node that is asked, the work that the cluster has no time for. It acts before a body is read, since a
 * refusal at the leader waits in the same queues as the work. Each shard has its own queue, so that one without a leader
 * can't take the others' room. A node has one of these for each kind of shard.
 */
public final class AdmissionController {
    /** A node that is idle, or has just started, counts on so many checkouts a second for each reactor. See {@link SpareTime}. */
    private static final double REACTOR_PACE_PER_S = 2000;

    private static final long PACE_AGE_MS = 50;

    private final int reactors;
    private final Map<Integer, PendingWrites> byShard = new HashMap<>();
    private final OwnerRouting routing;
    private final SpareTime spareTime;
    private double nodePacePerS;
    private long paceDueMs = Long.MIN_VALUE;

    /** @param turnMsAt see {@link TurnLengths#slowestMs} */
    public AdmissionController(int reactors, LongToDoubleFunction turnMsAt, long nowMs) {
        spareTime = new SpareTime(turnMsAt, nowMs);
        this.reactors = reactors;
        routing = new OwnerRouting(nowMs);
    }

    /**
     * The queue for one new piece of work.
     *
     * @param isLed whether this node leads the shard
     * @param shards how many there are of its kind
     */
    public synchronized PendingWrites queueOf(int shard, boolean isLed, int shards, long nowMs) {
        PendingWrites queue = byShard.get(shard);
        if (queue == null) {
            queue = new PendingWrites(REACTOR_PACE_PER_S * reactors / shards, nowMs);
            byShard.put(shard, queue);
        }
        boolean isRouted = routing.count(shard, isLed, shards, nowMs);
        if (nowMs >= paceDueMs) {
            measure(nowMs);
        }
        queue.expect(isRouted ? partOfNodePacePerS(isLed, shards) : 0);
        return queue;
    }

    private void measure(long nowMs) {
        paceDueMs = nowMs + PACE_AGE_MS;
        nodePacePerS = byShard.values().stream()
                .mapToDouble(queue -> queue.savesPerS(nowMs))
                .sum();
        double usualPerS =
                byShard.values().stream().mapToDouble(PendingWrites::usualPerS).sum();
        spareTime.look(
                byShard.values().stream().anyMatch(queue -> queue.isStrainedAt(nowMs)),
                usualPerS / (REACTOR_PACE_PER_S * reactors),
                nowMs);
        byShard.values().forEach(queue -> queue.heed(spareTime));
    }

    /** Another node's shard gets what a balancer would bring it, since that comes at once when its owner fails. */
    private double partOfNodePacePerS(boolean isLed, int shards) {
        if (!isLed) {
            return nodePacePerS / shards;
        }
        double coldPerS = spareTime.credit() * REACTOR_PACE_PER_S * Math.min(reactors, routing.ledShards());
        return Math.max(coldPerS, nodePacePerS) * routing.shareOfALedShard();
    }
}
