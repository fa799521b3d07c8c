package pay.tessaly.backoffice.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.part.Sideline;

/**
 * A leader's work on the search index, in steps of about a millisecond. It reads the history behind the commits, has the
 * background thread decode it, gathers
 * each stretch's {@link Postings}, and proposes a full stretch's as a run. A new leader starts again from the last run.
 */
final class Indexer {
    static final int STEP_BYTES = 128 << 10;

    /** Bounds a table's record, whatever the orders look like. Ordinary ones fill a stretch with a third of this. */
    private static final int MAX_POSTINGS = 1_000_000;

    /** About 64 KB. */
    private static final int MAX_PIECE_PAGES = 32;

    /** A step that has sorted this many starts on no further bucket. */
    private static final int MAX_SORTED_POSTINGS = 4096;

    private final ShardHistory history;
    private final StoredRuns stored;
    private final int stretchBytes;
    private final Sideline sideline;
    private final Consumer<StoredRuns.Piece> propose;

    /** Oldest first. The last is being filled, and one before it is being stored. Scanning waits while there are three. */
    private final ArrayDeque<Postings> stretches = new ArrayDeque<>();

    private int postings;
    /** Whether the background thread has records of it. */
    private boolean isAway;

    // How far the oldest stretch has been proposed.
    private int bucketsSorted;
    private long[] bucket = {};
    private int sentOfBucket;

    Indexer(
            ShardHistory history,
            StoredRuns stored,
            int stretchBytes,
            Sideline sideline,
            Consumer<StoredRuns.Piece> propose) {
        this.history = history;
        this.stored = stored;
        this.stretchBytes = Math.min(stretchBytes, Postings.MAX_STRETCH_BYTES);
        this.sideline = sideline;
        this.propose = propose;
        stretches.add(new Postings(stored.end()));
    }

    /** What no run has yet, newest first. */
    Iterable<Postings> unstored() {
        forgetStored();
        return stretches.reversed();
    }

    long behindBytes() {
        return history.end() - stretches.getLast().end;
    }

    /** Returns whether there was anything worth a step. */
    boolean step() {
        forgetStored();
        if (isAway) {
            return false;
        }
        if (stretches.size() > 1 && (bucketsSorted < Postings.BUCKETS || sentOfBucket < bucket.length)) {
            sendPiece(stretches.getFirst());
            return true;
        }
        if (behindBytes() < Math.min(STEP_BYTES, stretchBytes) || stretches.size() > 2) {
            return false;
        }
        isAway = true;
        if (Evicted.interrupts(() -> scan(sideline, () -> isAway = false))) {
            isAway = false;
            return false;
        }
        return true;
    }

    private void forgetStored() {
        if (stretches.getFirst().start < stored.end()) {
            stretches.remove();
            if (stretches.isEmpty() || stretches.getFirst().start != stored.end()) {
                stretches.clear();
                stretches.add(new Postings(stored.end()));
                postings = 0;
            }
            bucketsSorted = 0;
            sentOfBucket = bucket.length;
        }
    }

    /** One step on the reactor itself, for a search that waits. */
    void scan() {
        forgetStored();
        if (stretches.size() <= 2 && behindBytes() > 0) {
            scan(Sideline.INLINE, () -> {});
        }
    }

    private void scan(Sideline where, Runnable then) {
        Postings filling = stretches.getLast();
        long from = filling.end;
        long historyEnd = history.end();
        where.digest(history, from, STEP_BYTES, RecordTerms::new, terms -> {
            then.run();
            forgetStored();
            // A search may have scanned these records meanwhile.
            if (filling.equals(stretches.getLast()) && filling.end == from) {
                // Position 0 stands for the first record, and there may be none yet.
                filling.end = terms.count() == 0 ? historyEnd : from;
                add(terms, filling);
            }
        });
    }

    private void add(RecordTerms terms, Postings filling) {
        for (int record = 0; record < terms.count(); record++) {
            long position = terms.position(record);
            if (position - filling.start >= stretchBytes || postings >= MAX_POSTINGS) {
                stretches.add(new Postings(position));
                filling.end = position;
                postings = 0;
                return;
            }
            postings += terms.addTo(filling, record);
        }
    }

    private void sendPiece(Postings full) {
        boolean isFirst = bucketsSorted == 0;
        List<byte[]> pages = new ArrayList<>();
        Encoder page = new Encoder();
        for (int sorted = 0; pages.size() < MAX_PIECE_PAGES; ) {
            if (sentOfBucket < bucket.length) {
                int to = Math.min(bucket.length, sentOfBucket + Run.PAGE_POSTINGS);
                Run.writeRising(bucket, sentOfBucket, to, page.clear());
                pages.add(page.toBytes());
                sentOfBucket = to;
            } else if (bucketsSorted < Postings.BUCKETS && sorted < MAX_SORTED_POSTINGS) {
                bucket = full.sorted(bucketsSorted++);
                sorted += bucket.length;
                sentOfBucket = 0;
            } else {
                break;
            }
        }
        boolean isLast = bucketsSorted == Postings.BUCKETS && sentOfBucket == bucket.length;
        propose.accept(new StoredRuns.Piece(full.start, isFirst, pages, isLast ? full.end : 0, full.latestRefundMs));
    }
}
