package pay.tessaly.cluster.replica;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.cluster.placement.ReplicaStatus;

/**
 * Whether a node is shutting down, and which of its leaders may go now. Busy ones go one at a time, since in a rolling
 * restart the peer that takes them has only just started. Any thread may use it.
 */
public final class Departure {
    static final long GAP_MS = 2500;
    /** State machine managers commonly kill a process 30 s after they asked it to stop. */
    static final long MAX_PACED_MS = 18_000;

    private final Set<Integer> released = ConcurrentHashMap.newKeySet();
    private volatile boolean begun;
    private boolean pacing;
    private boolean heldBack;
    private long askedMs = Long.MAX_VALUE;
    private long nextMs;
    private long lastMs;

    public void begin() {
        begun = true;
    }

    public boolean hasBegun() {
        return begun;
    }

    /**
     * Whether this node's replica of the shard would wait for no silent peer at its next start, or nothing can be done about it.
     * If not, the node is held back for as long as such a peer must be silent.
     */
    synchronized void setReleased(int shard, boolean isReleased, long nowMs) {
        askedMs = Math.min(askedMs, nowMs);
        if (isReleased) {
            released.add(shard);
        } else {
            released.remove(shard);
            heldBack |= nowMs - askedMs < RollCall.SILENT_MS;
        }
    }

    /** Whether the node should go on running for this replica's sake. */
    public boolean waitsFor(ReplicaStatus replica) {
        return replica.leading() || (replica.epoch() > 0 && !released.contains(replica.shard()));
    }

    /** A busy leader that is told yes must hand over. */
    synchronized boolean letsBusyLeaderGo(long nowMs) {
        if (!pacing) {
            pacing = true;
            nextMs = nowMs;
            lastMs = nowMs + MAX_PACED_MS;
        }
        if (nowMs < nextMs) {
            heldBack = true;
            return false;
        }
        nextMs = Math.min(nowMs + GAP_MS, lastMs);
        return true;
    }

    /** Whether a leader was told to wait, or a replica has waited for a silent peer, since the last call. */
    public synchronized boolean takeHeldBack() {
        boolean was = heldBack;
        heldBack = false;
        return was;
    }
}
