package pay.tessaly.cluster.replica;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/** What a {@link ForcedStart} means for one replica: which peers it gives up, and which absent ones must count in their place. */
final class Abandonment {
    private static final Logger LOG = LoggerFactory.getLogger(Abandonment.class);

    private final Loop loop;
    private final ShardLog log;
    private final ForcedStart orders;
    private final int replicaId;

    /** When each replica was given up, until it is out or answers. */
    private final Map<Integer, Long> abandonedMs = new HashMap<>();

    /** The absences that were in force then, if they left no majority. */
    private QuorumMark overruled = QuorumMark.ALL_IN;

    private ForcedStart.@Nullable Order lastOrder;

    Abandonment(Loop loop, ShardLog log, ForcedStart orders, int replicaId) {
        this.loop = loop;
        this.log = log;
        this.orders = orders;
        this.replicaId = replicaId;
        lastOrder = orders.latest();
    }

    /** Follows any new order, if this replica is stuck. Returns whether it has. */
    boolean obey(Shard shard, boolean stuck, RestartGuard guard) {
        ForcedStart.Order order = orders.latest();
        if (order == null || order == lastOrder) {
            return false;
        }
        lastOrder = order;
        int gone = shard.replicaIdOf(order.withoutNode);
        if (gone != Shard.NO_REPLICA_ID && gone != replicaId && stuck) {
            LOG.warn("shard {} goes on without {}, on an operator's word", shard.id(), order.withoutNode);
            abandonedMs.put(gone, loop.nowMs());
            guard.abandon(gone);
            QuorumMark others = log.mark();
            for (int each : abandonedMs.keySet()) {
                others = others.without(each);
            }
            int left = shard.replicas() - abandonedMs.size() - others.absences().size();
            overruled = left < shard.majority() ? others : QuorumMark.ALL_IN;
            return true;
        }
        return false;
    }

    /** For a leader: forgets the replicas that are out by now, or have answered after all. */
    void settle(Consensus group) {
        abandonedMs
                .entrySet()
                .removeIf(each ->
                        log.mark().excludes(each.getKey()) || group.hasAnsweredSince(each.getKey(), each.getValue()));
    }

    /** Whether this replica was given up, and has yet to be taken out. */
    boolean isPending(int other) {
        return abandonedMs.containsKey(other);
    }

    boolean overrules(QuorumMark.Absence absence) {
        return overruled.has(absence);
    }
}
