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
    /** Any reactor can save this many checkouts of four legs a second, so a node that is idle, or has just started, counts on as many. */
    private static final double REACTOR_PACE_PER_S = 2000;

    /** Of an even share of the node's pace. The first queue to refuse would otherwise take all of a mild overload, until it had no pace left. */
    private static final double FAIR_PART = 0.75;

    /** Each turn of a loop costs about as much as six checkouts, however fast the machine. With fewer in it, that is over a tenth. */
    private static final double CHECKOUTS_A_TURN = 60;

    /** A checkout then waits under half a second, so shorter turns aren't worth a refusal. */
    private static final double SHORT_TURN_MS = 12;

    /** What a checkout costs besides its legs, in legs. */
    private static final int LEGS_OF_THE_REST = 4;

    private static final int USUAL_LEGS = 4;
    private static final double AVERAGE_OVER_ORDERS = 50;

    private static final long PACE_AGE_MS = 50;

    private final int reactors;
    private final Map<Integer, PendingWrites> byShard = new HashMap<>();
    private final OwnerRouting routing;
    private final LongToDoubleFunction turnMsAt;
    private volatile double nodePacePerS;
    private volatile double meanLegs = USUAL_LEGS;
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
            queue = new PendingWrites(this::strain, nowMs);
            byShard.put(shard, queue);
        }
        boolean isRouted = routing.count(shard, isLed, shards, nowMs);
        measurePace(nowMs);
        double evenPerS = Math.max(coldPerS(reactors), FAIR_PART * nodePacePerS) / shards;
        queue.expect(isRouted ? Math.max(evenPerS, partOfNodePacePerS(isLed, shards)) : evenPerS);
        return queue;
    }

    /** For each order that is let in. Its legs cost little to save, and nearly all that follows, so no queue shows them in time. */
    public synchronized void countOrder(int legs) {
        meanLegs += (legs - meanLegs) / AVERAGE_OVER_ORDERS;
    }

    /** How many checkouts of four legs a recent order is worth. */
    private double orderWeight() {
        return Math.max(1, (LEGS_OF_THE_REST + meanLegs) / (LEGS_OF_THE_REST + USUAL_LEGS));
    }

    private double coldPerS(int busyReactors) {
        return REACTOR_PACE_PER_S * busyReactors / orderWeight();
    }

    private double strain(long nowMs) {
        double loopPerS =
                orderWeight() * Math.max(coldPerS(reactors), nodePacePerS) / new ReactorRoles(reactors).pairs();
        return turnMsAt.applyAsDouble(nowMs) / Math.max(SHORT_TURN_MS, 1000 * CHECKOUTS_A_TURN / loopPerS);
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
        return Math.max(coldPerS(Math.min(reactors, routing.ledShards())), nodePacePerS) * routing.shareOfALedShard();
    }
}
