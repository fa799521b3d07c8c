package pay.tessaly.api.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import tools.jackson.core.JsonGenerator;

/**
 * Answers with one page of breaks or late facts, shard by shard and oldest first.
 *
 * @param letter what their ids start with
 * @param query asks a shard for those after a number, up to a limit
 */
record Listing<T>(
        String name,
        String letter,
        BiFunction<Integer, Integer, ReconcileQuery> query,
        Function<Decoder, T> reader,
        Function<T, String> id,
        BiConsumer<T, JsonGenerator> view) {
    private static final int MAX_LIMIT = 1000;
    private static final int DEFAULT_LIMIT = 100;

    void answer(Exchange exchange) {
        var unread = new ArrayDeque<>(ShardKinds.shards(exchange.placement()));
        String after = exchange.target().parameter("after");
        Numbered from = after == null || after.isEmpty()
                ? new Numbered(unread.getFirst(), 0)
                : Numbered.parse(exchange, letter, after)
                        .orElseThrow(() -> Problem.invalid("after", "must be an id from this list"));
        unread.removeIf(shard -> shard.id() < from.shard().id());
        readNext(
                exchange,
                unread,
                from.number(),
                exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT),
                new ArrayList<>());
    }

    /** It takes one more than the limit, to learn whether there are more. */
    private void readNext(Exchange exchange, ArrayDeque<Shard> unread, int afterNumber, int limit, List<T> found) {
        if (found.size() <= limit && !unread.isEmpty()) {
            exchange.read(unread.remove(), query.apply(afterNumber, limit + 1 - found.size()), answer -> {
                found.addAll(answer.list(reader));
                readNext(exchange, unread, 0, limit, found);
            });
            return;
        }
        List<T> page = found.subList(0, Math.min(limit, found.size()));
        exchange.json(200, json -> {
            Json.objects(json, name, page, each -> view.accept(each, json));
            Json.optional(json, "next", found.size() > limit ? id.apply(page.getLast()) : "");
        });
    }
}
