package pay.tessaly.server.api;

/**
 * Turns away, on one lane, the checkouts that the cluster has no time for, before their bodies are read. It is open unless
 * saving has lately been slow. Then a shard's queue must have room. After a refusal or a very slow save, the intake may also rise
 * only gradually: most of a checkout's work comes a second after it is saved, so a surge is felt too late to stop it.
 * A rise alone is no overload, since clients also come over from a node that leaves.
 */
final class Door {
    private static final double AVERAGE_OVER_MS = 3000;
    private static final double MAX_RISE = 1.25;

    /** Any lane can do this much. */
    private static final double MIN_PER_MS = 2;

    /** A lane gets a share of the clients at once when its node starts, or another fails. This many let its average catch up. */
    private static final double NEW_CLIENTS_TOKENS = 20_000;

    /** What arrived during a pause of this length still gets in. */
    private static final double BURST_MS = 400;

    /** A stall fills the queues as overload does. So this much of the usual traffic may overfill them, and then only a share of it. */
    private static final double OVERFILL_MS = 600;

    private static final double OVERFILL_SHARE = 0.05;

    private final Queues queues;
    private double averagePerMs;
    private double tokens = NEW_CLIENTS_TOKENS;
    private double overfills;
    private long updatedMs;
    private long refusingUntilMs = Long.MIN_VALUE;

    Door(Queues queues, long nowMs) {
        this.queues = queues;
        updatedMs = nowMs;
    }

    Queues queues() {
        return queues;
    }

    /** A shard has changed leaders, so its last one may be gone, and that node's clients on their way here. */
    void expectNewClients() {
        tokens = Math.max(tokens, NEW_CLIENTS_TOKENS);
    }

    /** @param shards how many there are of its kind */
    boolean admits(int shard, int shards, long nowMs) {
        if (nowMs > updatedMs) {
            averagePerMs *= Math.exp((updatedMs - nowMs) / AVERAGE_OVER_MS);
            double allowedPerMs = Math.max(MIN_PER_MS, MAX_RISE * averagePerMs);
            tokens += Math.clamp(allowedPerMs * BURST_MS - tokens, 0, allowedPerMs * (nowMs - updatedMs));
            updatedMs = nowMs;
        }
        boolean slow = queues.wereSlowLately(nowMs);
        boolean overloaded = nowMs < refusingUntilMs || queues.wereVerySlowLately(nowMs);
        boolean surging = slow && overloaded && tokens < 1;
        boolean overfilling = slow && queues.isFull(shard, shards);
        if (surging || (overfilling && overfills < 1)) {
            refusingUntilMs = nowMs + Queues.LATELY_MS;
            return false;
        }
        if (overfilling) {
            overfills--;
        } else {
            overfills = Math.min(averagePerMs * OVERFILL_MS, overfills + OVERFILL_SHARE);
            tokens = Math.max(0, tokens - 1);
            averagePerMs += 1 / AVERAGE_OVER_MS;
        }
        return true;
    }
}
