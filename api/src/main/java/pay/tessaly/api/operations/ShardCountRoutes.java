package pay.tessaly.api.operations;

import java.util.Set;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.engine.shard.ShardKinds;

/** Fixing how many checkout shards there are to be, or leaving that to the number of nodes. */
final class ShardCountRoutes {

    private static final String PATH = "/v1/cluster/checkout-shards";

    static final Route SET = new Route("PUT", PATH, Route.Access.ADMIN, ShardCountRoutes::set);
    static final Route CLEAR = new Route("DELETE", PATH, Route.Access.ADMIN, exchange -> configure(exchange, 0));

    private ShardCountRoutes() {}

    private static void set(Exchange exchange) {
        Fields body = exchange.body(Set.of("count"));
        int now = exchange.placement().shards(ShardKinds.CHECKOUT).size();
        long count = body.whole("count", 1, ClusterRoutes.MAX_SHARDS);
        if (count < now) {
            throw body.invalid("count", "must be at least " + now + ", since shards can't be merged");
        }

        configure(exchange, count);
    }

    private static void configure(Exchange exchange, long count) {
        Setting<Long> setting = Splits.countSetting(ShardKinds.CHECKOUT);
        new DirectoryWrites(exchange)
                .revise(
                        setting.name(),
                        _ -> count == 0 ? setting.removal() : setting.to(count),
                        () -> exchange.json(200, json -> {
                            if (count > 0) {
                                json.writeNumberProperty("count", count);
                            }
                        }));
    }
}
