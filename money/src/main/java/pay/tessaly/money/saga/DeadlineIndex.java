package pay.tessaly.money.saga;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** Stands for the entries that are in memory, and for the end of the pages. */
    public static final long NO_PAGE = -1;

    /** Sales that were posted close together fall due together, so a few pages are in use at a time. */
    private static final int CACHED_PAGES = 32;

    /** In strict order, the sales of all pages that overlap come in turn. Each page takes 16 KiB until its last is taken. */
    private static final int CACHED_PAGES_IF_STRICT = 256;

    public record Deadline(long dueMs, long position) implements Encodable, Comparable<Deadline> {
        @Override
        public int compareTo(Deadline other) {
            return dueMs != other.dueMs ? Long.compare(dueMs, other.dueMs) : Long.compare(position, other.position);
        }

        @Override
        public void write(Encoder out) {
            out.number(dueMs).number(position);
        }

        public static Deadline read(Decoder in) {
            return new Deadline(in.number(), in.number());
        }
    }

    /** The time and position are those of the entry that follows the {@code taken} ones. The position is 0 unless the order is strict. */
    private record Cursor(long dueMs, long position, long page, int taken) implements Comparable<Cursor> {
        @Override
        public int compareTo(Cursor other) {
            if (dueMs != other.dueMs) {
                return Long.compare(dueMs, other.dueMs);
            }
            return position != other.position ? Long.compare(position, other.position) : Long.compare(page, other.page);
        }
    }

    private final ShardHistory history;
    private final SortedDeadlines unpaged = new SortedDeadlines();
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();

    /** By position, each page as times and positions in turn. */
    private final Long2ObjectLinkedOpenHashMap<long[]> cached = new Long2ObjectLinkedOpenHashMap<>();

    private final boolean isStrict;
    private boolean shortensPages;

    public DeadlineIndex(ShardHistory history) {
        this(history, false);
    }

    private DeadlineIndex(ShardHistory history, boolean isStrict) {
        this.history = history;
        this.isStrict = isStrict;
        shortensPages = isStrict;
    }

    /** One for {@link #takeFirst}. Since V0_7. */
    public static DeadlineIndex inStrictOrder(ShardHistory history) {
        return new DeadlineIndex(history, true);
    }

    /** From now on a page is written as differences. Since V0_5. */
    public void shortenPages() {
        shortensPages = true;
    }

    public void add(long dueMs, long position) {
        unpaged.add(dueMs, position);
        if (unpaged.size() == PAGE_ENTRIES) {

            long page = shortensPages
                    ? history.append(Stored.SHORT_DEADLINES, ShardHistory.NO_KEY, unpaged::writeDifferences)
                    : history.append(Stored.DEADLINES, ShardHistory.NO_KEY, unpaged);
            cursors.add(new Cursor(unpaged.first().dueMs, isStrict ? unpaged.first().position : 0, page, 0));
            unpaged.clear();
        }
    }

    private long[] readPage(long position) {
        ShardHistory.Item item = history.read(position);
        Decoder in = item.value();
        boolean isShort = item.kind() == Stored.SHORT_DEADLINES;
        long[] page = new long[2 * in.count()];
        long firstPosition = isShort ? in.number() : 0;
        for (int at = 0; at < page.length; at += 2) {
            page[at] = in.number() + (isShort && at > 0 ? page[at - 2] : 0);
            page[at + 1] = in.number() + firstPosition;
        }
        return page;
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
                cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().dueMs);
    }

    /** Removes up to {@code limit} positions that are due, roughly the earliest first. */
    public void takeDue(long nowMs, int limit, LongConsumer action) {
        int left = limit;
        while (left > 0 && nextDueMs() <= nowMs) {
            if (!cursors.isEmpty() && cursors.element().dueMs == nextDueMs()) {
                left -= takeFromPage(cursors.remove(), nowMs, left, action);
            } else {
                action.accept(unpaged.removeFirst());
                left--;
            }
        }
    }

    /** The earliest, and of those the lowest position. Only if the order is strict. */
    public @Nullable Deadline first() {
        Deadline paged = cursors.isEmpty() ? null : new Deadline(cursors.element().dueMs, cursors.element().position);
        return !unpaged.isEmpty() && (paged == null || unpaged.first().compareTo(paged) < 0) ? unpaged.first() : paged;
    }

    /** Removes the {@link #first}, of which there must be one. */
    public Deadline takeFirst() {
        Deadline first = requireNonNull(first());
        if (!unpaged.isEmpty() && first.equals(unpaged.first())) {
            unpaged.removeFirst();
        } else {
            takeFromPage(cursors.remove(), first.dueMs, 1, _ -> {});
        }
        return first;
    }

    /** The positions of the pages that still have entries. It never reads any other again. */
    public LongStream pages() {
        return cursors.stream().mapToLong(Cursor::page);
    }

    /** The first page after this one that still has entries. */
    OptionalLong pageAfter(long page) {
        return cursors.stream()
                .mapToLong(Cursor::page)
                .filter(each -> each > page)
                .min();
    }

    /** Gives the positions that are left on one of its pages, and none for any other. */
    void forEachOn(long page, LongConsumer action) {
        if (page == NO_PAGE) {
            unpaged.positions().forEach(action);
        }
        cursors.stream().filter(cursor -> cursor.page == page).forEach(cursor -> {
            long[] entries = readPage(page);
            for (int at = 2 * cursor.taken + 1; at < entries.length; at += 2) {
                action.accept(entries[at]);
            }
        });
    }

    /** For each page, the positions that it has now and that are due by this time. Those in memory come too, whatever their times. */
    Stream<Supplier<LongStream>> dueBy(long dueMs) {
        long[] inMemory = unpaged.positions().toArray();
        return Stream.concat(
                Stream.of(() -> LongStream.of(inMemory)),
                cursors.stream().filter(cursor -> cursor.dueMs <= dueMs).map(cursor -> () -> dueOn(cursor, dueMs)));
    }

    /** The page may have been used up since, and have left the disk. */
    private LongStream dueOn(Cursor cursor, long dueMs) {
        if (history.readIfAtHand(cursor.page) == null) {
            return LongStream.empty();
        }
        long[] page = readPage(cursor.page);
        return IntStream.range(cursor.taken, page.length / 2)
                .takeWhile(entry -> page[2 * entry] <= dueMs)
                .mapToLong(entry -> page[2 * entry + 1]);
    }

    /** Its highest positions below this one, in descending order. They must have been added in ascending order. */
    Stream<Long> lastBefore(long end, int limit) {
        List<Long> found = new ArrayList<>();
        unpaged.positions().filter(each -> each < end).forEach(found::add);
        // A page follows its own entries, and comes before those of later pages.
        long lastPage = pageAfter(end - 1).orElse(end);
        List<Cursor> newestFirst = cursors.stream()
                .filter(cursor -> cursor.page <= lastPage)
                .sorted(Comparator.comparingLong(Cursor::page).reversed())
                .toList();
        for (int each = 0; each < newestFirst.size() && found.size() < limit; each++) {
            long[] page = readPage(newestFirst.get(each).page);
            for (int at = 2 * newestFirst.get(each).taken + 1; at < page.length; at += 2) {
                if (page[at] < end) {
                    found.add(page[at]);
                }
            }
        }
        return found.stream().sorted(Comparator.reverseOrder()).limit(limit);
    }

    private int takeFromPage(Cursor cursor, long nowMs, int limit, LongConsumer action) {
        long[] known = cached.getAndMoveToLast(cursor.page);
        long[] page = known != null ? known : readPage(cursor.page);
        int next = cursor.taken;
        for (; 2 * next < page.length && next - cursor.taken < limit && page[2 * next] <= nowMs; next++) {
            action.accept(page[2 * next + 1]);
        }
        if (2 * next < page.length) {
            cursors.add(new Cursor(page[2 * next], isStrict ? page[2 * next + 1] : 0, cursor.page, next));
            if (known == null) {
                cached.put(cursor.page, page);
            }
            if (cached.size() > (isStrict ? CACHED_PAGES_IF_STRICT : CACHED_PAGES)) {
                cached.removeFirst();
            }
        } else {
            cached.remove(cursor.page);
        }
        return next - cursor.taken;
    }

    @Override
    public void write(Encoder out) {
        unpaged.write(out);
        out.list(cursors.stream().sorted().toList(), (cursor, to) -> {
            to.number(cursor.dueMs);
            if (isStrict) {
                to.number(cursor.position);
            }
            to.number(cursor.page).number(cursor.taken);
        });
    }

    public void load(Decoder in) {
        in.list(Deadline::read).forEach(each -> unpaged.add(each.dueMs, each.position));
        cursors.addAll(
                in.list(from -> new Cursor(from.number(), isStrict ? from.number() : 0, from.number(), from.count())));
    }
}
