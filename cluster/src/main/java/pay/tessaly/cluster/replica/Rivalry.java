package pay.tessaly.cluster.replica;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Ends a contest for a node's name. A replica that loses its {@link Claim} starts again, since the winner may be a dead run whose message
 * was slow. But two live processes behind one address would then take turns for ever, in another order on each shard.
 *
 * <p>So one of the cluster's settings says which process keeps the name. Each may replace only the value that it saw when it began to
 * lose, and stops only for a later value that is the other's. For both to stop, each one's change would have to come before the other's.
 *
 * <p>One node has one of these, and any reactor may call it.
 */
public final class Rivalry {
    /** Asks the directory for this value, if the settings that begin with the name are still as read. */
    public interface Revision {
        Encodable of(long id, String name, Map<String, String> read, Map<String, String> changes);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Rivalry.class);

    /** A dead run's late claims don't explain so many on one shard. */
    private static final int LOSSES_TO_A_LIVE_RIVAL = 3;

    private static final long FORGOTTEN_MS = 60_000;

    /** A process waits for as long as it had run, up to this. So the newer asks first, and the address most likely leads to that one. */
    private static final long MAX_WAIT_MS = 10_000;

    private final String node;
    private final String setting;
    private final Revision revision;
    private final long startedMs;
    private final Map<Integer, Integer> losses = new HashMap<>();
    private Map<String, String> before = Map.of();
    private Map<String, String> own = Map.of();
    private long lostMs;
    private long askMs;

    public Rivalry(String node, long nowMs, Revision revision) {
        this.node = node;
        this.revision = revision;
        setting = "name-keeper/" + node + '/';
        startedMs = nowMs;
    }

    /** @param isListed false at another address than the directory lists. Such a process is the one that the directory turns away */
    synchronized void onClaimLost(Reactor reactor, int shard, boolean isListed) {
        long nowMs = reactor.loop().nowMs();
        Map<String, String> keeper = reactor.view().newest().settingsUnder(setting);
        if (losses.isEmpty() || nowMs - lostMs > FORGOTTEN_MS) {
            losses.clear();
            before = keeper;
            own = Map.of(setting, Long.toHexString(reactor.loop().random().nextLong()));
            askMs = nowMs + Math.min(nowMs - startedMs, MAX_WAIT_MS);
        }
        lostMs = nowMs;
        boolean isRivalAlive = losses.merge(shard, 1, Integer::sum) >= LOSSES_TO_A_LIVE_RIVAL;
        if (!keeper.equals(before)) {
            if (!keeper.equals(own) && isRivalAlive) {
                throw Dismissal.ofNamesake(node);
            }
        } else if (isListed && nowMs >= askMs) {
            reactor.router()
                    .write(
                            Shard.DIRECTORY_ID,
                            revision.of(reactor.loop().random().nextLong(), setting, before, own),
                            _ -> {});
        }
        LOG.warn("another process named {} has claimed this replica of shard {}, so it starts again", node, shard);
    }
}
