package pay.tessaly.server.api;

/**
 * Turns away, on one lane, the checkouts that the cluster has no time for, before their bodies are read. It is open unless
 * saving has lately been slow. Then a shard's queue must have room, and the intake may rise only gradually: most of a
 * checkout's work comes a second after it is saved, so by the time that a surge is felt, too much has been let in.
 */
final class Door {
    private static final double AVERAGE_OVER_MS = 3000;
    private static final double MAX_RISE = 1.25;

    /** Any lane can do this much. */
    private static final double MIN_PER_MS = 2;

    /** A node that has just started is given its share of the clients at once, which is no surge. Its average takes this long to show that. */
    private static final long LEARNING_MS = 10_000;

    /** What arrived during a pause of this length still gets in. */
    private static final double BURST_MS = 400;

    /** A stall fills the queues as overload does. So this much of the usual traffic may overfill them, and then only a share of it. */
    private static final double OVERFILL_MS = 600;

    private static final double OVERFILL_SHARE = 0.05;

    private final Queues queues;
    private double averagePerMs;
    private double tokens = MIN_PER_MS * BURST_MS;
    private double overfills;
    private long updatedMs;
    private long firstMs = Long.MAX_VALUE;

    Door(Queues queues, long nowMs) {
        this.queues = queues;
        updatedMs = nowMs;
    }

    Queues queues() {
        return queues;
    }

    /** @param shards how many there are of its kind */
    boolean admits(int shard, int shards, long nowMs) {
        if (nowMs > updatedMs) {
            averagePerMs *= Math.exp((updatedMs - nowMs) / AVERAGE_OVER_MS);
            double allowedPerMs = Math.max(MIN_PER_MS, MAX_RISE * averagePerMs);
            tokens = Math.min(allowedPerMs * BURST_MS, tokens + allowedPerMs * (nowMs - updatedMs));
            updatedMs = nowMs;
        }
        boolean slow = queues.wereSlowLately(nowMs);
        firstMs = Math.min(firstMs, nowMs);
        boolean surging = slow && tokens < 1 && nowMs - firstMs >= LEARNING_MS;
        boolean overfilling = slow && queues.isFull(shard, shards);
        if (surging || (overfilling && overfills < 1)) {
            return false;
        }
        overfills = Math.min(averagePerMs * OVERFILL_MS, overfills + (overfilling ? -1 : OVERFILL_SHARE));
        tokens = Math.max(0, tokens - 1);
        averagePerMs += 1 / AVERAGE_OVER_MS;
        return true;
    }
}
