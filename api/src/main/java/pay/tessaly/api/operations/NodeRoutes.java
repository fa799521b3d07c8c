package pay.tessaly.api.operations;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.cluster.Node;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.Exposition;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.metrics.StorageMeters;

/** What one node says of itself. */
public record NodeRoutes(Node node, NodeMeters meters, StorageMeters storage) {
    public NodeRoutes(Node node, NodeMeters meters) {
        this(node, meters, new StorageMeters(meters.disk(), node.damage(), node.filters(), node.diskBudget()));
    }

    public List<Route> routes() {
        return List.of(
                new Route(
                        "GET",
                        "/healthz",
                        Route.Access.OPEN,
                        exchange -> exchange.json(200, json -> json.writeStringProperty("status", "running"))),
                new Route("GET", "/readyz", Route.Access.OPEN, this::ready),
                new SpansRoute(meters.spans()).route(),
                new Route(
                                "GET",
                                "/v1/node",
                                Route.Access.READ,
                                exchange -> measure(exchange, readings -> describe(exchange, readings)))
                        .that(Trait.NEEDS_NO_DIRECTORY),
                new Route(
                                "GET",
                                "/metrics",
                                Route.Access.READ,
                                exchange -> measure(
                                        exchange, readings -> exchange.respond(Exposition.of(storage.addTo(readings)))))
                        .alsoFor(Scope.METRICS)
                        .that(Trait.NEEDS_NO_DIRECTORY));
    }

    private void ready(Exchange exchange) {
        String why = node.whyNotReady();
        if (!why.isEmpty()) {
            throw Problem.unavailable(why);
        }
        exchange.json(200, json -> json.writeStringProperty("status", "ready"));
    }

    private void measure(Exchange exchange, Consumer<Readings> then) {
        meters.read(exchange.reactor(), readings -> exchange.run(() -> then.accept(readings)));
    }

    private void describe(Exchange exchange, Readings readings) {
        exchange.json(200, json -> {
            json.writeStringProperty("name", node.self().name());
            json.writeNumberProperty("open_gateway_calls", readings.total(Metric.OPEN_GATEWAY_CALLS));
            json.writeNumberProperty("unknown_outcomes", readings.total(Metric.UNKNOWN_OUTCOMES));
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
