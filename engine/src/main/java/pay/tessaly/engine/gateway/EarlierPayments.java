package pay.tessaly.engine.gateway;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.money.reconcile.Movement;

/**
 * Looks for any cluster's payment in a gateway's settlement feed. A feed may have billions of rows, so it reads only the first and
 * the last {@link #ROWS_AT_EACH_END}. A cluster that was lost most likely wrote the last ones, but only a shorter feed rules one out.
 */
public final class EarlierPayments {
    public static final int ROWS_AT_EACH_END = 10_000;

    private static final int PAGE_ROWS = 1000;
    private static final long MAX_ROWS = 1L << 40;
    private static final long REPEAT_MS = 1000;

    /** For one page, with its repeats. */
    private static final long PATIENCE_MS = 15_000;

    /** How much of a feed was searched. */
    public enum Reach {
        WHOLE,
        /** It is too long for more. */
        ENDS,
        /** The feed, or the reference of one of its rows, couldn't be read. */
        UNREADABLE
    }

    /** @param cluster the name in the payment that was found, or empty */
    public record Finding(String cluster, Reach reach) {}

    private final Settlements feed;
    private final Loop loop;
    private final CompletableFuture<Finding> finding = new CompletableFuture<>();
    private int pagesRead;
    private boolean hasUnreadRow;
    private Reach reach = Reach.WHOLE;

    private EarlierPayments(Settlements feed, Loop loop) {
        this.feed = feed;
        this.loop = loop;
    }

    /** It must be called on the feed's loop, and answers there. */
    public static CompletableFuture<Finding> in(Settlements feed, Loop loop) {
        var search = new EarlierPayments(feed, loop);
        search.scan(0, ROWS_AT_EACH_END, () -> {
            search.reach = Reach.ENDS;
            search.findEnd(ROWS_AT_EACH_END, MAX_ROWS);
        });
        return search.finding;
    }

    private void scan(long afterSeq, long endSeq, Runnable ifMore) {
        if (afterSeq >= endSeq) {
            ifMore.run();
            return;
        }
        read(afterSeq, PAGE_ROWS, rows -> {
            if (rows < PAGE_ROWS) {
                findNone();
            } else {
                scan(afterSeq + rows, endSeq, ifMore);
            }
        });
    }

    /** The feed has at least {@code least} rows, and at most {@code most}. */
    private void findEnd(long least, long most) {
        if (most - least <= PAGE_ROWS) {
            scan(least - ROWS_AT_EACH_END, most, this::findNone);
            return;
        }
        long tried = Math.min(2 * least, (least + most) / 2);
        read(tried, 1, rows -> findEnd(rows > 0 ? tried : least, rows > 0 ? most : tried));
    }

    private void findNone() {
        finding.complete(new Finding("", hasUnreadRow ? Reach.UNREADABLE : reach));
    }

    /** @param then is given the number of rows, unless one of them is a cluster's */
    private void read(long afterSeq, int limit, IntConsumer then) {
        int before = pagesRead;
        loop.schedule(PATIENCE_MS, () -> {
            if (pagesRead == before) {
                finding.complete(new Finding("", Reach.UNREADABLE));
            }
        });
        tryToRead(before, afterSeq, limit, then);
    }

    /** Attempts overlap, so that a lost request doesn't pass for a silent gateway. */
    private void tryToRead(int before, long afterSeq, int limit, IntConsumer then) {
        if (finding.isDone() || pagesRead != before) {
            return;
        }
        loop.schedule(REPEAT_MS, () -> tryToRead(before, afterSeq, limit, then));
        feed.read(
                afterSeq,
                limit,
                page -> {
                    Integer rows = pagesRead == before ? examine(page) : null;
                    if (rows != null) {
                        pagesRead++;
                        then.accept(rows);
                    }
                },
                _ -> {});
    }

    /** Null if the search is over, or the page broke off. */
    private @Nullable Integer examine(Iterator<Settlements.Row> page) {
        int rows = 0;
        try {
            for (; page.hasNext(); rows++) {
                Settlements.Row row = page.next();
                hasUnreadRow |= hidesReference(row);
                String cluster = References.clusterOf(row.reference());
                if (!cluster.isEmpty()) {
                    finding.complete(new Finding(cluster, reach));
                }
            }
        } catch (Settlements.Unfinished | MalformedException _) {
            return null;
        }
        return finding.isDone() ? null : rows;
    }

    /** A row that is cut short or garbled may be a cluster's payment. */
    private static boolean hidesReference(Settlements.Row row) {
        return row.type() == Movement.Type.UNKNOWN
                && !row.isOfForeignType()
                && row.reference().isEmpty();
    }
}
