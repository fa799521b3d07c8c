package pay.tessaly.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.View;
import pay.tessaly.engine.admission.AdmissionController;
import pay.tessaly.engine.admission.QueueShare;
import pay.tessaly.engine.admission.TurnLengths;
import pay.tessaly.engine.shard.ShardKinds;

/** What a node knows about the writes that it has let in. All its reactors share it. */
public final class Admissions {
    private final Map<String, AdmissionController> byKind;
    private final RecentIds orders = new RecentIds();

    Admissions(List<Loop> loops) {
        var turns = new TurnLengths(loops);
        long nowMs = loops.getFirst().nowMs();
        byKind = ShardKinds.ALL.stream()
                .collect(Collectors.toUnmodifiableMap(
                        kind -> kind, _ -> new AdmissionController(loops.size(), turns::slowestMs, nowMs)));
    }

    /** Each route has its own, so that no flood of one kind of write shuts another out. */
    QueueShare shareAt(Shard shard, Route route, View view, long nowMs) {
        ReplicaStatus own = view.replicas().get(shard.id());
        return of(shard.kind())
                .queueOf(
                        shard.id(),
                        own != null && own.leading(),
                        view.newest().shards(shard.kind()).size(),
                        nowMs)
                .share(
                        route.path(),
                        route.has(Route.Trait.CHARGES_A_SHOPPER) || shard.kind().equals(ShardKinds.LEDGER));
    }

    /** For each order that is let in. */
    public void noteOrder(String id, long nowMs) {
        orders.add(id, nowMs);
    }

    /** Whether this node may lately have let an order with this id in. */
    public boolean mayKnowOrder(String id) {
        return orders.mayHave(id);
    }

    private AdmissionController of(String kind) {
        return requireNonNull(byKind.get(kind));
    }
}
