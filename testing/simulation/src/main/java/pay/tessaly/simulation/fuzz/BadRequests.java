package pay.tessaly.simulation.fuzz;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Route;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Calls every route with odd paths, parameters and bodies. None may get a 500, stop a node, or unbalance the books. */
public final class BadRequests implements Scenario {
    private static final List<String> BODIES = List.of(
            "{'shopper':'u','currency':'USD','payment_method':'tok','timeout_s':9,'capture':'manual','legs':[{'seller':'a','amount':900,'fee':9,'tax':1}]}",
            "{'shopper':'u','currency':'USD','payment_method':'tok','legs':[{'seller':'a','amount':900}]}",
            "{'currency':'USD','amount':5}",
            "{'seller':'a','amount':5}",
            "{'name':'a','scope':'finance'}",
            "{'secret':'whsec_AAAAAAAAAAAA','overlap_s':5}",
            "{'nodes':3,'checkout_shards':1}",
            "{'currency':'USD','minimum':5}",
            "{'reason':'why'}",
            "{'resolution':'seller','note':'why'}",
            "{}",
            "");

    private static final List<String> VALUES = List.of(
            "a",
            "1",
            "0",
            "-1",
            "2",
            "USD",
            "b1-1",
            "checkouts",
            "seller:a:payable",
            "2027-01-15",
            "2027-01-15T08:00:00Z",
            "0000-00-00",
            "+999999999-12-31",
            "9223372036854775807",
            "9223372036854775808",
            "2147483648",
            "1e400",
            "1e-2147483647",
            "0.5",
            "",
            "%",
            "%00",
            "%ff",
            "%2F",
            "..",
            "é",
            "AAAAAAAA",
            "a".repeat(300));

    private static final List<String> JSON_VALUES = List.of(
            "null",
            "true",
            "[]",
            "{}",
            "[[]]",
            "[null]",
            "''",
            "'\\ud800'",
            "'\\u0000'",
            "0",
            "-1",
            "1e400",
            "1e2147483647",
            "999999999999",
            "9".repeat(2000),
            "[".repeat(2000));

    private static final List<String> PARAMETERS = List.of(
            "wait",
            "until",
            "after",
            "before",
            "limit",
            "currency",
            "from",
            "to",
            "status",
            "format",
            "cut",
            "slot",
            "seller");
    private static final Pattern JSON_VALUE = Pattern.compile("(?<=:)('[^']*'|[0-9]+)");

    private final World world;
    private final Timeline time;
    private final List<Route> routes;

    public BadRequests(World world) {
        this.world = world;
        time = world.time();
        routes = world.anyMachine().routes();
        time.repeat(4, world::isFaulty, this::call);
    }

    private void call() {
        Route route = time.any(routes);
        StringBuilder target = new StringBuilder(Pattern.compile("\\{[^}]*}")
                .matcher(route.path())
                .replaceAll(_ -> time.chance(0.5) ? time.any(List.of("a", "1")) : value()));
        for (char separator = '?'; time.chance(0.6); separator = '&') {
            target.append(separator).append(time.any(PARAMETERS)).append('=').append(value());
        }
        world.client().call(route.method(), target.toString(), route.method().equals("GET") ? "" : body(), reply -> {
            Violation.unless(reply.status() != 500, "a request met a bug: %s", reply);
            time.count("answers with status " + reply.status(), 1);
        });
    }

    private String value() {
        return time.chance(0.1) ? cursor() : time.any(VALUES);
    }

    /** Its checksum is right, so that its positions reach the shards. */
    private String cursor() {
        long[] positions = time.random()
                .longs(time.between(1, 6), -2, time.chance(0.5) ? 500 : Long.MAX_VALUE)
                .toArray();
        return world.placement()
                .map(new Cursor(time.random().nextInt(3), positions)::text)
                .orElse("");
    }

    private String body() {
        String body = JSON_VALUE
                .matcher(time.any(BODIES))
                .replaceAll(old -> Matcher.quoteReplacement(time.chance(0.15) ? time.any(JSON_VALUES) : old.group()))
                .replace('\'', '"');
        if (body.isEmpty() || time.chance(0.8)) {
            return body;
        }
        int at = time.random().nextInt(body.length());
        return body.substring(0, at)
                + (char) time.random().nextInt(256)
                + (time.chance(0.5) ? body.substring(at + 1) : "");
    }

    @Override
    public void inspect() {
        for (JsonNode sums : world.client().get("/v1/trial-balance").path("currencies")) {
            Violation.unless(sums.path("debits").equals(sums.path("credits")), "the books don't balance: %s", sums);
        }
    }
}
