package pay.tessaly.api.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Waves;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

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
        BiConsumer<T, JsonBuffer> view) {
    static final int MAX_LIMIT = 1000;
    private static final int DEFAULT_LIMIT = 100;

    void answer(Exchange exchange) {
        AllShards all = new AllShards(exchange);
        var unread = new ArrayDeque<>(all.list());
        String after = exchange.target().parameter("after");
        Numbered from = after == null || after.isEmpty()
                ? new Numbered(unread.getFirst(), 0, 0)
                : Numbered.parse(exchange, letter, after)
                        .orElseThrow(() -> Problem.invalid("after", "must be an id from this list"));
        unread.removeIf(shard -> shard.id() < from.shard().id());
        new Reading(all, unread, from, exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT)).readOn();
    }

    /** It takes one more than the limit, to learn whether there are more. */
    private final class Reading {
        private final AllShards all;
        private final Exchange exchange;
        private final ArrayDeque<Shard> unread;
        private final Numbered from;
        private final int limit;
        private final Waves waves = new Waves();
        private final List<T> found = new ArrayList<>();
        private final List<Shard> foundAt = new ArrayList<>();
        private boolean surveyed;

        Reading(AllShards all, ArrayDeque<Shard> unread, Numbered from, int limit) {
            this.all = all;
            exchange = all.exchange();
            this.unread = unread;
            this.from = from;
            this.limit = limit;
        }

        void readOn() {
            int room = limit + 1 - found.size();
            if (room <= 0) {
                show(exchange, found, placeOf(limit - 1), limit);
            } else if (unread.isEmpty()) {
                end();
            } else if (waves.hasBegun() && !surveyed && unread.size() > Waves.WIDEST) {
                skipEmptyShards();
            } else {
                List<Shard> wave = waves.next(unread, Waves.WIDEST);
                exchange.readApart(
                        wave,
                        each -> all.checked(
                                query.apply(wave.get(each).id() == from.shard().id() ? from.number() : 0, room)),
                        answers -> {
                            for (int each = 0; each < wave.size() && found.size() <= limit; each++) {
                                found.addAll(answers.get(each).list(reader));
                                foundAt.addAll(Collections.nCopies(found.size() - foundAt.size(), wave.get(each)));
                            }
                            readOn();
                        });
            }
        }

        /** A shard before the cursor may have a child that an earlier page's node knew of, and this one doesn't. */
        private void end() {
            if (from.shard().id() == all.list().getFirst().id()) {
                show(exchange, found, "", limit);
            } else {
                all.survey(query.apply(0, 0), _ -> show(exchange, found, "", limit));
            }
        }

        /** As a rule that is its id, but a break that a split has moved is listed with its new shard. */
        private String placeOf(int item) {
            String own = id.apply(found.get(item));
            return letter + foundAt.get(item).id() + own.substring(own.indexOf('-'));
        }

        private void skipEmptyShards() {
            surveyed = true;
            List<Shard> asked = List.copyOf(unread);
            exchange.survey(asked, all.checked(query.apply(0, 1)), firsts -> {
                unread.clear();
                IntStream.range(0, asked.size())
                        .filter(each -> firsts.get(each).count() > 0)
                        .forEach(each -> unread.add(asked.get(each)));
                readOn();
            });
        }
    }

    private void show(Exchange exchange, List<T> found, String next, int limit) {
        List<T> page = found.subList(0, Math.min(limit, found.size()));
        exchange.json(200, json -> {
            Json.objects(json, name, page, each -> view.accept(each, json));
            Json.optional(json, "next", next);
        });
    }
}
