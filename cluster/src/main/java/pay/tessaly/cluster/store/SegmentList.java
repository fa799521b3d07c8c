package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments of one history, in their order. This grows with the history, so it takes only 28 bytes for each: 7 MB for a terabyte. Any thread may use it. */
final class SegmentList {
    /** @param isRestored whether its file has the name that a backup gives it */
    record Entry(SegmentId id, boolean isRestored) {}

    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();
    private final LongArrayList digests = new LongArrayList();
    private final IntArrayList restored = new IntArrayList();

    /** Returns the one that started at the same position. */
    synchronized @Nullable Entry put(Entry entry) {
        Entry replaced = remove(entry.id.from());
        int index = firstFrom(entry.id.from());
        starts.add(index, entry.id.from());
        ends.add(index, entry.id.to());
        digests.add(index, entry.id.digest());
        restored.add(index, entry.isRestored ? 1 : 0);
        return replaced;
    }

    synchronized @Nullable Entry remove(long from) {
        Entry entry = startingAt(from);
        if (entry != null) {
            int index = firstFrom(from);
            starts.removeLong(index);
            ends.removeLong(index);
            digests.removeLong(index);
            restored.removeInt(index);
        }
        return entry;
    }

    @Nullable
    Entry startingAt(long from) {
        Entry entry = lastUpTo(from);
        return entry != null && entry.id.from() == from ? entry : null;
    }

    /** The last that starts at or before a position. */
    synchronized @Nullable Entry lastUpTo(long position) {
        int index = firstFrom(position);
        index = index < starts.size() && starts.getLong(index) == position ? index : index - 1;
        return index < 0 ? null : get(index);
    }

    /** The first so many that start at or after a position. */
    synchronized List<Entry> from(long position, int most) {
        List<Entry> found = new ArrayList<>();
        for (int index = firstFrom(position); index < starts.size() && found.size() < most; index++) {
            found.add(get(index));
        }
        return found;
    }

    private int firstFrom(long position) {
        int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), position);
        return found >= 0 ? found : -found - 1;
    }

    private Entry get(int index) {
        return new Entry(
                new SegmentId(starts.getLong(index), ends.getLong(index), digests.getLong(index)),
                restored.getInt(index) == 1);
    }
}
