package pay.tessaly.money.saga;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/**
 * Open sagas that are only in the history, because they wait for a client and may do so for days.
 *
 * <p>A saga is parked if it isn't in memory and its latest record is a parked one. Every such record gets an entry in
 * the deadline index, and only the command that wakes the saga takes that entry out. So each open saga is either in
 * memory or in the index, and none can miss its deadline. A saga that wakes early leaves its entry behind, to be
 * dropped when it falls due; if it is parked again, it gets another.
 *
 * <p>An index is woken in order, so {@link Saga#isUrgent urgent} sagas have one of their own, where no backlog of the
 * others is ahead of them.
 */
public final class ParkedSagas implements Encodable {
    /** As the start of a visit, the newest record. As the start of the next, that there is none. */
    public static final long NO_POSITION = 0;

    /** Each takes a read and a look-up, on the shard's reactor. */
    private static final int MAX_VISITED = 500;

    private final ShardHistory history;
    private final DeadlineIndex deadlines;
    private final DeadlineIndex urgentDeadlines;
    private boolean keepsUrgentApart;
    private long count;

    ParkedSagas(ShardHistory history) {
        this.history = history;
        deadlines = new DeadlineIndex(history);
        urgentDeadlines = new DeadlineIndex(history);
    }

    /** From now on the binary form has both indexes. An urgent saga that is in the common one moves when it is next parked. */
    public void keepUrgentApart() {
        keepsUrgentApart = true;
    }

    private DeadlineIndex index(boolean urgent) {
        return urgent ? urgentDeadlines : deadlines;
    }

    public long count() {
        return count;
    }

    /** At most this many of them are urgent. It counts the entries that are left behind too. */
    public long mostUrgent() {
        return Math.min(count, urgentDeadlines.size());
    }

    /** No saga of that index is due before this. */
    public long nextDueMs(boolean urgent) {
        return index(urgent).nextDueMs();
    }

    public PagesInUse pagesInUse() {
        return PagesInUse.of(deadlines.pages(), urgentDeadlines.pages());
    }

    void park(Saga saga, int kind) {
        index(keepsUrgentApart && saga.isUrgent()).add(saga.dueMs(), history.append(kind, saga.key(), saga));
        count++;
    }

    /** For a saga that isn't in memory. */
    boolean contains(String key) {
        ShardHistory.Item item = count == 0 ? null : history.find(key);
        return item != null && Stored.isParked(item.kind());
    }

    /**
     * Gives the records that one page of the indexes points to, unless later ones hide them. Start at {@link DeadlineIndex#NO_PAGE}, and
     * go on with the page that this returns until it is that again.
     */
    public long forEachOn(long page, Consumer<ShardHistory.Item> action) {
        deadlines.forEachOn(page, position -> visitUnlessHidden(position, action));
        urgentDeadlines.forEachOn(page, position -> visitUnlessHidden(position, action));
        return LongStream.concat(deadlines.pageAfter(page).stream(), urgentDeadlines.pageAfter(page).stream())
                .min()
                .orElse(DeadlineIndex.NO_PAGE);
    }

    /**
     * Gives the keys of some parked sagas, the last parked first, for as long as the visitor returns true.
     *
     * @return the position to go on before
     */
    public long visitBefore(long before, Predicate<String> visitor) {
        long end = before == NO_POSITION ? Long.MAX_VALUE : before;
        List<Long> positions = Stream.concat(
                        deadlines.lastBefore(end, MAX_VISITED), urgentDeadlines.lastBefore(end, MAX_VISITED))
                .sorted(Comparator.reverseOrder())
                .limit(MAX_VISITED)
                .toList();
        for (long position : positions) {
            ShardHistory.Item record = readUnlessHidden(position);
            if (record != null && !visitor.test(record.key())) {
                return position;
            }
        }
        return positions.size() == MAX_VISITED ? positions.getLast() : NO_POSITION;
    }

    /** After a split. Until then the count is too high, which only costs look-ups. */
    public void countHandedOver(long sagas) {
        count -= sagas;
    }

    void countWoken() {
        count--;
    }

    /**
     * Takes up to {@code limit} entries that are due, and gives the records of those that no later record hides.
     *
     * @param isWanted no other key is looked up. Its last record may be a parked one that was due sooner, and has left the disk
     */
    void takeDue(
            boolean urgent, long nowMs, int limit, Predicate<String> isWanted, Consumer<ShardHistory.Item> action) {
        index(urgent).takeDue(nowMs, limit, position -> {
            ShardHistory.Item record = history.readIfAtHand(position);
            if (record != null && isWanted.test(record.key()) && !isHidden(record)) {
                action.accept(record);
            }
        });
    }

    private void visitUnlessHidden(long position, Consumer<ShardHistory.Item> action) {
        ShardHistory.Item record = readUnlessHidden(position);
        if (record != null) {
            action.accept(record);
        }
    }

    /** A record that an index still points to leaves the disk only once it is hidden. */
    private ShardHistory.@Nullable Item readUnlessHidden(long position) {
        ShardHistory.Item record = history.readIfAtHand(position);
        return record == null || isHidden(record) ? null : record;
    }

    private boolean isHidden(ShardHistory.Item record) {
        return history.find(record.key(), record.position() + 1) != null;
    }

    @Override
    public void write(Encoder out) {
        deadlines.write(out.number(count));
        if (keepsUrgentApart) {
            urgentDeadlines.write(out);
        }
    }

    void load(Decoder in) {
        count = in.number();
        deadlines.load(in);
        if (keepsUrgentApart) {
            urgentDeadlines.load(in);
        }
    }
}
