package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.Settlements;

/**
 * Reads on in one page of the feed. An adapter whose answers are capped or spoiled gives only a few rows for each round trip, while
 * payments in doubt wait for the feed's end. So several stretches of such a feed are read side by side.
 */
final class ReadLanes {
    private static final int STRETCH_ROWS = 32;
    private static final int MAX_LANES = 16;
    private static final int GROWTH = 4;

    /** A slower read may have met a rate limit, which more lanes would only fight over. */
    private static final long QUICK_MS = 15_000;

    private int lanes = 1;

    /** @param isFinished whether the read reached its limit or the feed's end */
    void note(long rows, boolean isFinished, long tookMs) {
        int more = Math.min(MAX_LANES, GROWTH * lanes);
        lanes = !isFinished && rows <= (long) more * STRETCH_ROWS && tookMs < QUICK_MS ? more : 1;
    }

    /** Like {@link Settlements#read}. */
    void read(
            Settlements feed,
            long afterSeq,
            int limit,
            Consumer<Iterator<Settlements.Row>> then,
            Consumer<String> failed) {
        int count = Math.min(lanes, limit / STRETCH_ROWS);
        if (count <= 1) {
            feed.read(afterSeq, limit, then, failed);
            return;
        }
        Stretches read = new Stretches(count, then, why -> {
            lanes = 1;
            failed.accept(why);
        });
        for (int each = 0; each < count; each++) {
            int lane = each;
            feed.read(
                    afterSeq + (long) lane * STRETCH_ROWS,
                    STRETCH_ROWS,
                    rows -> read.inTurn(lane, () -> read.take(rows)),
                    why -> read.inTurn(lane, () -> read.interrupt(why)));
        }
    }

    /** Joins them in order, up to the first that isn't full. */
    private static final class Stretches {
        private final int count;
        private final Consumer<Iterator<Settlements.Row>> then;
        private final Consumer<String> failed;
        private final Map<Integer, Runnable> answers = new HashMap<>();
        private final List<Settlements.Row> joined = new ArrayList<>();
        private int next;

        Stretches(int count, Consumer<Iterator<Settlements.Row>> then, Consumer<String> failed) {
            this.count = count;
            this.then = then;
            this.failed = failed;
        }

        void inTurn(int lane, Runnable answer) {
            answers.put(lane, answer);
            for (Runnable due = answers.remove(next); due != null; due = answers.remove(next)) {
                due.run();
            }
        }

        void take(Iterator<Settlements.Row> rows) {
            int full = joined.size() + STRETCH_ROWS;
            try {
                while (joined.size() < full && rows.hasNext()) {
                    joined.add(rows.next());
                }
            } catch (MalformedException | Settlements.Unfinished broken) {
                interrupt(String.valueOf(broken.getMessage()));
                return;
            }
            if (joined.size() < full) {
                then.accept(joined.iterator());
            } else if (++next == count) {
                interrupt("its pages are short");
            }
        }

        void interrupt(String why) {
            if (joined.isEmpty()) {
                failed.accept(why);
                return;
            }
            Iterator<Settlements.Row> rows = joined.iterator();
            then.accept(new Iterator<>() {
                @Override
                public boolean hasNext() {
                    if (!rows.hasNext()) {
                        throw new Settlements.Unfinished(why);
                    }
                    return true;
                }

                @Override
                public Settlements.Row next() {
                    return rows.next();
                }
            });
        }
    }
}
