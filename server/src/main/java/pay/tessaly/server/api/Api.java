package pay.tessaly.server.api;

import java.util.List;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.http.Handler;
import pay.tessaly.server.access.ApiKey;
import pay.tessaly.server.access.Keyring;
import pay.tessaly.server.access.Scope;

/** Finds a request's route, checks its key, and runs it. */
public final class Api {
    private record Template(String[] segments, Route route) {}

    private final Node node;
    private final String adminKey;
    private final List<Template> templates;

    public Api(Node node, String adminKey, List<Route> routes) {
        this.node = node;
        this.adminKey = adminKey;
        templates = routes.stream()
                .map(route -> new Template(route.path().split("/", -1), route))
                .toList();
    }

    public Handler on(Lane lane) {
        Keyring keys = new Keyring(lane.view(), adminKey);
        return (request, respond) -> {
            Exchange exchange = new Exchange(lane, request, respond);
            exchange.run(() -> handle(exchange, keys));
        };
    }

    private void handle(Exchange exchange, Keyring keys) {
        Route route = find(exchange, keys);
        Route.Access access = route.access();
        if (access != Route.Access.OPEN && access != Route.Access.GATEWAY) {
            Scope scope = authenticate(exchange, keys).scope();
            if (!scope.allows(route)) {
                throw new Problem(403, "forbidden", "a key with the scope " + scope.label() + " can't make this call");
            }
        }
        if (access != Route.Access.OPEN && access != Route.Access.SETUP && !node.isFounded()) {
            throw Problem.unavailable(node.whyNotReady());
        }
        route.handler().accept(exchange);
    }

    private Route find(Exchange exchange, Keyring keys) {
        boolean pathExists = false;
        for (Template template : templates) {
            if (exchange.target().matches(template.segments)) {
                if (template.route.method().equals(exchange.request().method())) {
                    return template.route;
                }
                pathExists = true;
            }
        }
        if (exchange.request().target().startsWith("/v1/")) {
            authenticate(exchange, keys);
        }
        throw pathExists
                ? new Problem(405, "method_not_allowed", "this path doesn't take that method")
                : Problem.notFound("there is no such call");
    }

    private static ApiKey authenticate(Exchange exchange, Keyring keys) {
        ApiKey key = keys.find(exchange.request().headers().get("authorization"));
        if (key == null) {
            throw new Problem(401, "unauthorized", "the Authorization header must be Bearer and a valid key");
        }
        exchange.signIn(key);
        return key;
    }
}
