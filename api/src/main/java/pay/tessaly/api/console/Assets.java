package pay.tessaly.api.console;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** The console's files. They are read from the jar at start, since a reactor must not block. */
final class Assets {
    /** Nothing from elsewhere, nothing inline, and no way for a script to turn text into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
            + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");

    static final List<String> NAMES = Stream.of("""
            index.html icon.svg shell.css parts.css pages.css
            main.js types.js sign-in.js api.js dom.js format.js icons.js parts.js chart.js dialog.js pulse.js actions.js
            once.js refunded.js legs.js download.js holds.js amounts.js toasts.js shares.js unsettled.js
            preview.js cancels.js risk.js requests.js approve.js approval-effect.js runs.js
            pages/overview.js pages/checkouts.js pages/checkout.js pages/timeline.js pages/sellers.js pages/payouts.js
            pages/ledger.js pages/reconciliation.js pages/cluster.js pages/sandbox.js pages/pending.js
            pages/summary.js pages/approvals.js pages/audit.js pages/gateways.js
            pages/refunds.js pages/search.js pages/run.js pages/breaks.js pages/statement.js pages/chargebacks.js
            """.strip().split("\\s+")).toList();

    private static final Map<String, Response> BY_NAME =
            NAMES.stream().collect(toUnmodifiableMap(name -> name, Assets::load));

    static final List<Route> ROUTES = List.of(
            new Route("GET", "/", Route.Access.OPEN, exchange -> serve(exchange, "index.html")),
            new Route(
                    "GET",
                    "/console/{file}",
                    Route.Access.OPEN,
                    exchange -> serve(exchange, exchange.target().segment(2))),
            new Route(
                    "GET",
                    "/console/pages/{file}",
                    Route.Access.OPEN,
                    exchange -> serve(exchange, "pages/" + exchange.target().segment(3))));

    private Assets() {}

    private static void serve(Exchange exchange, String name) {
        Response file = BY_NAME.get(name);
        if (file == null) {
            throw Problem.notFound("the console has no such file");
        }
        exchange.respond(file);
    }

    private static Response load(String name) {
        Headers headers = Headers.of(
                "content-type",
                requireNonNull(TYPES.get(name.substring(name.lastIndexOf('.') + 1))),
                "content-security-policy",
                POLICY,
                "x-content-type-options",
                "nosniff",
                "referrer-policy",
                "no-referrer",
                "cache-control",
                "no-cache");
        try (InputStream in = requireNonNull(Assets.class.getResourceAsStream("/console/" + name), name)) {
            return new Response(200, headers, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the console's " + name, e);
        }
    }
}
