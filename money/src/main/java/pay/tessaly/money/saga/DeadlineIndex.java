package pay.tessaly.money.saga;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/**
 * Positions in the history by their deadlines: a priority queue that keeps nearly all of itself in the history too.
 * Each {@value #PAGE_ENTRIES} additions are written as one sorted page, of which memory keeps only a cursor. Pages are
 * merged as they fall due and never rewritten, so deadlines may come in any order.
 */
public final class DeadlineIndex implements Encodable {
    static final int PAGE_ENTRIES = 1024;

    private record Deadline(long dueMs, long position) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(dueMs).number(position);
        }

        static Deadline read(Decoder in) {
            return new Deadline(in.number(), in.number());
        }
    }

    /** @param dueMs of the entry that follows the {@code taken} ones */
    private record Cursor(long dueMs, long page, int taken) {}

    private final ShardHistory history;
    private final TreeSet<Deadline> unpaged =
            new TreeSet<>(Comparator.comparingLong(Deadline::dueMs).thenComparingLong(Deadline::position));
    private final TreeSet<Cursor> cursors =
            new TreeSet<>(Comparator.comparingLong(Cursor::dueMs).thenComparingLong(Cursor::page));

    public DeadlineIndex(ShardHistory history) {
        this.history = history;
    }

    public void add(long dueMs, long position) {
        unpaged.add(new Deadline(dueMs, position));
        if (unpaged.size() == PAGE_ENTRIES) {
            long page =
                    history.append(Stored.DEADLINES, ShardHistory.NO_KEY, out -> out.list(unpaged, Deadline::write));
            cursors.add(new Cursor(unpaged.first().dueMs, page, 0));
            unpaged.clear();
        }
    }

    public long size() {
        return unpaged.size()
                + cursors.stream()
                        .mapToLong(cursor -> PAGE_ENTRIES - cursor.taken)
                        .sum();
    }

    /** The earliest deadline, or {@link Long#MAX_VALUE}. */
    public long nextDueMs() {
        return Math.min(
                unpaged.isEmpty() ? Long.MAX_VALUE : unpaged.first().dueMs,
                cursors.isEmpty() ? Long.MAX_VALUE : cursors.first().dueMs);
    }

    /** Removes up to {@code limit} positions that are due, roughly the earliest first. */
    public void takeDue(long nowMs, int limit, LongConsumer action) {
        int left = limit;
        while (left > 0 && nextDueMs() <= nowMs) {
            if (!cursors.isEmpty() && cursors.first().dueMs == nextDueMs()) {
                left -= takeFromPage(cursors.removeFirst(), nowMs, left, action);
            } else {
                action.accept(unpaged.removeFirst().position);
                left--;
            }
        }
    }

    private int takeFromPage(Cursor cursor, long nowMs, int limit, LongConsumer action) {
        List<Deadline> page = history.read(cursor.page).value().list(Deadline::read);
        int next = cursor.taken;
        for (; next < page.size() && next - cursor.taken < limit && page.get(next).dueMs <= nowMs; next++) {
            action.accept(page.get(next).position);
        }
        if (next < page.size()) {
            cursors.add(new Cursor(page.get(next).dueMs, cursor.page, next));
        }
        return next - cursor.taken;
    }

    @Override
    public void write(Encoder out) {
        out.list(unpaged, Deadline::write)
                .list(
                        cursors,
                        (cursor, to) ->
                                to.number(cursor.dueMs).number(cursor.page).number(cursor.taken));
    }

    public void load(Decoder in) {
        unpaged.addAll(in.list(Deadline::read));
        cursors.addAll(in.list(from -> new Cursor(from.number(), from.number(), from.count())));
    }
}
