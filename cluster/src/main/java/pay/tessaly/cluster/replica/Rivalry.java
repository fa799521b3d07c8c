package pay.tessaly.cluster.replica;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Ends a contest for a replica id. A replica that loses its {@link Claim} starts again, since the winner may be a dead run whose message
 * was slow. But two live processes behind one address, which the directory can't tell apart, would then take turns for ever. The
 * older is the first to lose often enough, and stops.
 *
 * <p>The node's first shard decides. Each shard's contest has its own order of turns, so if all had one limit, each process could
 * reach it on another shard, and both would stop. The other shards' higher limit ends a contest that the first has no part in.
 */
final class Rivalry {
    private static final Logger LOG = LoggerFactory.getLogger(Rivalry.class);
    private static final int MAX_LOSSES_OF_FIRST_SHARD = 3;
    private static final int MAX_LOSSES_OF_OTHERS = 6;
    private static final long FORGOTTEN_MS = 60_000;

    private final Reactor reactor;
    private final String node;
    private final int shard;
    private int losses;
    private long lostMs;

    Rivalry(Reactor reactor, String node, int shard) {
        this.reactor = reactor;
        this.node = node;
        this.shard = shard;
    }

    void onClaimLost() {
        long nowMs = reactor.loop().nowMs();
        losses = nowMs - lostMs > FORGOTTEN_MS ? 1 : losses + 1;
        lostMs = nowMs;
        if (losses >= (isFirstShard() ? MAX_LOSSES_OF_FIRST_SHARD : MAX_LOSSES_OF_OTHERS)) {
            throw Dismissal.ofNamesake(node);
        }
        LOG.warn("another process named {} has claimed this replica of shard {}, so it starts again", node, shard);
    }

    private boolean isFirstShard() {
        return reactor.view().placement().workingShards().stream()
                .noneMatch(other -> other.id() < shard && other.replicaIdOf(node) != Shard.NO_REPLICA_ID);
    }
}
