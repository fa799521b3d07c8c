package pay.tessaly.api.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.api.BySettings;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.engine.json.JsonBuffer;

/** Setting and clearing the {@link LeaderZones}. */
final class LeaderZoneRoutes {
    private static final String PATH = "/v1/cluster/leader-zone";
    private static final String FALLBACKS = "fallback_zones";

    static final Route SET = new Route("PUT", PATH, Route.Access.ADMIN, LeaderZoneRoutes::set);
    static final Route CLEAR =
            new Route("DELETE", PATH, Route.Access.ADMIN, exchange -> configure(exchange, LeaderZones.NONE));

    private LeaderZoneRoutes() {}

    private static void set(Exchange exchange) {
        Fields body = exchange.body(Set.of("zone", FALLBACKS));
        List<String> wanted = new ArrayList<>(List.of(body.text("zone")));
        requireKnown(exchange, "zone", wanted);
        if (body.has(FALLBACKS) && !body.isEmptyList(FALLBACKS)) {

            wanted.addAll(body.texts(FALLBACKS));
            requireKnown(exchange, "each of " + FALLBACKS, wanted);
            if (Set.copyOf(wanted).size() < wanted.size()) {
                throw body.invalid(FALLBACKS, "must not repeat a zone");
            }
        }

        configure(exchange, new LeaderZones(wanted));
    }

    private static void requireKnown(Exchange exchange, String what, List<String> wanted) {
        List<String> zones = exchange.placement().members().stream()
                .map(Member::zone)
                .filter(each -> !each.isEmpty())
                .distinct()
                .sorted()
                .toList();
        if (!zones.containsAll(wanted)) {
            // It has a code of its own, since the same request succeeds once such a node has joined.
            throw new BySettings(new Problem(
                    422,
                    "unknown_zone",
                    zones.isEmpty()
                            ? what + " must be a node's zone, and no node was started with --zone"
                            : what + " must be one of " + String.join(", ", zones)));
        }
    }

    private static void configure(Exchange exchange, LeaderZones zones) {
        new DirectoryWrites(exchange)
                .configure(LeaderZones.SETTING, zones, () -> exchange.json(200, json -> show(zones, "zone", json)));
    }

    static void show(LeaderZones zones, String nameOfFirst, JsonBuffer json) {
        List<String> inOrder = zones.inOrder();
        if (!inOrder.isEmpty()) {
            json.writeStringProperty(nameOfFirst, inOrder.getFirst())
                    .writePOJOProperty(FALLBACKS, inOrder.subList(1, inOrder.size()));
        }
    }
}
