package pay.tessaly.backoffice.reconcile;

import java.util.function.Consumer;
import pay.tessaly.money.reconcile.Position;

/** Sums one gateway's feed as it is read. It saves its place now and then, so that a new leader needn't start at row 1. */
final class PositionKeeper {
    private static final long FOLLOW_MS = 1000;
    private static final long SAVE_MS = 10_000;

    private final FeedReader reader;
    private final Consumer<Position> save;
    private Position saved;
    private Position atPageEnd;
    private long followDueMs = Long.MIN_VALUE;
    private long saveDueMs = Long.MIN_VALUE;

    PositionKeeper(FeedReader reader, Position saved, Consumer<Position> save) {
        this.reader = reader;
        this.save = save;
        this.saved = saved;
        atPageEnd = saved;
        reader.recall(saved);
    }

    /** As far as the feed has been read. */
    Position current() {
        return reader.tally(atPageEnd, passed -> atPageEnd = passed);
    }

    void tick(long nowMs) {
        if (nowMs >= followDueMs) {
            followDueMs = nowMs + FOLLOW_MS;
            current();
        }
        if (nowMs >= saveDueMs && !atPageEnd.equals(saved)) {
            saveDueMs = nowMs + SAVE_MS;
            saved = atPageEnd;
            save.accept(saved);
        }
    }
}
