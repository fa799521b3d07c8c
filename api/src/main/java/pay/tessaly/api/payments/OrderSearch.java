package pay.tessaly.api.payments;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.backoffice.search.Hits;
import pay.tessaly.backoffice.search.SearchExtension;
import pay.tessaly.backoffice.search.SearchQuery;
import pay.tessaly.backoffice.search.Term;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.saga.Saga;
import tools.jackson.core.JsonGenerator;

/** Gathers one page of a search from several shards. Its cursor has a place in each, and 0 for the top. */
final class OrderSearch {
    private static final int DEFAULT_LIMIT = 50;
    private static final int MAX_LIMIT = 1000;

    /** Together the shards are asked for at most this many pages' worth, and each for two hits at least. */
    private static final int MAX_PAGES_FETCHED = 8;

    /** @param next a cursor, or empty after the last page */
    record Page(List<Saga> sagas, String next, boolean isComplete) {
        void writePaging(JsonGenerator json) {
            Json.optional(json.writeBooleanProperty("more", !next.isEmpty()), "next", next);
        }
    }

    private static final class Source {
        final Shard shard;
        final ArrayDeque<Hits.Hit> hits = new ArrayDeque<>();

        /** Below what has been fetched. */
        long next;

        Source(Shard shard, long before) {
            this.shard = shard;
            next = before == 0 ? SearchQuery.FROM_THE_TOP : before;
        }

        long unshown() {
            return hits.isEmpty() ? next : hits.getFirst().place() + 1;
        }
    }

    private final Exchange exchange;
    private final Term term;
    private final BiPredicate<Shard, Saga> counts;
    private final List<Source> sources;
    private final int limit;
    private final int share;
    private boolean isComplete = true;

    /** @param counts whether a shard's hit is wanted */
    OrderSearch(Exchange exchange, List<Shard> shards, Term term, BiPredicate<Shard, Saga> counts) {
        this.exchange = exchange;
        this.term = term;
        this.counts = counts;
        long[] places = Cursor.ofPage(exchange, shards.size()).positions();
        sources = IntStream.range(0, shards.size())
                .mapToObj(each -> new Source(shards.get(each), places[each]))
                .toList();
        limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        share = Math.min(limit, Math.max(2, MAX_PAGES_FETCHED * limit / shards.size()));
    }

    void run(Consumer<Page> then) {
        List<Source> asked = sources.stream()
                .filter(source -> source.next != Hits.END && source.hits.size() < share)
                .toList();
        List<Shard> shards = asked.stream().map(source -> source.shard).toList();
        Consumer<List<Decoder>> take = answers -> {
            IntStream.range(0, asked.size()).forEach(each -> take(asked.get(each), Hits.read(answers.get(each))));
            run(then);
        };
        if (asked.isEmpty()) {
            then.accept(merge());
        } else if (sources.stream().allMatch(source -> source.next == SearchQuery.FROM_THE_TOP)) {
            exchange.survey(shards, query(asked.getFirst()), take);
        } else {
            exchange.readApart(shards, each -> query(asked.get(each)), take);
        }
    }

    private Encodable query(Source source) {
        return SearchExtension.addressed(new SearchQuery(term, source.next, share - source.hits.size()));
    }

    private void take(Source source, Hits answer) {
        answer.hits().stream()
                .filter(hit -> counts.test(source.shard, hit.saga()))
                .forEach(source.hits::add);
        source.next = answer.next();
        isComplete &= answer.isComplete();
    }

    /** Each shard's hits must be taken in its own order, or the cursor couldn't say which are left. */
    private Page merge() {
        List<Source> withHits =
                sources.stream().filter(source -> !source.hits.isEmpty()).toList();
        List<Saga> page = new ArrayList<>();
        for (int left = limit; left > 0; left--) {
            withHits.stream()
                    .filter(source -> !source.hits.isEmpty())
                    .max(Comparator.comparingLong(
                            source -> source.hits.getFirst().createdAtMs()))
                    .ifPresent(source -> page.add(source.hits.remove().saga()));
        }
        long[] places = sources.stream().mapToLong(Source::unshown).toArray();
        boolean more = sources.stream().anyMatch(source -> source.unshown() != Hits.END);
        return new Page(page, more ? new Cursor(0, places).text(exchange.placement()) : "", isComplete);
    }
}
