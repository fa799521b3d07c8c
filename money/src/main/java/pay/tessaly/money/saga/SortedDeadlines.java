package pay.tessaly.money.saga;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.LongStream;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;

/** At most a page of deadlines, in order. They are sorted only when they are taken or written, so a busy shard sorts each page once. */
final class SortedDeadlines implements Encodable {
    private final LongArrayList timesMs = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();

    /** So many at the start are in order. The very first is always the earliest of all. */
    private int sorted;

    int size() {
        return timesMs.size();
    }

    boolean isEmpty() {
        return timesMs.isEmpty();
    }

    void add(long dueMs, long position) {
        boolean isFirst = isEmpty() || isBefore(dueMs, position, timesMs.getLong(0), positions.getLong(0));
        int at = isFirst ? 0 : size();
        timesMs.add(at, dueMs);
        positions.add(at, position);
        sorted += isFirst ? 1 : 0;
    }

    /** A quiet shard adds a few between two removals, so only those are sorted, and then merged in from the end. */
    private void sort() {
        if (sorted == size()) {
            return;
        }
        long[] times = timesMs.elements();
        long[] places = positions.elements();
        long[] newTimes = Arrays.copyOfRange(times, sorted, size());
        long[] newPlaces = Arrays.copyOfRange(places, sorted, size());
        LongArrays.quickSort(newTimes, newPlaces);
        for (int old = sorted - 1, added = newTimes.length - 1; added >= 0; ) {
            int to = old + added + 1;
            boolean takesOld = old >= 0 && isBefore(newTimes[added], newPlaces[added], times[old], places[old]);
            times[to] = takesOld ? times[old] : newTimes[added];
            places[to] = takesOld ? places[old--] : newPlaces[added--];
        }
        sorted = size();
    }

    private static boolean isBefore(long dueMs, long position, long otherDueMs, long otherPosition) {
        return dueMs != otherDueMs ? dueMs < otherDueMs : position < otherPosition;
    }

    Deadline first() {
        return new Deadline(timesMs.getLong(0), positions.getLong(0));
    }

    /** Returns its position. */
    long removeFirst() {
        sort();
        sorted--;
        timesMs.removeLong(0);
        return positions.removeLong(0);
    }

    void clear() {
        timesMs.clear();
        positions.clear();
        sorted = 0;
    }

    LongStream positions() {
        sort();
        return positions.longStream();
    }

    /** As a list of {@link Deadline}. */
    @Override
    public void write(Encoder out) {
        sort();
        out.number(size());
        for (int at = 0; at < size(); at++) {
            out.number(timesMs.getLong(at)).number(positions.getLong(at));
        }
    }

    void writeDifferences(Encoder out) {
        long firstPosition = positions().min().orElseThrow();
        out.number(size()).number(firstPosition);
        for (int at = 0; at < size(); at++) {
            out.number(timesMs.getLong(at) - (at == 0 ? 0 : timesMs.getLong(at - 1)))
                    .number(positions.getLong(at) - firstPosition);
        }
    }
}
