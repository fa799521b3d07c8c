package pay.tessaly.backoffice.events;

import java.util.function.ToLongFunction;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.FinishTime;

/** The age of a webhook's first undelivered event. It goes by the event's own time, so a change of leader doesn't reset it. */
final class DeliveryLag {
    private static final long NONE = Long.MAX_VALUE;

    private final ShardHistory history;
    private final ToLongFunction<Event> timeOf;
    private long delivered = -1;
    private long searchedTo;
    private long oldestMs = NONE;

    DeliveryLag(ShardHistory history, ToLongFunction<Event> timeOf) {
        this.history = history;
        this.timeOf = timeOf;
    }

    /**
     * Reads one page of the history at most, and none while the oldest event stays the same.
     *
     * @param deliveredNow no event before this position is owed
     */
    void note(long wallMs, long deliveredNow) {
        if (deliveredNow != delivered) {
            delivered = deliveredNow;
            searchedTo = deliveredNow;
            oldestMs = NONE;
        }
        EventPage page = oldestMs == NONE && searchedTo < history.end() ? EventPage.scan(history, searchedTo, 1) : null;
        if (page != null) {
            searchedTo = page.next();
            for (Event oldest : page.events()) {
                long atMs = timeOf.applyAsLong(oldest);
                oldestMs = atMs == FinishTime.UNKNOWN ? wallMs : atMs;
            }
        }
    }

    long lagMs(long wallMs) {
        return Math.max(0, wallMs - oldestMs);
    }
}
