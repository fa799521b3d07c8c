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

    static Route guard(Route route) {
        return route.method().equals("GET") ? route : route.handledBy(new StoredTexts(route)::handle);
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
                cards.text(placeholder(segment), exchange.target().segment(segment));
            }
            exchange.target().forEachValue(value -> cards.text("a query parameter", value));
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

    /** The name comes first, since an error repeats it. */
    private static void check(String field, JsonValue value, CardCheck cards) {
        cards.text("a field's name", value.name());
        if (value.is(JsonValue.Kind.STRING)) {
            cards.text(field, value.text());
        }
        value.members().forEach(member -> check(field, member, cards));
    }
}
