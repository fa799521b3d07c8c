package pay.tessaly.cluster.replica;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.ShardLog;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Decides when a copy that the placement no longer lists may be deleted. A placement can be another history's, so its
 * word is not enough. Each of the three seats must confirm that it is current, that it has committed all that this copy
 * has and nothing else in its place, and that its own placement doesn't list this node either.
 */
final class Disposal {
    private static final long RETRY_MS = 500;

    private final Lane lane;
    private final String node;
    private final ShardLog log;
    private final Set<Integer> confirmed = new HashSet<>();
    private @Nullable Shard asked;
    private int unanswered;
    private long nextMs;

    Disposal(Lane lane, String node, ShardLog log) {
        this.lane = lane;
        this.node = node;
        this.log = log;
        nextMs = lane.loop().nowMs();
    }

    /** Asks again, unless all have confirmed. A node of version 0.2 can't, so copies stay until an upgrade ends. */
    boolean isConfirmed(Shard shard) {
        if (shard.involves(node) || !shard.equals(asked)) {
            confirmed.clear();
            asked = shard.involves(node) ? null : shard;
        }
        if (asked != null
                && confirmed.size() < Shard.SLOTS
                && unanswered == 0
                && lane.loop().nowMs() >= nextMs
                && lane.view().placement().featureLevel().atLeast(FeatureLevel.V0_3)) {
            nextMs = lane.loop().nowMs() + RETRY_MS;
            confirmed.clear();
            IntStream.range(0, Shard.SLOTS).forEach(slot -> ask(shard, slot));
        }
        return confirmed.size() == Shard.SLOTS;
    }

    private void ask(Shard shard, int slot) {
        unanswered++;
        Encodable request =
                out -> log.lineage().recent().write(out.number(Export.REPLACES).text(node));
        lane.router().fetch(shard.id(), lane.view().placement().address(shard.id(), slot), request, answer -> {
            unanswered--;
            if (answer instanceof Answer.Ok && shard.equals(asked)) {
                confirmed.add(slot);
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
