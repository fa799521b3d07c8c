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

    /** A shard that commits nothing for this long is idle, or is waiting for this replica. */
    private static final long POLL_MS = 250;

    private final Reactor reactor;
    private final int shard;
    private long waitUntilMs = Long.MIN_VALUE;
    private boolean polling;

    CopyBackoff(Reactor reactor, int shard) {
        this.reactor = reactor;
        this.shard = shard;
    }

    void onCopied() {
        waitUntilMs = reactor.loop().nowMs() + WAIT_MS;
    }

    /** It is asked again and again while the replica is behind. */
    boolean allowsCopyFrom(String address) {
        boolean waits = reactor.loop().nowMs() < waitUntilMs
                && reactor.view().health().isImpaired()
                && reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_3);
        if (waits && !polling) {
            poll(new RemoteReplica(reactor.router(), shard, address));
        }
        return !waits;
    }

    private void poll(RemoteReplica source) {
        polling = true;
        source.appliedIndex(before -> reactor.loop().schedule(POLL_MS, () -> source.appliedIndex(after -> {
            polling = false;
            if (after <= before) {
                waitUntilMs = Long.MIN_VALUE;
            }
        })));
    }
}
