package pay.tessaly.cluster.raft;

import static pay.tessaly.cluster.raft.Consensus.HEARTBEAT_TIMEOUT_MS;

import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.host.Loop;

/**
 * A follower's failure detector. It gives the leader up before the heartbeat timeout: at once if their connection closes, and
 * otherwise after a silence that is twice as long as any of late. So where disks are slow, hosts starved or zones far apart, it
 * soon waits the whole timeout.
 *
 * <p>No safety rests on it: see {@link EarlierLeases}. A wrong guess costs nothing unless a majority makes it together, and
 * then one election.
 */
final class LeaderWatch {
    /** A leader that waits for an answer repeats its append within 250 ms. */
    private static final long LEAST_SILENCE_MS = 275;

    /** A gap is remembered for this long, and at most twice as long. */
    private static final long MEMORY_MS = 15_000;

    /** A dead leader's last packets may still come by another connection. For so long, they don't revive it. */
    static final long STRAGGLERS_MS = 100;

    private static final long SILENCE_AFTER_CLOSING_MS = 10;

    /** A proxy may reset every connection again and again, so a closing is believed only once in this time. */
    private static final long CLOSINGS_APART_MS = 15_000;

    /**
     * A timer that is later than this shows that this process was frozen. It then reads the heartbeats that have come
     * meanwhile before it gives the leader up.
     */
    private static final long OWN_STALL_MS = 50;

    private final Loop loop;
    private final BooleanSupplier isFollowing;
    private final Runnable giveUp;

    private long heardMs;
    private boolean expectsMore;
    private boolean gaveUp;
    private long gaveUpMs;
    private long longestGapMs;
    private long longestGapBeforeMs;
    private long remembersSinceMs;
    private long closedMs;
    private long looks;
    private boolean isLooking;

    /** @param isFollowing whether it has a leader, and may give that up early */
    LeaderWatch(Loop loop, BooleanSupplier isFollowing, Runnable giveUp) {
        this.loop = loop;
        this.isFollowing = isFollowing;
        this.giveUp = giveUp;
        heardMs = loop.nowMs();
        remembersSinceMs = heardMs;
        closedMs = heardMs - CLOSINGS_APART_MS;
    }

    void onHeard() {
        long nowMs = loop.nowMs();
        if (nowMs - remembersSinceMs >= MEMORY_MS) {
            longestGapBeforeMs = nowMs - remembersSinceMs < 2 * MEMORY_MS ? longestGapMs : 0;
            longestGapMs = 0;
            remembersSinceMs = nowMs;
        }
        if (expectsMore) {
            longestGapMs = Math.max(longestGapMs, nowMs - heardMs);
        }
        heardMs = nowMs;
        expectsMore = true;
        gaveUp = false;
        if (!isLooking) {
            lookIn(patienceMs());
        }
    }

    void expectNoLeader() {
        gaveUp = true;
        gaveUpMs = loop.nowMs();
    }

    /** It hears no leader while it leads, and that time must not count as a silence which lengthens its timeout. */
    void onElected() {
        expectsMore = false;
    }

    void onConnectionClosed() {
        if (loop.nowMs() - closedMs >= CLOSINGS_APART_MS) {
            closedMs = loop.nowMs();
            lookIn(0);
        }
    }

    /** When it last heard a leader, or started. It has renewed no lease since. */
    long heardMs() {
        return heardMs;
    }

    /** How long it will still stand by the last leader that it heard. From when it has given that up, zero or less. */
    long loyalForMs() {
        return (gaveUp ? gaveUpMs : heardMs + HEARTBEAT_TIMEOUT_MS) - loop.nowMs();
    }

    private long patienceMs() {
        return loop.nowMs() - closedMs < STRAGGLERS_MS
                ? SILENCE_AFTER_CLOSING_MS
                : Math.clamp(2 * Math.max(longestGapMs, longestGapBeforeMs), LEAST_SILENCE_MS, HEARTBEAT_TIMEOUT_MS);
    }

    private void lookIn(long delayMs) {
        long look = ++looks;
        long dueMs = loop.nowMs() + delayMs;
        isLooking = true;
        loop.schedule(delayMs, () -> {
            if (look == looks) {
                isLooking = false;
                look(loop.nowMs() - dueMs);
            }
        });
    }

    private void look(long lateMs) {
        if (!isFollowing.getAsBoolean() || loyalForMs() <= 0) {
            return;
        }
        long leftMs = Math.max(heardMs + patienceMs() - loop.nowMs(), lateMs > OWN_STALL_MS ? OWN_STALL_MS : 0);
        if (leftMs > 0) {
            lookIn(leftMs);
        } else {
            giveUpNow();
        }
    }

    /**
     * The leader says that it has stepped down. One that can send but not receive is heard until then, so without this
     * its followers would only now begin to count its silence.
     */
    void onLeaderSteppedDown() {
        if (isFollowing.getAsBoolean() && loyalForMs() > 0) {
            giveUpNow();
        }
    }

    private void giveUpNow() {
        gaveUp = true;
        gaveUpMs = loop.nowMs();
        giveUp.run();
    }
}
