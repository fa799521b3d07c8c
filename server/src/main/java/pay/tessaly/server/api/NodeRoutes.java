package pay.tessaly.server.api;

import java.util.List;
import java.util.function.Supplier;
import pay.tessaly.cluster.Node;
import pay.tessaly.server.gateway.GatewayDesk;
import pay.tessaly.server.json.Json;

/** What one node says of itself. */
public record NodeRoutes(Node node, Supplier<List<GatewayDesk.Load>> loads) {
    public List<Route> routes() {
        return List.of(
                new Route(
                        "GET",
                        "/healthz",
                        Route.Access.OPEN,
                        exchange -> exchange.json(200, json -> json.writeStringProperty("status", "running"))),
                new Route("GET", "/readyz", Route.Access.OPEN, this::ready),
                new Route("GET", "/v1/node", Route.Access.READ, this::describe));
    }

    private void ready(Exchange exchange) {
        String why = node.whyNotReady();
        if (!why.isEmpty()) {
            throw Problem.unavailable(why);
        }
        exchange.json(200, json -> json.writeStringProperty("status", "ready"));
    }

    private void describe(Exchange exchange) {
        List<GatewayDesk.Load> lanes = loads.get();
        exchange.json(200, json -> {
            json.writeStringProperty("name", node.self().name());
            json.writeNumberProperty(
                    "open_gateway_calls",
                    lanes.stream().mapToInt(GatewayDesk.Load::openCalls).sum());
            json.writeNumberProperty(
                    "unknown_outcomes",
                    lanes.stream().mapToInt(GatewayDesk.Load::unknownOutcomes).sum());
            Json.objects(
                    json,
                    "replicas",
                    node.view().replicas().values(),
                    replica -> json.writeNumberProperty("shard", replica.shard())
                            .writeStringProperty("state", Json.name(replica.state()))
                            .writeBooleanProperty("leading", replica.leading()));
        });
    }
}
