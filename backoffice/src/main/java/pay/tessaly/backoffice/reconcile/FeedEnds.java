package pay.tessaly.backoffice.reconcile;

import java.util.ArrayDeque;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.Settlements;

/**
 * Finds out when a feed had no rows after a given one. A short page doesn't prove that, since a proxy or an adapter can cut every page between
 * two rows. So it takes two short pages, and a probe: a request for one row alone, which has nothing to cut short, must find that row missing.
 * A probe counts only if the gateway gives a known row both before and after it, which an adapter that serves only the header doesn't.
 * If the gateway says that its feed is behind, the probe counts for that much earlier.
 */
final class FeedEnds {
    private static final int KEPT = 256;

    private static final long SMALL_STRIDE = 16;
    private static final long MAX_STRIDE = 1 << 24;

    /** An answer to a request at this time showed no row after this one. */
    private record End(long lastSeq, long askedMs) {}

    private final Settlements feed;
    private final Loop loop;
    private final ArrayDeque<End> shown = new ArrayDeque<>();
    private final ArrayDeque<End> probed = new ArrayDeque<>();

    private boolean isProbing;

    /** Without it, an outage that ends between a probe and the request for the known row would go unseen. */
    private boolean gaveKnownRow = true;

    /** How far ahead the last probe had to go. A busy feed grows while it is probed, so each that finds its row is followed by one twice as far. */
    private long lastStride;

    private long probedAfterSeq;
    private long highestSeq;
    private String problem = "";

    /** @param feed one that has shown a first row */
    FeedEnds(Settlements feed, Loop loop) {
        this.feed = feed;
        this.loop = loop;
    }

    /** Takes a short page. Returns the earlier time of this and another answer that showed no more, since a busy feed has a new end for each. */
    long noteShortPage(long lastSeq, long askedMs) {
        long otherMs = latest(shown, lastSeq);
        keep(shown, new End(lastSeq, askedMs));
        return Math.min(otherMs, askedMs);
    }

    /** Takes a row that any page has shown. */
    void noteRow(long seq) {
        highestSeq = Math.max(highestSeq, seq);
    }

    /** @param newRows how many the short page had, which says how fast the feed grows */
    void probeAfter(long lastSeq, long newRows) {
        if (!isProbing) {
            isProbing = true;
            // The feed has slowed so much that another round like the last won't bring it to the last probe.
            // After a restart's burst, each stride would stay ahead of it while payments wait.
            if (!probed.isEmpty() && probed.getLast().lastSeq - lastSeq > lastSeq - probedAfterSeq) {
                lastStride = 0;
            }
            // A probe counts only once the feed has got that far, and a new reader's first page is no measure of its
            // growth.
            long mostStride = probedAfterSeq == 0 ? 0 : Math.max(0, 2 * (lastSeq - probedAfterSeq));
            long stride = newRows == 0 ? 0 : Math.min(mostStride, lastStride * 3 / 4);
            long usualStride = Math.min(mostStride + SMALL_STRIDE, Math.max(lastStride, newRows + 1));
            probedAfterSeq = lastSeq;
            probe(Math.max(1, lastSeq), stride, Math.max(2 * stride, usualStride));
        }
    }

    /** The latest time at which a probe showed no row after this one. */
    long probedMs(long lastSeq) {
        return latest(probed, lastSeq);
    }

    /** Why the last probe didn't count, or empty. */
    String problem() {
        return problem;
    }

    private void probe(long knownSeq, long stride, long nextStride) {
        End end = new End(knownSeq + stride, loop.nowMs());
        feed.probe(
                end.lastSeq + 1,
                isThere -> {
                    if (!isThere) {
                        lastStride = stride;
                        confirm(new End(end.lastSeq, end.askedMs - feed.lagMs()), knownSeq);
                    } else if (nextStride <= MAX_STRIDE) {
                        // From a stride of one, doubling alone takes twenty requests to overtake a sale's feed, and a
                        // shard that has restarted refuses its clients until then.
                        long further = Math.clamp(2 * (highestSeq - knownSeq), nextStride, MAX_STRIDE);
                        probe(knownSeq, further, 2 * further);
                    } else {
                        finish("its pages end at row " + knownSeq + ", but it has many more");
                    }
                },
                _ -> finish(problem));
    }

    private void confirm(End end, long knownSeq) {
        boolean gaveItBefore = gaveKnownRow;
        gaveKnownRow = false;
        feed.probe(
                knownSeq,
                isThere -> {
                    gaveKnownRow = isThere;
                    if (isThere && gaveItBefore) {
                        keep(probed, end);
                    }
                    finish(isThere ? "" : "it no longer gives row " + knownSeq);
                },
                _ -> finish(problem));
    }

    private void finish(String why) {
        isProbing = false;
        problem = why;
    }

    private static long latest(ArrayDeque<End> ends, long lastSeq) {
        return ends.stream()
                .filter(end -> end.lastSeq <= lastSeq)
                .mapToLong(End::askedMs)
                .max()
                .orElse(Matching.NEVER);
    }

    private static void keep(ArrayDeque<End> ends, End end) {
        ends.add(end);
        if (ends.size() > KEPT) {
            ends.remove();
        }
    }
}
