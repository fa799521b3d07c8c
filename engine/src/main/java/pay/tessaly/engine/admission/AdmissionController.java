package pay.tessaly.engine.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToDoubleFunction;
import pay.tessaly.cluster.host.ReactorRoles;

/**
 * Turns away, at the node that is asked, the work that the cluster has no time for. It acts before a body is read, since a
 * refusal at the leader waits in the same queues as the work. Each shard has its own queue, so that one without a leader
 * can't take the others' room. A node has one of these for each kind of shard.
 */
public final class AdmissionController {
    /** Any reactor can save this many checkouts a second, so a node that is idle, or has just started, counts on as many. */
    private static final double REACTOR_PACE_PER_S = 2000;

    /** Of an even share of the node's pace. The first queue to refuse would otherwise take all of a mild overload, until it had no pace left. */
    private static final double FAIR_PART = 0.75;

    /** Each turn of a loop costs about as much as six checkouts, however fast the machine. With fewer in it, that is over a tenth. */
    private static final double CHECKOUTS_A_TURN = 60;

    /** A checkout then waits under half a second, so shorter turns aren't worth a refusal. */
    private static final double SHORT_TURN_MS = 12;

    /** Large carts make up for a turn's cost in far smaller numbers. */
    private static final double LONG_TURN_MS = 25;

    private static final long PACE_AGE_MS = 50;

    private final int reactors;
    private final Map<Integer, PendingWrites> byShard = new HashMap<>();
    private final OwnerRouting routing;
    private final LongToDoubleFunction turnMsAt;
    private volatile double nodePacePerS;
    private long paceDueMs = Long.MIN_VALUE;

    /** @param turnMsAt see {@link TurnLengths#slowestMs} */
    public AdmissionController(int reactors, LongToDoubleFunction turnMsAt, long nowMs) {
        this.turnMsAt = turnMsAt;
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
            queue = new PendingWrites(REACTOR_PACE_PER_S * reactors / shards, this::strain, nowMs);
            byShard.put(shard, queue);
        }
        boolean isRouted = routing.count(shard, isLed, shards, nowMs);
        measurePace(nowMs);
        double fairPerS = FAIR_PART * nodePacePerS / shards;
        queue.expect(isRouted ? partOfNodePacePerS(isLed, shards) : 0, fairPerS);
        return queue;
    }

    private double strain(long nowMs) {
        double fullTurnMs = 1000 * CHECKOUTS_A_TURN * new ReactorRoles(reactors).pairs() / nodePacePerS;
        return turnMsAt.applyAsDouble(nowMs) / Math.clamp(fullTurnMs, SHORT_TURN_MS, LONG_TURN_MS);
    }

    private void measurePace(long nowMs) {
        if (nowMs >= paceDueMs) {
            paceDueMs = nowMs + PACE_AGE_MS;
            nodePacePerS = byShard.values().stream()
                    .mapToDouble(queue -> queue.savesPerS(nowMs))
                    .sum();
        }
    }

    /** Another node's shard gets what a balancer would bring it, since that comes at once when its owner fails. */
    private double partOfNodePacePerS(boolean isLed, int shards) {
        if (!isLed) {
            return nodePacePerS / shards;
        }
        double coldPerS = REACTOR_PACE_PER_S * Math.min(reactors, routing.ledShards());
        return Math.max(coldPerS, nodePacePerS) * routing.shareOfALedShard();
    }
}
