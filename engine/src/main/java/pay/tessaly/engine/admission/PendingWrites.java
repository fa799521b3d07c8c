package pay.tessaly.engine.admission;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The new work that one node has sent to one shard, and that isn't saved yet. All the node's reactors share it.
 *
 * <p>A write should wait no longer than {@link #TARGET_DELAY_MS} beyond what saving takes on an idle cluster. By Little's
 * law, that delay times the usual pace is the <em>room</em> in the queue. As in CoDel, a queue beyond its room isn't overload yet: a
 * stall leaves one too, but that drains. Only a queue that grows for longer than a stall starts the refusals.
 *
 * <p>How far it may go beyond its room is its <em>patience</em>, which refusals and a full queue use up, and calm brings back. Otherwise a
 * load just over capacity would pass for one stall after another, and what is accepted would always wait as long as in one.
 *
 * <p>A stall also shows as a silence, in which nothing is saved. A queue that grows while saves go on is no stall, so it
 * may go beyond its room by little more than the longest recent silence. The silence may be the clients' own, before a burst.
 *
 * <p>A queue that stays half empty while nothing is refused shows <em>slack</em>. That ends an overload, and earns patience as fast
 * as it passes. Otherwise each later stall or burst would bring enough refusals to keep a cluster overloaded that has time to spare.
 */
public final class PendingWrites {
    /** The wait that overload is held to. */
    static final long TARGET_DELAY_MS = 100;

    /** The longest hold-up that is waited out. It is under the time after which a router sends a call again. */
    public static final long STALL_MS = 750;

    /** With many shards, a few writes that come together would otherwise look like a queue. */
    private static final int MIN_ROOM = 32;

    /** What is left of that at a node without {@linkplain SpareTime credit}. */
    private static final int ROOM_TO_SHOW_A_PACE = 4;

    /** Two thirds of a checkout's cost come a second after it is saved, so under overload a surge is felt too late. */
    private static final double MAX_RISE = 1.25;

    /** Overload is over once less than this share is refused. */
    private static final double OVERLOAD_SHARE = 0.05;

    /** The baseline rises by 15 ms a second until a save is as quick, so it follows a longer round trip. */
    private static final double BASELINE_RISE = 0.015;

    private static final long UNKNOWN_BASELINE_MS = 200;
    private static final long MAX_BASELINE_MS = 250;

    /** A stall's queue must drain by 150 ms a second. Calm earns a whole stall's worth again in 15 s. */
    private static final double PATIENCE_FALL = 0.15;

    private static final double PATIENCE_RISE = 0.05;

    /** A refusal costs the time of this many saves, so patience is lost while over 1.25% is refused. */
    private static final double REFUSAL_COST = 4;

    private static final long PACE_WINDOW_MS = 3000;
    private static final long NEVER = Long.MAX_VALUE;

    private final double minPacePerS;
    private final DecayingRate saves = new DecayingRate(PACE_WINDOW_MS);
    private final DecayingRate usual = new DecayingRate(30_000);
    private final DecayingRate refused = new DecayingRate(1000);
    private final Map<String, QueueShare> sharesByKind = new ConcurrentHashMap<>();
    private final List<QueueShare> shares = new CopyOnWriteArrayList<>();
    private volatile double expectedPerS;
    private double credit = 1;
    private boolean hasSpareTime;
    private int waiting;
    private double riseTokens;
    private long updatedMs;
    private long electedMs = Long.MIN_VALUE;
    private long slowMs = Long.MIN_VALUE;

    /** The quickest recent save. */
    private double baselineMs = UNKNOWN_BASELINE_MS;

    /** Since when the queue has been beyond its room, and the longest that it has been since. */
    private long fullSinceMs = NEVER;

    private int mostWaiting;
    private double patienceMs = STALL_MS;

    /** When the queue last showed that it has no slack. */
    private long pressedMs;
    /** When a write last ended. */
    private long progressMs;

    private double longestSilenceMs = STALL_MS;

    PendingWrites(double minPacePerS, long nowMs) {
        this.minPacePerS = minPacePerS;
        updatedMs = nowMs;
        pressedMs = nowMs;
        progressMs = nowMs;
    }

    /** @param waitsStallsOut false for a kind whose burst would leave the shard no time for new checkouts. It keeps within the room */
    public QueueShare share(String kind, boolean waitsStallsOut) {
        QueueShare known = sharesByKind.get(kind);
        return known != null
                ? known
                : sharesByKind.computeIfAbsent(kind, _ -> {
                    var added = new QueueShare(this, shares, waitsStallsOut);
                    shares.add(added);
                    return added;
                });
    }

    /** A pace that it may count on, whatever its own past. See {@link OwnerRouting}. */
    void expect(double perS) {
        expectedPerS = perS;
    }

    synchronized void heed(SpareTime node) {
        credit = node.credit();
        hasSpareTime = node.isAmple();
    }

    /** Whether it has just been overloaded, or had a slow answer. */
    synchronized boolean isStrainedAt(long nowMs) {
        return nowMs - STALL_MS < (isOverloaded() ? updatedMs : slowMs);
    }

    /** It leaves the queue as it is, since the time since its last use would otherwise count as a silence. */
    synchronized double savesPerS(long nowMs) {
        return saves.perS() * Math.exp((double) Math.min(0, updatedMs - nowMs) / PACE_WINDOW_MS);
    }

    /** Over half a minute, which no stall lowers by much. */
    synchronized double usualPerS() {
        return usual.perS();
    }

    synchronized boolean hasRoom(long nowMs) {
        advance(nowMs);
        return waiting < room();
    }

    public synchronized boolean admits(long nowMs) {
        advance(nowMs);
        double room = room();
        boolean full = waiting >= room;
        double excessMs = (waiting - room) * 1000 / pacePerS();
        if (excessMs >= STALL_MS || (full && hasOutgrownAStall(nowMs))) {
            startOverload();
        }
        if (excessMs >= allowedExcessMs() || (isOverloaded() && (full || riseTokens < 1))) {
            refused.add(1);
            pressedMs = updatedMs;
            patienceMs = Math.max(0, patienceMs - REFUSAL_COST * 1000 / pacePerS());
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
        slowMs = tookMs > STALL_MS / 2 ? updatedMs : slowMs;
        progressMs = updatedMs;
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
        baselineMs = Math.max(baselineMs, UNKNOWN_BASELINE_MS);
        refused.set(0);
        patienceMs = STALL_MS;
        longestSilenceMs = STALL_MS;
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
            updatePatience(elapsedMs);
            noteSlack(elapsedMs);
            longestSilenceMs = Math.clamp(
                    Math.max(longestSilenceMs - PATIENCE_FALL * elapsedMs, (double) (nowMs - progressMs)), 0, STALL_MS);
            // Under overload no save is quick.
            // But if the node has time to spare, or refusing only lowers the pace, the delay isn't a queue.
            if (!isOverloaded() || hasSpareTime || saves.perS() < (1 - OVERLOAD_SHARE) * usual.perS()) {
                baselineMs = Math.min(MAX_BASELINE_MS, baselineMs + BASELINE_RISE * elapsedMs);
            }
        }
    }

    private double allowedExcessMs() {
        return Math.min(patienceMs, TARGET_DELAY_MS + baselineMs + longestSilenceMs);
    }

    private void updatePatience(long elapsedMs) {
        if (fullSinceMs == NEVER) {
            patienceMs = Math.min(STALL_MS, patienceMs + PATIENCE_RISE * elapsedMs);
        } else if (updatedMs - fullSinceMs > STALL_MS) {
            patienceMs = Math.max(0, patienceMs - PATIENCE_FALL * elapsedMs);
        }
    }

    private void noteSlack(long elapsedMs) {
        // At a node that has lost its credit, a gap may be only one of its own turns.
        if (waiting > room() / 2 || credit < 0.5) {
            pressedMs = updatedMs;
        } else if (updatedMs - pressedMs >= TARGET_DELAY_MS) {
            refused.set(0);
            patienceMs = Math.min(STALL_MS, patienceMs + elapsedMs);
        }
    }

    private boolean hasOutgrownAStall(long nowMs) {
        mostWaiting = fullSinceMs == NEVER ? waiting : Math.max(mostWaiting, waiting);
        fullSinceMs = Math.min(fullSinceMs, nowMs);
        return waiting == mostWaiting && nowMs - fullSinceMs > STALL_MS + baselineMs;
    }

    private void startOverload() {
        pressedMs = updatedMs;
        if (updatedMs > electedMs + PACE_WINDOW_MS) {
            refused.set(Math.max(refused.perS(), pacePerS()));
        }
    }

    private boolean isOverloaded() {
        return refused.perS() > OVERLOAD_SHARE * pacePerS();
    }

    private double pacePerS() {
        return Math.max(Math.max(credit * minPacePerS, expectedPerS), saves.perS());
    }

    /**
     * The baseline counts only once. Under load the quickest save takes a round, which is half of the wait that the room
     * allows, so twice the baseline would let each raise the other without end.
     *
     * <p>Nodes near their capacity work in large batches, which a few refusals don't shorten. So while little is refused,
     * a save is taken to need the target delay at least.
     */
    private double room() {
        double batchesMs = TARGET_DELAY_MS * (1 - refused.perS() / pacePerS());
        return Math.max(
                Math.max(ROOM_TO_SHOW_A_PACE, credit * MIN_ROOM),
                pacePerS() * (TARGET_DELAY_MS + Math.max(baselineMs, batchesMs)) / 1000);
    }
}
