package pay.tessaly.api.operations;

import java.util.List;
import java.util.Set;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.placement.LeaderZone;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.engine.json.Json;

/** Setting and clearing the {@link LeaderZone}. */
final class LeaderZoneRoutes {
    private static final String PATH = "/v1/cluster/leader-zone";

    static final Route SET = new Route("PUT", PATH, Route.Access.ADMIN, LeaderZoneRoutes::set);
    static final Route CLEAR = new Route("DELETE", PATH, Route.Access.ADMIN, exchange -> configure(exchange, ""));

    private LeaderZoneRoutes() {}

    private static void set(Exchange exchange) {
        Fields body = exchange.body(Set.of("zone"));
        String zone = body.text("zone");
        List<String> zones = exchange.placement().members().stream()
                .map(Member::zone)
                .filter(each -> !each.isEmpty())
                .distinct()
                .sorted()
                .toList();
        if (!zones.contains(zone)) {
            // It has a code of its own, since the same request succeeds once such a node has joined.
            throw new Problem(
                    422,
                    "unknown_zone",
                    zones.isEmpty()
                            ? "zone must be a node's zone, and no node was started with --zone"
                            : "zone must be one of " + String.join(", ", zones));
        }

        configure(exchange, zone);
    }

    private static void configure(Exchange exchange, String zone) {
        exchange.configure(
                LeaderZone.SETTING, zone, () -> exchange.json(200, json -> Json.optional(json, "zone", zone)));
    }
}
