package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.Settlements;

/**
 * Goes over a feed's rows again and again, the newer ones more often. Laps over the last hundred rows, the last ten thousand and so on
 * take turns, and the longest has them all. It saves nothing: a new leader starts the longer laps at a random row, so none is left out for good.
 */
final class FeedSweep {
    private static final int PAGE_ROWS = 100;
    private static final long NEWEST_ROWS = 100;
    private static final long GROWTH = 100;
    private static final long LAP_EVERY_MS = 30_000;
    private static final long AFTER_FAILURE_MS = 5000;

    private static final class Lap {
        final long rows;
        long afterSeq;
        long lastSeq;
        long nextMs;

        Lap(long rows, long nextMs) {
            this.rows = rows;
            this.nextMs = nextMs;
        }
    }

    private final Loop loop;
    private final Settlements feed;
    private final LongSupplier endSeq;
    private final List<Lap> laps = new ArrayList<>();
    private int turn;
    private long dueMs;

    /** @param endSeq the last row that is known */
    FeedSweep(Loop loop, Settlements feed, LongSupplier endSeq) {
        this.loop = loop;
        this.feed = feed;
        this.endSeq = endSeq;
        // A new leader's open calls come first.
        dueMs = loop.nowMs() + LAP_EVERY_MS / 2;
        laps.add(new Lap(NEWEST_ROWS, dueMs));
    }

    /** Moves on to a lap that has one. None is due while another is on its way. */
    boolean hasPageDue() {
        if (loop.nowMs() < dueMs) {
            return false;
        }
        long end = endSeq.getAsLong();
        while (laps.getLast().rows < end) {
            Lap longer = new Lap(GROWTH * laps.getLast().rows, dueMs);
            longer.lastSeq = end;
            longer.afterSeq = loop.random().nextLong(Math.max(0, end - longer.rows), end);
            laps.add(longer);
        }
        for (int left = laps.size(); left > 0; left--) {
            Lap lap = laps.get(turn);
            if (lap.afterSeq >= Math.min(lap.lastSeq, end) && loop.nowMs() >= lap.nextMs) {
                lap.nextMs = loop.nowMs() + LAP_EVERY_MS;
                lap.afterSeq = Math.max(0, end - lap.rows);
                lap.lastSeq = end;
            }
            if (lap.afterSeq < Math.min(lap.lastSeq, end)) {
                return true;
            }
            turn = (turn + 1) % laps.size();
        }
        return false;
    }

    /** Asks for the page that is due. */
    void fetch(Consumer<Settlements.Row> taker) {
        Lap lap = laps.get(turn);
        turn = (turn + 1) % laps.size();
        dueMs = Long.MAX_VALUE;
        Consumer<String> pause = _ -> dueMs = loop.nowMs() + AFTER_FAILURE_MS;
        feed.read(
                lap.afterSeq,
                (int) Math.min(PAGE_ROWS, lap.lastSeq - lap.afterSeq),
                rows -> {
                    pause.accept("no row");
                    try {
                        rows.forEachRemaining(row -> {
                            lap.afterSeq = row.seq();
                            dueMs = loop.nowMs();
                            taker.accept(row);
                        });
                    } catch (Settlements.Unfinished | MalformedException _) {
                        // The next page starts at the fault, which the feed's reader reports.
                    }
                },
                pause);
    }
}
