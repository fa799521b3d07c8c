package pay.tessaly.engine.admission;

/**
 * The new work that one node has sent to one shard, and that isn't saved yet. All the node's reactors share it.
 *
 * <p>A write should wait no longer than {@link #TARGET_DELAY_MS} beyond what saving takes on an idle cluster. By Little's
 * law, that delay times the usual pace is the <em>room</em> in the queue. As in CoDel, a queue beyond its room isn't overload yet: a
 * stall leaves one too, but that drains. Only a queue that grows for longer than a stall starts the refusals.
 */
public final class PendingWrites {
    /** The wait that overload is held to. */
    static final long TARGET_DELAY_MS = 100;

    /** The longest hold-up that is waited out. It is under the time after which a router sends a call again. */
    public static final long STALL_MS = 750;

    /** With many shards, a few writes that come together would otherwise look like a queue. */
    private static final int MIN_ROOM = 32;

    /** Two thirds of a checkout's cost come a second after it is saved, so under overload a surge is felt too late. */
    private static final double MAX_RISE = 1.25;

    /** Overload is over once less than this share is refused. */
    private static final double OVERLOAD_SHARE = 0.05;

    /** The baseline rises by 5 ms a second until a save is as quick, so it follows a longer round trip. */
    private static final double BASELINE_RISE = 0.005;

    private static final long MAX_BASELINE_MS = 2 * TARGET_DELAY_MS;

    private static final long PACE_WINDOW_MS = 3000;
    private static final long NEVER = Long.MAX_VALUE;

    private final double minPacePerS;
    private final DecayingRate saves = new DecayingRate(PACE_WINDOW_MS);
    private final DecayingRate usual = new DecayingRate(30_000);
    private final DecayingRate refused = new DecayingRate(1000);
    private int waiting;
    private double riseTokens;
    private long updatedMs;
    private long electedMs = Long.MIN_VALUE;

    /** The quickest recent save. */
    private double baselineMs = TARGET_DELAY_MS;

    /** Since when the queue has been beyond its room, and the longest that it has been since. */
    private long fullSinceMs = NEVER;

    private int mostWaiting;

    PendingWrites(double minPacePerS, long nowMs) {
        this.minPacePerS = minPacePerS;
        updatedMs = nowMs;
    }

    public synchronized boolean admits(long nowMs) {
        advance(nowMs);
        double room = room();
        boolean full = waiting >= room;
        boolean overflowing = waiting >= room + pacePerS() * STALL_MS / 1000;
        if (overflowing || (full && hasOutgrownAStall(nowMs))) {
            startOverload();
        }
        if (overflowing) {
            return false;
        }
        if (isOverloaded() && (full || riseTokens < 1)) {
            refused.add(1);
            return false;
        }
        riseTokens = Math.max(0, riseTokens - 1);
        return true;
    }

    /** {@link #saved}, {@link #failed} or {@link #leaderChanged} must follow. */
    public synchronized void sent() {
        waiting++;
    }

    public synchronized void saved(long tookMs) {
        baselineMs = Math.min(baselineMs, (double) tookMs);
        saves.add(1);
        usual.add(1);
        failed(tookMs);
    }

    /** For any other answer, which may have come without a commit. With many shards, overload shows here before any queue is full. */
    public synchronized void failed(long tookMs) {
        if (tookMs > STALL_MS + 2 * baselineMs) {
            startOverload();
        }
        if (--waiting < room()) {
            fullSinceMs = NEVER;
        }
    }

    /**
     * The write waited for an election, which says nothing of the load. It counts towards the pace, or the room would
     * shrink just when the lost node's clients are on their way here. The new leader may be further away, too.
     */
    public synchronized void leaderChanged() {
        waiting--;
        saves.add(1);
        electedMs = updatedMs;
        baselineMs = Math.max(baselineMs, TARGET_DELAY_MS);
        refused.set(0);
        fullSinceMs = NEVER;
    }

    private void advance(long nowMs) {
        long elapsedMs = nowMs - updatedMs;
        if (elapsedMs > 0) {
            updatedMs = nowMs;
            saves.pass(elapsedMs);
            refused.pass(elapsedMs);
            riseTokens = Math.min(room(), riseTokens + MAX_RISE * pacePerS() * elapsedMs / 1000);
            usual.pass(elapsedMs);
            // Under overload no save is quick. But if refusing only lowers the pace, the delay wasn't a queue.
            if (!isOverloaded() || saves.perS() < (1 - OVERLOAD_SHARE) * usual.perS()) {
                baselineMs = Math.min(MAX_BASELINE_MS, baselineMs + BASELINE_RISE * elapsedMs);
            }
        }
    }

    private boolean hasOutgrownAStall(long nowMs) {
        mostWaiting = fullSinceMs == NEVER ? waiting : Math.max(mostWaiting, waiting);
        fullSinceMs = Math.min(fullSinceMs, nowMs);
        return waiting == mostWaiting && nowMs - fullSinceMs > STALL_MS;
    }

    private void startOverload() {
        if (updatedMs > electedMs + PACE_WINDOW_MS) {
            refused.set(Math.max(refused.perS(), pacePerS()));
        }
    }

    private boolean isOverloaded() {
        return refused.perS() > OVERLOAD_SHARE * pacePerS();
    }

    private double pacePerS() {
        return Math.max(minPacePerS, saves.perS());
    }

    /** The baseline counts twice, since a write may first wait for the round before its own. */
    private double room() {
        return Math.max(MIN_ROOM, pacePerS() * (TARGET_DELAY_MS + 2 * baselineMs) / 1000);
    }
}
