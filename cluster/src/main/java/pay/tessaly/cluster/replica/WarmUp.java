package pay.tessaly.cluster.replica;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Whether a node that has just started is still warming its code up, and so leaves the leaders and the clients to its peers. It does
 * that only while they are seen to carry a heavy load without it. It votes and stands as usual, so no shard ever waits for it.
 * Any thread may use it.
 */
public final class WarmUp {
    /** A node that takes longer is missed more than it would hurt. */
    public static final long MAX_HOLD_MS = 20_000;

    /** Of log, which is about 50 checkouts a second. They would notice a rehearsal, and warm their leader up themselves. */
    private static final long TRADE_BYTES_PER_S = 32 << 10;

    /** About 1,000 checkouts a second. A cold node keeps up with fewer. */
    private static final long HEAVY_BYTES_PER_S = 640 << 10;

    /** The first may have seen only a moment of the load. */
    private static final int UPDATES_TO_MEASURE = 2;

    /** By then a joint start is over, and its clients have ended the warm-up if there are any. */
    private static final long JOINT_START_MS = 10_000;

    private final AtomicLong appliedBytes = new AtomicLong();
    private volatile boolean isUnderWay;
    private volatile boolean holdsBack;
    private volatile boolean hasFollowed;
    private volatile boolean hasLed;
    private volatile boolean hasColdPeers;
    private volatile boolean mayBeJointStart;
    private final AtomicInteger updatesAsFollower = new AtomicInteger();
    private long beganMs;
    private long updatedMs;
    private long lastBytesPerS;

    /** @param isRestart whether the node is a member already */
    public synchronized void begin(long nowMs, boolean isRestart) {
        isUnderWay = true;
        mayBeJointStart = isRestart;
        beganMs = nowMs;
        updatedMs = nowMs;
    }

    public void end() {
        isUnderWay = false;
    }

    public boolean isUnderWay() {
        return isUnderWay;
    }

    /**
     * Whether the warm-up must not start yet. After a joint start every client waits for the logs' replay, which takes about twice as long
     * beside a rehearsal that is setting itself up, even at a low priority.
     */
    public boolean mustWait() {
        return isUnderWay && mayBeJointStart && (hasColdPeers || !(hasFollowed || hasLed));
    }

    /** Whether this node should be given no leaders and no clients yet. A follower first takes a second to measure the load. */
    public boolean holdsBack() {
        return isUnderWay
                && !hasColdPeers
                && (holdsBack || (hasFollowed && !hasLed && updatesAsFollower.get() < UPDATES_TO_MEASURE));
    }

    /** Most of a shard's nodes have started together. Their old logs would pass for a load, and one cold node would get every leader. */
    void onJointStart() {
        hasColdPeers = true;
    }

    void onCommitted(int bytes, boolean asLeader) {
        if (!isUnderWay) {
            return;
        }
        appliedBytes.addAndGet(bytes);
        if (asLeader) {
            hasLed = true;
        } else {
            hasFollowed = true;
        }
    }

    /** @param leads whether this node leads a shard that carries payments */
    public synchronized void update(boolean leads, long nowMs) {
        if (!isUnderWay) {
            return;
        }
        long bytesPerS = 1000 * appliedBytes.getAndSet(0) / Math.max(1, nowMs - updatedMs);
        // A single burst may be a new leader's old log. After a joint start, that says that clients are waiting.
        boolean leadsTrade = leads && Math.min(bytesPerS, lastBytesPerS) >= TRADE_BYTES_PER_S;
        if (leadsTrade || (hasColdPeers && bytesPerS >= HEAVY_BYTES_PER_S)) {
            end();
        }
        holdsBack = !leads && Math.max(bytesPerS, lastBytesPerS) >= HEAVY_BYTES_PER_S && nowMs - beganMs < MAX_HOLD_MS;
        if (hasFollowed) {
            updatesAsFollower.incrementAndGet();
        }
        mayBeJointStart &= nowMs - beganMs < JOINT_START_MS;
        lastBytesPerS = bytesPerS;
        updatedMs = nowMs;
    }
}
