package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.reconcile.Breaks;

/** Shows a leader's calls in doubt the rows that wait in its {@link Matching}. */
final class FeedWitness implements ShardFeed.Reader {
    /** Enough to reach past a few fees and chargebacks. */
    private static final int LAST_ROWS = 8;

    private final Matching matching;
    private final List<Settlements> feeds;
    private final Breaks breaks;
    private final LongSupplier judgedUpToMs;

    FeedWitness(Matching matching, List<Settlements> feeds, Breaks breaks, LongSupplier judgedUpToMs) {
        this.breaks = breaks;
        this.judgedUpToMs = judgedUpToMs;
        this.matching = matching;
        this.feeds = feeds;
    }

    @Override
    public List<Settlements.Row> rowsOf(String owner) {
        return matching.rowsOf(owner);
    }

    @Override
    public Breaks breaks() {
        return breaks;
    }

    @Override
    public long judgedUpToMs() {
        return judgedUpToMs.getAsLong();
    }

    @Override
    public long readToEndMs(int place) {
        return cursorAt(place).completeMs;
    }

    private FeedCursor cursorAt(int place) {
        matching.follow(place + 1);
        return matching.cursors().get(place);
    }

    @Override
    public void lastRows(int place, Consumer<List<Settlements.Row>> then) {
        long lastSeq = cursorAt(place).takenSeq;
        if (lastSeq > 0) {
            feeds.get(place)
                    .peek(
                            Math.max(0, lastSeq - LAST_ROWS),
                            LAST_ROWS,
                            page -> {
                                List<Settlements.Row> rows = new ArrayList<>();
                                page.forEachRemaining(rows::add);
                                then.accept(rows);
                            },
                            _ -> {});
        }
    }
}
