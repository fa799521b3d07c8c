package pay.tessaly.api.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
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
        Predicate<T> isWanted,
        BiConsumer<T, JsonBuffer> view) {
    /** Every shard that has any is asked for a whole page. */
    private static final int MAX_LIMIT = 100;

    /** With a filter, each round reads so many more, and a page goes out as it is after so many rounds. */
    private static final int ROUND_ITEMS = 500;

    private static final int MAX_ROUNDS = 20;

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
            readOn(all, before, limit, new ArrayList<>(), 1);
        });
    }

    private void readOn(AllShards all, long[] before, int limit, List<T> page, int round) {
        int most = round == 1 ? limit : ROUND_ITEMS;
        Exchange exchange = all.exchange();
        List<Integer> asked = IntStream.range(0, before.length)
                .filter(shard -> before[shard] > EXHAUSTED)
                .boxed()
                .toList();
        if (asked.isEmpty()) {
            show(exchange, page, "");
            return;
        }
        exchange.readApart(
                asked.stream().map(all.list()::get).toList(),
                each -> all.checked(
                        query.apply(Math.clamp(before[asked.get(each)], EXHAUSTED, Integer.MAX_VALUE), most + 1)),
                answers -> {
                    List<Source<T>> sources = IntStream.range(0, asked.size())
                            .mapToObj(each -> new Source<>(
                                    asked.get(each),
                                    new ArrayDeque<>(answers.get(each).list(reader))))
                            .filter(source -> !source.items.isEmpty())
                            .toList();
                    boolean hasMore = merge(sources, before, most, limit, page);
                    if (hasMore && page.size() < limit && round < MAX_ROUNDS) {
                        readOn(all, before, limit, page, round + 1);
                    } else {
                        show(exchange, page, hasMore ? new Cursor(0, before).text(exchange.placement()) : "");
                    }
                });
    }

    /** Looks at the newest {@code most}, of which no source can lack any. Returns whether some are left. */
    private boolean merge(List<Source<T>> sources, long[] before, int most, int limit, List<T> page) {
        var unread = new PriorityQueue<Source<T>>(
                Comparator.comparingLong(source -> -timeMs.applyAsLong(source.items.getFirst())));
        unread.addAll(sources);
        for (int left = most; left > 0 && page.size() < limit && !unread.isEmpty(); left--) {
            Source<T> source = unread.remove();
            T item = source.items.removeFirst();
            before[source.shard] = number.applyAsInt(item);
            if (isWanted.test(item)) {
                page.add(item);
            }
            if (!source.items.isEmpty()) {
                unread.add(source);
            }
        }
        return !unread.isEmpty();
    }

    private void show(Exchange exchange, List<T> page, String next) {
        exchange.json(200, json -> {
            Json.objects(json, name, page, each -> view.accept(each, json));
            Json.optional(json, "next", next);
        });
    }
}
