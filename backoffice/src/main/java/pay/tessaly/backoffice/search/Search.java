package pay.tessaly.backoffice.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.SpareOperation;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * Answers one query from the sagas in memory, the stretches that have no run yet, and the runs. The index only suggests
 * records: each is read and checked for the term, so a collision of hashes never shows another shopper's order.
 */
final class Search {
    /** For one answer, so that it holds its reactor for a few milliseconds when they are cached. */
    private static final int MAX_RUNS = 64;

    private static final int MAX_RECORDS = 512;
    private static final int MAX_RECALLED = 4 * MAX_RECORDS;

    /** So many of the largest orders fit into one answer. */
    private static final int MAX_HITS = 200;

    /** Their pages must all be in the cache at once. */
    private static final int MAX_EVICTED_RECORDS = 100;

    /** So a search recalls about as many evicted records as it shows. */
    private static final int COST_IF_EVICTED = MAX_RECALLED / MAX_EVICTED_RECORDS;

    /** Unpacking more would hold the reactor for longer than that. */
    private static final int MAX_OPEN_CHECKOUTS = 5000;

    private static final int CATCH_UP_STEPS = 8;

    /** Far more than a later leader's clock can be behind an earlier one's. */
    private static final long CLOCK_SKEW_MS = 24 * 3_600_000L;

    private static final long IN_MEMORY = 1L << 62;
    private static final int TIE_BITS = 19;

    private final ShardHistory history;
    private final Orchestrator shard;
    private final SearchQuery query;
    private final Term term;
    private final List<Hits.Hit> hits = new ArrayList<>();

    /** It goes on past these, so that they are all fetched at once. */
    private final List<Evicted> unfetched = new ArrayList<>();

    /** A saga's place is that of its last record before this position, so that it stays put from page to page. */
    private long asOf;

    /** The keys of the records that this answer has passed, and once needed, of those that earlier pages did. */
    private final Set<String> passed = new HashSet<>();

    private boolean knowsEarlierPages;
    private final Indexer indexer;
    private final StoredRuns stored;
    private int runs;
    private int records;
    private int evictedRecords;
    private int unfetchedHits;

    /** All from here up has been looked at. */
    private long next;

    Search(ShardHistory history, Orchestrator shard, SearchQuery query, Indexer indexer, StoredRuns stored) {
        this.indexer = indexer;
        this.stored = stored;
        this.history = history;
        this.shard = shard;
        this.query = query;
        term = query.term();
        next = query.before();
        if (next < IN_MEMORY) {
            asOf = Math.max(next, query.asOf());
        } else {
            boolean isLaterPage = next != SearchQuery.FROM_THE_TOP && query.asOf() > 0;
            asOf = isLaterPage && term.field() != Term.Field.OPERATION ? query.asOf() : history.end();
        }
    }

    long asOf() {
        return asOf;
    }

    private void catchUp() {
        for (int step = 0; step < CATCH_UP_STEPS && indexer.behindBytes() > 0; step++) {
            indexer.scan();
        }
    }

    Hits run() {
        catchUp();
        boolean skipsOpen = term.field() != Term.Field.REFUNDS_OF && shard.openCheckoutCount() > MAX_OPEN_CHECKOUTS;
        boolean isOver = (skipsOpen || visitMemory()) && visitUnstored() && visitRuns();
        awaitUnfetched();
        return new Hits(hits, isOver ? Hits.END : next, !skipsOpen && indexer.behindBytes() == 0);
    }

    /** See {@link ShownQuery}. The history still has their records. */
    List<String> shownOf(List<ShownQuery.Candidate> candidates) {
        Set<String> recorded = new HashSet<>();
        catchUp();
        boolean knowsAll = collectKeys(0, asOf, recorded) && indexer.behindBytes() <= history.end() - asOf;
        var _ = collectKeys(next, asOf, passed);
        awaitUnfetched();
        return candidates.stream()
                .filter(each -> {
                    ShardHistory.Item last = history.find(each.key());
                    if (last != null && last.position() < asOf) {
                        return last.position() >= next;
                    }
                    return passed.contains(each.key())
                            || (!recorded.contains(each.key())
                                    && (last == null || knowsAll)
                                    && placeInMemory(each.key(), each.createdAtMs()) >= next);
                })
                .map(ShownQuery.Candidate::key)
                .toList();
    }

    private static long placeInMemory(String key, long createdAtMs) {
        return IN_MEMORY | (createdAtMs << TIE_BITS) | (HashRange.hash(key) >>> (Long.SIZE - TIE_BITS));
    }

    /** Each {@code visit} returns false when the answer is full. */
    private boolean visitMemory() {
        if (next < IN_MEMORY) {
            return true;
        }
        List<Hits.Hit> open = new ArrayList<>();
        if (term.field() == Term.Field.REFUNDS_OF) {
            shard.openRefunds().forEach(refund -> offerOpen(refund, open));
        } else {
            shard.forEachOpenSaga(saga -> offerOpen(saga, open));
        }
        offerRecordedSince(open);
        open.sort(Comparator.comparingLong(Hits.Hit::place).reversed());
        for (Hits.Hit hit : open) {
            if (hits.size() >= Math.min(query.limit(), MAX_HITS)) {
                return false;
            }
            add(hit.place(), hit.saga());
            next = hit.place();
        }
        return true;
    }

    private void offerOpen(Saga saga, List<Hits.Hit> open) {
        // One that has a record has its place there, but that record may lack its newest operations.
        if (term.isIn(saga) && (term.field() == Term.Field.OPERATION || history.find(saga.key()) == null)) {
            offerUnrecorded(saga, open);
        }
    }

    /** Those that had no record at the first page keep their places in memory. If there are too many, they move, and may be shown again. */
    private void offerRecordedSince(List<Hits.Hit> open) {
        Set<String> newer = new TreeSet<>();
        if (asOf >= history.end() || !collectKeys(asOf, history.end(), newer)) {
            asOf = history.end();
        } else if (!newer.isEmpty()) {
            Set<String> older = new HashSet<>();
            var _ = collectKeys(0, asOf, older);
            for (String key : newer) {
                Saga saga = older.contains(key) || !shard.ownership().owns(Stored.idIn(key)) ? null : shard.find(key);
                if (saga != null && term.isIn(saga)) {
                    offerUnrecorded(saga, open);
                }
            }
        }
    }

    private void offerUnrecorded(Saga saga, List<Hits.Hit> open) {
        long place = placeInMemory(saga.key(), new Hits.Hit(0, saga).createdAtMs());
        if (place < next) {
            open.add(new Hits.Hit(place, shard.shown(saga)));
        }
    }

    private boolean visitUnstored() {
        for (Postings stretch : indexer.unstored()) {
            if (!stretch.visit(term.hash(), next, this::visitRecord)) {
                return false;
            }
        }
        return true;
    }

    private boolean visitRuns() {
        long refundsFromMs = term.field() == Term.Field.REFUNDS_OF && shard.find(term.text()) instanceof Checkout owner
                ? Math.max(1, owner.createdAtMs() - CLOCK_SKEW_MS)
                : 0;
        for (Run run : stored.runs().reversed()) {
            if (run.start() < next && run.latestRefundMs() >= refundsFromMs) {
                if (++runs > MAX_RUNS || !visit(run, next, this::visitRecord)) {
                    return false;
                }
                next = run.start();
            }
        }
        return true;
    }

    /** A run whose page has yet to be fetched counts as empty, and the answer is thrown away. */
    private boolean visit(Run run, long before, LongPredicate visitor) {
        try {
            return run.visit(history, term.hash(), before, visitor);
        } catch (Evicted page) {
            unfetched.add(page);
            return true;
        }
    }

    private void awaitUnfetched() {
        if (!unfetched.isEmpty()) {
            throw unfetched.getFirst();
        }
    }

    /** Counts the record if it has to come from the store. */
    private ShardHistory.Item read(long position) {
        ShardHistory.Item item = history.readIfAtHand(position);
        if (item != null) {
            return item;
        }
        evictedRecords++;
        return history.read(position);
    }

    private boolean visitRecord(long position) {
        if (position >= next || position >= asOf) {
            return true;
        }
        if (hits.size() + unfetchedHits >= Math.min(query.limit(), MAX_HITS)
                || ++records > MAX_RECORDS
                || evictedRecords >= MAX_EVICTED_RECORDS) {
            return false;
        }
        next = position;
        try {
            ShardHistory.Item item = read(position);
            Encodable subject = isLatest(item) ? requireNonNull(Term.subjectOf(item)) : null;
            if (subject != null && term.isIn(subject)) {
                add(position, subject);
            }
        } catch (Evicted likelyHit) {
            unfetched.add(likelyHit);
            unfetchedHits++;
        }
        return true;
    }

    /** As of {@link #asOf}. A checkout has a record for each time that it was parked or restated. */
    private boolean isLatest(ShardHistory.Item item) {
        long latest = requireNonNull(history.find(item.key())).position();
        if (latest >= asOf && !knowsEarlierPages) {
            knowsEarlierPages = true;
            // Past its bounds, a saga that has changed since it was shown may be shown again.
            var _ = collectKeys(query.before(), asOf, passed);
        }
        return passed.add(item.key()) && (latest == item.position() || latest >= asOf);
    }

    /** Adds the keys of the sagas' records that may have the term, newest first. Returns false if there were too many. */
    private boolean collectKeys(long from, long before, Set<String> keys) {
        int[] left = {MAX_RECALLED};
        LongPredicate collect = position -> {
            boolean goesOn = position >= from && --left[0] > 0;
            if (goesOn) {
                left[0] -= collectKey(position, keys) ? 0 : COST_IF_EVICTED;
            }
            return goesOn;
        };
        for (Postings stretch : indexer.unstored()) {
            if (!stretch.visit(term.hash(), before, collect) || stretch.start <= from) {
                return left[0] > 0;
            }
        }
        int runsLeft = MAX_RUNS;
        for (Run run : stored.runs().reversed()) {
            if (run.start() < before && (runsLeft-- == 0 || !visit(run, before, collect) || run.start() <= from)) {
                break;
            }
        }
        return left[0] > 0 && runsLeft >= 0;
    }

    /** Returns whether the record was on the disk. */
    private boolean collectKey(long position, Set<String> keys) {
        ShardHistory.Item atHand = history.readIfAtHand(position);
        try {
            ShardHistory.Item item = atHand != null ? atHand : history.read(position);
            if (item.kind() != Stored.LATE_FACT && item.kind() != Stored.SPARE_OPERATION) {
                keys.add(item.key());
            }
        } catch (Evicted record) {
            unfetched.add(record);
        }
        return atHand != null;
    }

    private void add(long place, Encodable subject) {
        String key = switch (subject) {
            case SpareOperation spare -> spare.checkout();
            case LateFact fact -> fact.booked().checkout();
            case Refund refund when term.field() == Term.Field.OPERATION -> Saga.ownerOf(refund.key());
            default -> ((Saga) subject).key();
        };
        // The history still has old copies of the checkouts that a split has taken away.
        Saga saga = shard.ownership().owns(Stored.idIn(key)) ? shard.find(key) : null;
        if (saga != null) {
            hits.add(new Hits.Hit(place, shard.shown(saga)));
        }
    }
}
