package pay.tessaly.cluster.replica;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Keeps a replica on an impaired node from copying the state over and over. It would soon fall behind again, and each
 * copy costs its leader a snapshot. So it waits between copies, but only while it sees the shard commit without it: one
 * that is needed for a majority must not wait.
 */
final class CopyBackoff {
    private static final long WAIT_MS = 30_000;

    /** A shard that isn't seen to commit for this long is idle, or is waiting for this replica. */
    private static final long STALLED_MS = 1000;

    private static final long POLL_MS = 200;

    private final Reactor reactor;
    private final int shard;
    private long waitUntilMs = Long.MIN_VALUE;
    private long nextPollMs = Long.MIN_VALUE;
    private long stalledAtMs;
    private long sourceIndex;

    CopyBackoff(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    void onCopied() {
        waitUntilMs = reactor.loop().nowMs() + WAIT_MS;
        stalledAtMs = Long.MAX_VALUE;
    }

    /** It is asked again and again while the replica is behind. Only answers prolong the wait, so a dead peer can't. */
    boolean allowsCopyFrom(String address) {
        long nowMs = reactor.loop().nowMs();
        stalledAtMs = Math.min(stalledAtMs, nowMs + STALLED_MS);
        if (nowMs >= Math.min(waitUntilMs, stalledAtMs)
                || !reactor.view().health().isImpaired()
                || !reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_3)) {
            return true;
        }
        if (nowMs >= nextPollMs) {
            nextPollMs = nowMs + POLL_MS;
            new RemoteReplica(reactor.router(), shard, address).appliedIndex(this::onSourceIndex);
        }
        return false;
    }

    private void onSourceIndex(long index) {
        if (index > sourceIndex) {
            sourceIndex = index;
            stalledAtMs = reactor.loop().nowMs() + STALLED_MS;
        }
    }
}
