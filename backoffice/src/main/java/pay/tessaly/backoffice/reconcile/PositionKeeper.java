package pay.tessaly.backoffice.reconcile;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import pay.tessaly.money.reconcile.Position;

/** Sums one gateway's feed as it is read. It saves its place now and then, so that a new leader needn't start at row 1. */
final class PositionKeeper {
    private static final long FOLLOW_MS = 1000;
    private static final long SAVE_MS = 10_000;

    private final FeedReader reader;
    private final Consumer<Position> save;
    private final Supplier<Position> committed;
    private Position saved;
    private Position atPageEnd;
    private long followDueMs = Long.MIN_VALUE;
    private long saveDueMs = Long.MIN_VALUE;

    PositionKeeper(FeedReader reader, Supplier<Position> committed, Consumer<Position> save) {
        this.reader = reader;
        this.save = save;
        this.committed = committed;
        saved = committed.get();
        atPageEnd = saved;
        reader.recall(saved);
    }

    /** As far as the feed has been read. */
    Position current() {
        return reader.tally(atPageEnd, passed -> atPageEnd = passed);
    }

    /** A feed's first rows go to no shard until it is committed that there are any. Otherwise the next reader might believe an empty feed. */
    FeedBatch batch(IntPredicate shards, long afterSeq) {
        FeedBatch rows = reader.batch(shards, afterSeq);
        return reader.isWitnessedBy(committed.get()) ? rows : FeedBatch.none(afterSeq, rows.problem());
    }

    /** @param yields whether requests are waiting for the feed's end. The sum starts some seconds earlier, and would hold that up */
    void tick(long nowMs, boolean yields) {
        boolean holdsRows = !reader.isWitnessedBy(saved);
        if (holdsRows || (nowMs >= followDueMs && !yields)) {
            followDueMs = nowMs + FOLLOW_MS;
            current();
        }
        if ((holdsRows || nowMs >= saveDueMs) && !atPageEnd.equals(saved)) {
            saveDueMs = nowMs + SAVE_MS;
            saved = atPageEnd;
            save.accept(saved);
        }
    }
}
