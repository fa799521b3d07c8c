package pay.tessaly.cluster.replica;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.ShardLog;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Decides when a copy that the placement no longer lists may be deleted. That placement may come from a copy of the
 * cluster that ran on its own, and then this may be the last copy of some commits. So each of the shard's replicas must
 * confirm that it is current, that it has committed all that this copy has and nothing else in its place, and that its
 * own placement doesn't list this node either.
 */
final class Disposal {
    private static final long RETRY_MS = 500;

    private final Reactor reactor;
    private final String node;
    private final ShardLog log;
    private final Set<Integer> confirmed = new HashSet<>();
    private @Nullable Shard asked;
    private int unanswered;
    private long nextMs;

    Disposal(Reactor reactor, String node, ShardLog log) {
        this.reactor = reactor;
        this.node = node;
        this.log = log;
        nextMs = reactor.loop().nowMs();
    }

    /** Asks again, unless all have confirmed. A node of version 0.2 can't, so copies stay until an upgrade ends. */
    boolean isConfirmed(Shard shard) {
        if (shard.involves(node) || !shard.equals(asked)) {
            confirmed.clear();
            asked = shard.involves(node) ? null : shard;
        }
        if (asked != null
                && confirmed.size() < shard.replicas()
                && unanswered == 0
                && reactor.loop().nowMs() >= nextMs) {
            nextMs = reactor.loop().nowMs() + RETRY_MS;
            confirmed.clear();
            IntStream.range(0, shard.replicas()).forEach(replicaId -> ask(shard, replicaId));
        }
        return confirmed.size() == shard.replicas();
    }

    private void ask(Shard shard, int replicaId) {
        unanswered++;
        Encodable request =
                out -> log.lineage().recent().write(out.number(Export.REPLACES).text(node));
        reactor.router()
                .fetch(shard.id(), reactor.view().placement().address(shard.id(), replicaId), request, answer -> {
                    unanswered--;
                    if (answer instanceof Answer.Ok && shard.equals(asked)) {
                        confirmed.add(replicaId);
                    }
                });
    }

    /** The other side: whether this replica makes the asker's copy needless. */
    static boolean replaces(Decoder request, View view, int shard, ShardStore store) {
        String asker = request.text();
        Lineage theirs = Lineage.read(request);
        ReplicaStatus status = view.replicas().get(shard);
        return status != null
                && status.state() == ReplicaStatus.State.CURRENT
                && !view.placement().shard(shard).involves(asker)
                && store.scrubber().damaged().isEmpty()
                && store.log().applied().index() >= theirs.end().index()
                && !store.log().lineage().conflictsWith(theirs);
    }
}
