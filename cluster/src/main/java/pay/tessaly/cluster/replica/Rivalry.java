package pay.tessaly.cluster.replica;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.host.Loop;

/**
 * Ends a contest for a slot. A replica that loses its {@link Claim} starts again, since the winner may be a dead run whose message
 * was slow. But two live processes behind one address, which the directory can't tell apart, would then take turns for ever. The
 * older is the first to lose often enough, and stops.
 */
final class Rivalry {
    private static final Logger LOG = LoggerFactory.getLogger(Rivalry.class);
    private static final int MAX_LOSSES = 3;
    private static final long FORGOTTEN_MS = 60_000;

    private final Loop loop;
    private final String node;
    private final int shard;
    private int losses;
    private long lostMs;

    Rivalry(Loop loop, String node, int shard) {
        this.loop = loop;
        this.node = node;
        this.shard = shard;
    }

    void onUnseated() {
        losses = loop.nowMs() - lostMs > FORGOTTEN_MS ? 1 : losses + 1;
        lostMs = loop.nowMs();
        if (losses >= MAX_LOSSES) {
            throw Dismissal.ofNamesake(node);
        }
        LOG.warn("another process named {} has claimed this replica of shard {}, so it starts again", node, shard);
    }
}
