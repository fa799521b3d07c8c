package pay.tessaly.cluster.replica;

import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Keeps a replica on an impaired node from copying the state over and over. It would soon fall behind again, and each
 * copy costs its leader a snapshot. So it waits between copies, but only while it sees the shard commit without it: one
 * that is needed for a majority must not wait.
 */
final class CopyBackoff {
    private static final long WAIT_MS = 30_000;

    /** A shard that commits nothing for this long is idle, or is waiting for this replica. */
    private static final long STALLED_MS = 500;

    private static final long POLL_MS = 200;

    private final Reactor reactor;
    private final int shard;
    private long waitUntilMs = Long.MIN_VALUE;
    private long nextPollMs = Long.MIN_VALUE;
    private long sourceIndex = -1;
    private long progressSeenMs;

    CopyBackoff(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    void onCopied() {
        waitUntilMs = reactor.loop().nowMs() + WAIT_MS;
    }

    /**
     * It is asked again and again while the replica is behind. A poll doesn't wait for the last one, which may have
     * gone to a peer that has died.
     */
    boolean allowsCopyFrom(String address) {
        long nowMs = reactor.loop().nowMs();
        if (nowMs >= waitUntilMs || !reactor.view().health().isImpaired()) {
            return true;
        }
        if (nowMs >= nextPollMs) {
            nextPollMs = nowMs + POLL_MS;
            new RemoteReplica(reactor.router(), shard, address).appliedIndex(index -> {
                if (index != null) {
                    onSourceIndex(index, nowMs);
                }
            });
        }
        return false;
    }

    /** Silence shows no stall: this node's own slowness may cause it, and a silent peer would give no copy either. */
    private void onSourceIndex(long index, long askedMs) {
        if (index > sourceIndex) {
            sourceIndex = index;
            progressSeenMs = reactor.loop().nowMs();
        } else if (askedMs - progressSeenMs >= STALLED_MS) {
            waitUntilMs = Long.MIN_VALUE;
        }
    }
}
