package pay.tessaly.api.payments;

import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.base.HashSlice;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;

/** Tells a client which checkouts' shards this node leads, so that it can spare their calls the forwarding. It is only a hint. */
public final class LedCheckoutsRoute {
    public static final Route ROUTE = new Route(
                    "GET", "/v1/node/checkouts", Route.Access.READ, LedCheckoutsRoute::answer)
            .alsoFor(Scope.CHECKOUT, Scope.SUPPORT);

    private LedCheckoutsRoute() {}

    private static void answer(Exchange exchange) {
        List<Integer> led = exchange.reactor().view().replicas().values().stream()
                .filter(ReplicaStatus::leading)
                .map(ReplicaStatus::shard)
                .sorted()
                .toList();
        Placement placement = exchange.reactor().view().placement();
        List<Shard> roots = placement.splits().roots(ShardKinds.CHECKOUT);
        exchange.json(200, json -> {
            json.writeNumberProperty("ranges", roots.size()).writeArrayPropertyStart("slices");
            for (int shard : led) {
                int range = roots.indexOf(placement.shard(placement.splits().rootOf(shard)));
                if (range >= 0) {
                    HashSlice slice = placement.splits().sliceOf(shard);
                    json.writeStartObject()
                            .writeNumberProperty("range", range)
                            .writeNumberProperty("depth", slice.depth())
                            .writeNumberProperty("bits", slice.bits())
                            .writeEndObject();
                }
            }
            json.writeEndArray();
        });
    }
}
