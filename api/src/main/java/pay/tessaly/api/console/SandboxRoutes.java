package pay.tessaly.api.console;

import java.net.URI;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * Passes the sandbox's controls on to {@code tpay up}, which owns the processes. Only a node that it started has these
 * routes.
 *
 * @param controls a client for each reactor
 */
public record SandboxRoutes(List<HttpGateway.Endpoint> controls, String adminKey) {
    /** Where {@code tpay up} listens. It sets this for its nodes. */
    public static final String URL_VARIABLE = "TPAY_SANDBOX_URL";

    private static final long TIMEOUT_MS = 10_000;

    /** No routes without a URL. It is sent the admin key, so it must be on this machine. */
    public static List<Route> at(
            @Nullable String url, String adminKey, Function<URI, List<HttpGateway.Endpoint>> clients) {
        if (url == null) {
            return List.of();
        }
        if (!url.matches("http://127\\.0\\.0\\.1:[0-9]{1,5}")) {
            throw new IllegalArgumentException(URL_VARIABLE + " must be http://127.0.0.1:PORT");
        }
        return new SandboxRoutes(clients.apply(URI.create(url)), adminKey).routes();
    }

    private List<Route> routes() {
        return List.of(
                new Route("GET", "/v1/sandbox", Route.Access.READ, exchange -> pass(exchange, "/")),
                new Route("PUT", "/v1/sandbox", Route.Access.ADMIN, exchange -> pass(exchange, "/")),
                new Route(
                        "POST", "/v1/sandbox/surprises", Route.Access.ADMIN, exchange -> pass(exchange, "/surprises")));
    }

    private void pass(Exchange exchange, String path) {
        Request request = new Request(
                exchange.request().method(),
                path,
                Headers.of("authorization", "Bearer " + adminKey),
                exchange.request().body());
        controls.get(exchange.reactor().index())
                .send(
                        request,
                        TIMEOUT_MS,
                        response -> exchange.run(() -> {
                            if (response.status() == 0) {
                                throw new Problem(504, "outcome_unknown", "tpay up didn't answer");
                            }
                            if (response.status() != 200) {
                                throw new Problem(response.status(), "refused_by_sandbox", response.bodyText());
                            }
                            exchange.respond(new Response(200, Headers.JSON, response.body()));
                        }));
    }
}
