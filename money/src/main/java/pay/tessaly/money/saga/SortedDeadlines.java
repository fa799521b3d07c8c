package pay.tessaly.money.saga;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;

/** At most a page of deadlines, in order. Moving the later ones aside costs far less than sorting objects. */
final class SortedDeadlines implements Encodable {
    private final LongArrayList timesMs = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();

    int size() {
        return timesMs.size();
    }

    boolean isEmpty() {
        return timesMs.isEmpty();
    }

    void add(long dueMs, long position) {
        long[] times = timesMs.elements();
        int at = 0;
        for (int left = size(); left > 0; left /= 2) {
            int middle = at + (left - 1) / 2;
            boolean isAfter = times[middle] == dueMs ? positions.getLong(middle) <= position : times[middle] < dueMs;
            at = isAfter ? at + (left + 1) / 2 : at;
        }
        timesMs.add(at, dueMs);
        positions.add(at, position);
    }

    Deadline first() {
        return new Deadline(timesMs.getLong(0), positions.getLong(0));
    }

    /** Returns its position. */
    long removeFirst() {
        timesMs.removeLong(0);
        return positions.removeLong(0);
    }

    void clear() {
        timesMs.clear();
        positions.clear();
    }

    LongStream positions() {
        return positions.longStream();
    }

    /** As a list of {@link Deadline}. */
    @Override
    public void write(Encoder out) {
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
