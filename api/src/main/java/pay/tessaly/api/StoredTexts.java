package pay.tessaly.api;

import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.engine.json.MalformedJsonException;

/**
 * Refuses a write that has a card number in a text which its route {@linkplain Route#judging hasn't declared}, before the
 * handler sees it. The only header that is stored is the actor, which {@link Requesters} checks.
 */
final class StoredTexts {
    /** No undeclared text is valid at such a length, and the search for a card number takes time by the square of it. */
    private static final int MAX_CHARS = 255;

    private final Route route;
    private final List<String> segments;
    private final int[] undeclaredSegments;

    private StoredTexts(Route route) {
        this.route = route;
        segments = List.of(route.path().split("/"));
        undeclaredSegments = IntStream.range(0, segments.size())
                .filter(each -> segments.get(each).startsWith("{") && !isDeclared(placeholder(each)))
                .toArray();
    }

    /** A callback tells of a fact, and is never refused for its texts. */
    static Route guard(Route route) {
        return route.method().equals("GET") || route.access() == Route.Access.GATEWAY
                ? route
                : route.handledBy(new StoredTexts(route)::handle);
    }

    private String placeholder(int segment) {
        return segments.get(segment).replaceAll("[{}]", "");
    }

    private boolean isDeclared(String name) {
        return route.texts().contains(name);
    }

    private void handle(Exchange exchange) {
        CardCheck cards = new CardCheck(exchange);
        if (exchange.reactor().view().hasPlacement() && cards.isStrict()) {
            for (int segment : undeclaredSegments) {
                check(placeholder(segment), exchange.target().segment(segment), cards);
            }
            exchange.target().forEachValue(value -> check("a query parameter", value, cards));
            if (!isDeclared(Route.WHOLE_BODY) && exchange.request().body().length > 0) {
                checkBody(exchange.request().body(), cards);
            }
        }
        route.handler().accept(exchange);
    }

    private void checkBody(byte[] json, CardCheck cards) {
        JsonValue body;
        try {
            body = JsonValue.parse(json);
        } catch (MalformedJsonException _) {
            // The handler refuses it, and knows why.
            return;
        }
        body.members().stream()
                .filter(field -> !isDeclared(field.name()))
                .forEach(field -> check(field.name(), field, cards));
    }

    private static void check(String field, String text, CardCheck cards) {
        if (text.length() > MAX_CHARS) {
            throw Problem.invalid(field, "is far too long, at " + text.length() + " characters");
        }
        cards.text(field, text);
    }

    /** The name comes first, since an error repeats it. */
    private static void check(String field, JsonValue value, CardCheck cards) {
        check("a field's name", value.name(), cards);
        if (value.is(JsonValue.Kind.STRING)) {
            check(field, value.text(), cards);
        }
        value.members().forEach(member -> check(field, member, cards));
    }
}
