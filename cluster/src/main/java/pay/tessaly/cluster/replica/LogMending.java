package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.Salvage;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Gives a halted replica back the very log that it had before damage made holes in it. It knows where that ended, and each entry names
 * the one before. So it walks back from there, through its own {@link Salvage} and its peers', and takes the whole chain or nothing.
 * Where the chain reaches what a peer has applied, it copies that peer's state first.
 * It gains no entry that a leader hadn't given it, so to every other rule it is an undamaged disk. Since V0_6.
 */
final class LogMending {
    private static final Logger LOG = LoggerFactory.getLogger(LogMending.class);

    private final Reactor reactor;
    private final ShardLog log;
    private final Claim claim;
    private final int shard;
    private final IntConsumer copyFrom;
    private int askedReplicaId;
    private boolean isAsking;

    /** A peer that has applied the missing entry, and so has it only in its state. */
    private int source = Shard.NO_REPLICA_ID;

    LogMending(Reactor reactor, ShardLog log, Claim claim, int shard, IntConsumer copyFrom) {
        this.copyFrom = copyFrom;
        this.claim = claim;
        this.reactor = reactor;
        this.log = log;
        this.shard = shard;
    }

    /** Only while the replica takes no part in consensus. */
    void tick() {
        if (isAsking || !log.last().isBefore(log.lost())) {
            return;
        }
        Set<LogPosition> kept = new HashSet<>(Set.of(log.applied()));
        log.unapplied().forEach(item -> kept.add(item.position()));
        ArrayDeque<LogItem> chain = new ArrayDeque<>();
        for (LogPosition next = log.lost(); !kept.contains(next); ) {
            Salvage.Entry entry = log.salvage().at(next);
            if (entry == null) {
                if (source != Shard.NO_REPLICA_ID
                        && next.index() > log.applied().index()) {
                    copyFrom.accept(source);
                }
                source = Shard.NO_REPLICA_ID;
                askFor(next);
                return;
            }
            chain.addFirst(entry.item());
            next = entry.previous();
        }
        LOG.info(
                "the log of shard {} is whole again, up to entry {}",
                shard,
                log.lost().index());
        // A peer whose log was cut short too may now report that it lacks nothing, because this log has the rest. A
        // third replica must not combine that with this one's earlier report, or its floor would be too low. A new
        // claim voids the earlier reports.
        claim.renew();
        log.regain(chain);
    }

    private void askFor(LogPosition missing) {
        Placement placement = reactor.view().placement();
        isAsking = true;
        int asked = askedReplicaId;
        RemoteReplica peer = RemoteReplica.of(reactor, shard, asked);
        peer.salvage(missing, entries -> {
            isAsking = false;
            entries.forEach(log.salvage()::add);
            if (entries.isEmpty()) {
                askedReplicaId = (asked + 1) % placement.shard(shard).replicas();
                peer.appliedIndex(index -> source = index != null && index >= missing.index() ? asked : source);
            }
        });
    }
}
