package pay.tessaly.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Request;

/** Finds a request's route, checks its key, and runs it. */
public final class Api {
    private record Template(String[] segments, Route route) {}

    private final Node node;
    private final byte[] adminKeyBytes;
    private final List<Template> templates;

    public Api(Node node, String adminKey, List<Route> routes) {
        this.node = node;
        adminKeyBytes = adminKey.getBytes(UTF_8);
        templates = routes.stream()
                .map(route -> new Template(route.path().split("/", -1), route))
                .toList();
    }

    public Handler on(Lane lane) {
        return (request, respond) -> {
            Exchange exchange = new Exchange(lane, request, respond);
            exchange.run(() -> handle(exchange));
        };
    }

    private void handle(Exchange exchange) {
        Route route = find(exchange);
        Route.Access access = route.access();
        if (access != Route.Access.OPEN && access != Route.Access.GATEWAY) {
            authenticate(exchange.request());
        }
        if (access != Route.Access.OPEN && access != Route.Access.SETUP && !node.isFounded()) {
            throw Problem.unavailable(node.whyNotReady());
        }
        route.handler().accept(exchange);
    }

    private Route find(Exchange exchange) {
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
            authenticate(exchange.request());
        }
        throw pathExists
                ? new Problem(405, "method_not_allowed", "this path doesn't take that method")
                : Problem.notFound("there is no such call");
    }

    private void authenticate(Request request) {
        String header = request.headers().get("authorization");
        String scheme = "Bearer ";
        if (header == null
                || !header.regionMatches(true, 0, scheme, 0, scheme.length())
                || !MessageDigest.isEqual(
                        adminKeyBytes, header.substring(scheme.length()).getBytes(UTF_8))) {
            throw new Problem(401, "unauthorized", "the Authorization header must be Bearer and a valid key");
        }
    }
}
