package pay.tessaly.api.payments;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.payments.SearchMarks.Inherited;
import pay.tessaly.backoffice.search.Hits;
import pay.tessaly.backoffice.search.SearchQuery;
import pay.tessaly.backoffice.search.Searched;
import pay.tessaly.backoffice.search.ShownQuery;
import pay.tessaly.backoffice.search.Term;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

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
    private final List<Inherited> inherited;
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
        SearchMarks marks = SearchMarks.of(cursor.marks());
        inherited = new ArrayList<>(marks.inherited());
        long[] asOf = Arrays.copyOf(marks.asOf(), shards.size());
        listedBy = isList() ? places[1] : 0;
        sources = IntStream.range(0, shards.size())
                .mapToObj(each -> new Source(shards.get(each), places[each], asOf[each]))
                .toList();
        limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        share = Math.min(limit, Math.max(2, MAX_PAGES_FETCHED * limit / shards.size()));
        if (inherited.stream()
                .anyMatch(each -> each.from() < 0
                        || each.from() >= exchange.placement().shards().size()
                        || !exchange.placement().shard(each.from()).kind().equals(ShardKinds.CHECKOUT)
                        || each.asOf() < 0)) {
            throw Problem.of(Verdict.BAD_CURSOR);
        }
        Map<Integer, Source> byShard = new HashMap<>();
        for (Source source : sources) {
            byShard.put(source.shard.id(), source);
            Split origin = exchange.placement().splits().thatMade(source.shard.id());
            Source parent = origin == null ? null : byShard.get(origin.parent());
            if (parent != null && source.next == SearchQuery.FROM_THE_TOP) {
                inherit(source.shard.id(), parent.shard.id(), parent);
            }
        }
    }

    /** @param reached has the parent's place */
    private void inherit(int heir, int parent, Source reached) {
        inherited.removeIf(each -> each.heir() == heir);
        inherited.addAll(inheritedBy(parent).map(each -> each.passedTo(heir)).toList());
        // An operation has its place at whichever record names it, so its checkout is shown again rather than never.
        if (term.field() != Term.Field.OPERATION && reached.next != SearchQuery.FROM_THE_TOP) {
            inherited.add(new Inherited(heir, parent, reached.next, reached.asOf));
        }
    }

    private Stream<Inherited> inheritedBy(int heir) {
        return inherited.stream().filter(each -> each.heir() == heir);
    }

    private Stream<Inherited> inheritedBy(Source answered) {
        return inheritedBy(requireNonNull(answered.searched).shard());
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
            List<Source> heirs = asked.stream()
                    .filter(each ->
                            !each.hits.isEmpty() && inheritedBy(each).findAny().isPresent())
                    .toList();
            Fanout.forEach(heirs, this::dropShown, () -> run(then));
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

    /** An heir is read from its top, so its forebears are asked which of its hits they showed. */
    private void dropShown(Source heir, Runnable then) {
        List<ShownQuery.Candidate> found = heir.hits.stream()
                .map(hit -> new ShownQuery.Candidate(hit.saga().key(), hit.createdAtMs()))
                .toList();
        Fanout.forEach(
                inheritedBy(heir).toList(),
                (place, done) -> exchange.read(
                        exchange.placement().shard(place.from()),
                        PartTag.SEARCH.address(
                                new ShownQuery(new SearchQuery(term, place.before(), 0, place.asOf()), found)),
                        answer -> {
                            Set<String> shown = Set.copyOf(answer.list(Decoder::text));
                            heir.hits.removeIf(hit -> shown.contains(hit.saga().key()));
                            done.run();
                        }),
                then);
    }

    private Encodable query(Source source) {
        return PartTag.SEARCH.address(new SearchQuery(term, source.next, share - source.hits.size(), source.asOf));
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
        int before = (int) listedBy;
        listedBy = searched.shard();
        if (isList() && before != 0 && before != listedBy) {
            inherit(searched.shard(), before, source);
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
        return new Page(
                page,
                more
                        ? new Cursor(0, places, new SearchMarks(inherited, asOf).numbers()).text(exchange.placement())
                        : "",
                isComplete);
    }
}
