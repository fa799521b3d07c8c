package pay.tessaly.api.payments;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.backoffice.search.Hits;
import pay.tessaly.backoffice.search.SearchQuery;
import pay.tessaly.backoffice.search.Searched;
import pay.tessaly.backoffice.search.Term;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Saga;

/** Gathers one page of a search from several shards. Its cursor has a place in each, and 0 for the top. */
final class OrderSearch {
    private static final int DEFAULT_LIMIT = 50;
    static final int MAX_LIMIT = 1000;
    private static final String SPLITTING = "a shard is being split";

    /** Together the shards are asked for at most this many pages' worth, and each for two hits at least. */
    private static final int MAX_PAGES_FETCHED = 8;

    /** @param next a cursor, or empty after the last page */
    record Page(List<Saga> sagas, String next, boolean isComplete) {
        void writePaging(JsonBuffer json) {
            Json.optional(json.writeBooleanProperty("more", !next.isEmpty()), "next", next);
        }
    }

    private static final class Source {
        final Shard shard;
        final ArrayDeque<Hits.Hit> hits = new ArrayDeque<>();

        /** Below what has been fetched. */
        long next;

        /** Who gave the last answer, if this request has had one. */
        @Nullable
        Searched searched;

        /** See {@link Searched#asOf}. */
        long asOf;

        Source(Shard shard, long before, long asOf) {
            this.asOf = asOf;
            this.shard = shard;
            next = before == 0 ? SearchQuery.FROM_THE_TOP : before;
        }

        /** A child that is still filling has nothing yet, and is asked again with the next page. */
        boolean isFilling() {
            return searched != null && searched.isFilling();
        }

        long unshown() {
            return hits.isEmpty() ? next : hits.getFirst().place() + 1;
        }
    }

    private final Exchange exchange;
    private final Term term;

    private final List<Source> sources;
    private final int limit;
    private final int share;
    private boolean isComplete = true;

    /** For a list of one shard: which that was. After a split the places are another history's, so the list starts again. */
    private long listedBy;

    OrderSearch(Exchange exchange, List<Shard> shards, Term term) {
        this.exchange = exchange;
        this.term = term;

        Cursor cursor = isList() ? Cursor.ofPage(exchange, 2) : Cursor.ofPageOfEach(exchange, shards);
        long[] places = cursor.positions();
        long[] asOf = Arrays.copyOf(cursor.marks(), shards.size());
        listedBy = isList() ? places[1] : 0;
        sources = IntStream.range(0, shards.size())
                .mapToObj(each -> new Source(shards.get(each), places[each], asOf[each]))
                .toList();
        limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        share = Math.min(limit, Math.max(2, MAX_PAGES_FETCHED * limit / shards.size()));
    }

    private boolean isList() {
        return term.field() == Term.Field.REFUNDS_OF;
    }

    void run(Consumer<Page> then) {
        List<Source> asked = sources.stream()
                .filter(source -> source.next != Hits.END && !source.isFilling() && source.hits.size() < share)
                .toList();
        List<Shard> shards = asked.stream().map(source -> source.shard).toList();
        Consumer<List<Decoder>> take = answers -> {
            IntStream.range(0, asked.size()).forEach(each -> take(asked.get(each), answers.get(each)));
            run(then);
        };
        if (asked.isEmpty()) {
            requireOneOwnerEach();
            then.accept(merge());
        } else if (!isList() && sources.stream().allMatch(source -> source.next == SearchQuery.FROM_THE_TOP)) {
            exchange.survey(shards, query(asked.getFirst()), take);
        } else {
            exchange.readApart(shards, each -> query(asked.get(each)), take);
        }
    }

    private Encodable query(Source source) {
        boolean isDated = exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6);
        return PartTag.SEARCH.address(new SearchQuery(
                term, source.next, share - source.hits.size(), isDated ? source.asOf : SearchQuery.UNDATED));
    }

    /** Shards answer at different times, so ids that changed hands meanwhile would be missing, or there twice. */
    private void requireOneOwnerEach() {
        Splits splits = exchange.placement().splits();
        Map<Integer, Searched> byShard = new HashMap<>();
        sources.stream()
                .map(source -> source.searched)
                .filter(Objects::nonNull)
                .forEach(each -> byShard.put(each.shard(), each));
        int lastAsked = sources.getLast().shard.id();
        if (!isList()
                && !byShard.values().stream().allMatch(each -> {
                    Split origin = splits.thatMade(each.shard());
                    Searched parent = origin == null ? null : byShard.get(origin.parent());
                    return each.lastChild() <= lastAsked
                            && (parent == null || each.isFilling() == (parent.lastChild() < each.shard()));
                })) {
            throw Problem.unavailable(SPLITTING);
        }
    }

    private void take(Source source, Decoder in) {
        Hits answer = Hits.read(in);
        Searched searched = Searched.read(in);
        if (source.searched != null && !source.searched.coversSameIdsAs(searched)) {
            throw Problem.unavailable(SPLITTING);
        }
        source.searched = searched;
        boolean hasMoved = isList() && listedBy != 0 && listedBy != searched.shard();
        listedBy = searched.shard();
        if (hasMoved) {
            source.next = SearchQuery.FROM_THE_TOP;
            return;
        }
        source.hits.addAll(answer.hits());
        source.next = answer.next();
        source.asOf = Math.max(0, searched.asOf());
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
        long[] places = isList()
                ? new long[] {sources.getFirst().unshown(), listedBy}
                : sources.stream().mapToLong(Source::unshown).toArray();
        boolean more = sources.stream().anyMatch(source -> source.unshown() != Hits.END && !source.isFilling());
        long[] asOf = sources.stream()
                .mapToLong(source -> source.unshown() == Hits.END ? 0 : source.asOf)
                .toArray();
        return new Page(page, more ? new Cursor(0, places, asOf).text(exchange.placement()) : "", isComplete);
    }
}
