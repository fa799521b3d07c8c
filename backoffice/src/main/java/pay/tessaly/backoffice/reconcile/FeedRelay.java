package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the newest rows of one gateway's feed, for the shards in one subtree of the {@link RelayTree}. It follows
 * the shard that is furthest ahead, and sends those that it has left behind up the tree.
 *
 * <p>An answer proves as much as the reader's own. The cache has each of the subtree's rows after {@code startSeq} and
 * up to {@code lastSeq} exactly once, all of one feed. The age of the feed's end counts from when the relay asked, so
 * each hop can only overstate it.
 */
final class FeedRelay {
    /** A shard's new leader reads the last few seconds again. */
    private static final long KEPT_MS = 15_000;

    private static final int MAX_BYTES = 8 << 20;

    /** A shard that is further ahead isn't kept waiting: the cache starts again from there. */
    private static final long MAX_ROWS_AHEAD = 500_000;

    /** So it does if it has been of no use to anyone for this long. */
    private static final long UNUSED_MS = 5000;

    interface Upstream {
        /** Gets the subtree's rows, or null if nobody answered. */
        void fetch(String feed, long afterSeq, Consumer<@Nullable FeedBatch> then);
    }

    private record Stretch(long lastSeq, Map<Integer, byte[]> byShard, int bytes, long arrivedMs) {}

    private final LongSupplier clock;
    private final Upstream upstream;
    private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
    private String feed = "";
    private long startSeq;
    private long lastSeq;
    private int bytes;

    /** The feed had no rows after {@code lastSeq} at this time, if the last answer reached its end. */
    private long completeMs = Matching.NEVER;

    private String problem = "";
    private long usedMs = Matching.NEVER;
    private long dueMs = Long.MIN_VALUE;
    private boolean wanted;

    FeedRelay(LongSupplier clock, Upstream upstream) {
        this.clock = clock;
        this.upstream = upstream;
    }

    /**
     * Gives what it has at once, or null if the rows are to be had only further up.
     *
     * @param askersFeed the feed that the position is in, or empty before the first row
     */
    @Nullable
    FeedBatch serve(IntPredicate shards, String askersFeed, long afterSeq) {
        long nowMs = clock.getAsLong();
        boolean sameFeed = askersFeed.isEmpty() || askersFeed.equals(feed);
        boolean covers = sameFeed && afterSeq >= startSeq;
        if (covers ? afterSeq > lastSeq + MAX_ROWS_AHEAD : nowMs > usedMs + UNUSED_MS) {
            restart(askersFeed, afterSeq);
        } else if (!covers) {
            return null;
        }
        usedMs = nowMs;
        FeedBatch.Builder rows = new FeedBatch.Builder(shards);
        long reached = afterSeq;
        for (Stretch stretch : stretches) {
            if (stretch.lastSeq > reached) {
                if (!rows.hasRoom()) {
                    return rows.build(feed, reached, FeedSlice.NOT_AT_END, problem);
                }
                rows.add(stretch.byShard);
                reached = stretch.lastSeq;
            }
        }
        wanted = true;
        tick();
        return rows.build(
                feed,
                Math.max(afterSeq, lastSeq),
                completeMs == Matching.NEVER ? FeedSlice.NOT_AT_END : nowMs - completeMs,
                problem);
    }

    /** It reads on only once some shard has taken all that it has. */
    void tick() {
        long askedMs = clock.getAsLong();
        while (!stretches.isEmpty() && (bytes > MAX_BYTES || stretches.getFirst().arrivedMs < askedMs - KEPT_MS)) {
            Stretch dropped = stretches.remove();
            bytes -= dropped.bytes;
            startSeq = dropped.lastSeq;
        }
        if (!wanted || askedMs < dueMs) {
            return;
        }
        wanted = false;
        dueMs = Long.MAX_VALUE;
        String askedFeed = feed;
        long afterSeq = lastSeq;
        upstream.fetch(askedFeed, afterSeq, batch -> {
            dueMs = clock.getAsLong() + FeedSource.pauseMs(batch, afterSeq);
            if (batch != null && askedFeed.equals(feed) && afterSeq == lastSeq) {
                take(batch, askedMs);
            }
        });
    }

    private void take(FeedBatch batch, long askedMs) {
        problem = batch.problem();
        if (!batch.feed().isEmpty() && !batch.feed().equals(feed)) {
            boolean isFromStart = lastSeq == 0;
            restart(batch.feed(), 0);
            if (!isFromStart) {
                return;
            }
        }
        if (batch.lastSeq() > lastSeq) {
            Map<Integer, byte[]> byShard = new TreeMap<>();
            // An answer may start too early, and a row that came twice would pass for a double charge.
            batch.byShard().forEach((shard, rows) -> byShard.put(shard, PackedRows.after(lastSeq, rows)));
            int size = byShard.values().stream().mapToInt(rows -> rows.length).sum();
            stretches.add(new Stretch(batch.lastSeq(), byShard, size, clock.getAsLong()));
            bytes += size;
            lastSeq = batch.lastSeq();
        }
        completeMs = batch.endAgeMs() == FeedSlice.NOT_AT_END ? Matching.NEVER : askedMs - batch.endAgeMs();
    }

    private void restart(String ofFeed, long afterSeq) {
        stretches.clear();
        bytes = 0;
        feed = ofFeed;
        startSeq = afterSeq;
        lastSeq = afterSeq;
        completeMs = Matching.NEVER;
    }
}
