package pay.tessaly.api.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

/**
 * Answers with one page of breaks or late facts, merged from all shards by their time. The cursor has, for each shard,
 * the number to read below, so what arrives later doesn't shift the pages. A split's child is read from its top, and so may
 * repeat what its parent showed.
 *
 * @param query asks a shard for those before a number, up to a limit
 */
record NewestFirst<T>(
        String name,
        BiFunction<Integer, Integer, ReconcileQuery> query,
        Function<Decoder, T> reader,
        ToIntFunction<T> number,
        ToLongFunction<T> timeMs,
        BiConsumer<T, JsonBuffer> view) {
    /** Every shard that has any is asked for a whole page. */
    private static final int MAX_LIMIT = 100;

    private static final int UNREAD = 0;
    private static final int EXHAUSTED = 1;

    /** @param shard its place in the cursor */
    private record Source<T>(int shard, ArrayDeque<T> items) {}

    static boolean isAskedFor(Exchange exchange) {
        return switch (exchange.target().parameter("order")) {
            case null -> false;
            case "oldest" -> false;
            case "newest" -> true;
            default -> throw Problem.invalid("order", "must be oldest or newest");
        };
    }

    void answer(Exchange exchange) {

        int limit = exchange.target().whole("limit", 1, MAX_LIMIT, MAX_LIMIT);
        AllShards all = new AllShards(exchange);
        List<Shard> shards = all.list();
        long[] before = Cursor.ofPageOfEach(exchange, shards).positions();
        all.survey(query.apply(Integer.MAX_VALUE, 1), newest -> {
            for (int shard = 0; shard < before.length; shard++) {
                if (before[shard] == UNREAD && !all.isFilling(shards.get(shard))) {
                    List<T> top = newest.get(shard).list(reader);
                    before[shard] = top.isEmpty() ? EXHAUSTED : number.applyAsInt(top.getFirst()) + 1L;
                }
            }
            readPage(all, before, limit);
        });
    }

    private void readPage(AllShards all, long[] before, int limit) {
        Exchange exchange = all.exchange();
        List<Integer> asked = IntStream.range(0, before.length)
                .filter(shard -> before[shard] > EXHAUSTED)
                .boxed()
                .toList();
        if (asked.isEmpty()) {
            show(exchange, List.of(), before, limit);
            return;
        }
        exchange.readApart(
                asked.stream().map(all.list()::get).toList(),
                each -> all.checked(
                        query.apply(Math.clamp(before[asked.get(each)], EXHAUSTED, Integer.MAX_VALUE), limit + 1)),
                answers -> show(
                        exchange,
                        IntStream.range(0, asked.size())
                                .mapToObj(each -> new Source<>(
                                        asked.get(each),
                                        new ArrayDeque<>(answers.get(each).list(reader))))
                                .filter(source -> !source.items.isEmpty())
                                .toList(),
                        before,
                        limit));
    }

    private void show(Exchange exchange, List<Source<T>> sources, long[] before, int limit) {
        var unread = new PriorityQueue<Source<T>>(
                Comparator.comparingLong(source -> -timeMs.applyAsLong(source.items.getFirst())));
        unread.addAll(sources);
        List<T> page = new ArrayList<>();
        while (page.size() < limit && !unread.isEmpty()) {
            Source<T> source = unread.remove();
            page.add(source.items.removeFirst());
            before[source.shard] = number.applyAsInt(page.getLast());
            if (!source.items.isEmpty()) {
                unread.add(source);
            }
        }
        exchange.json(200, json -> {
            Json.objects(json, name, page, each -> view.accept(each, json));
            Json.optional(json, "next", unread.isEmpty() ? "" : new Cursor(0, before).text(exchange.placement()));
        });
    }
}
