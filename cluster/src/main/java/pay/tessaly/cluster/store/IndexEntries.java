package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The {@linkplain KeyHash hashes and places} of one stretch of a history, on their way to a run. */
final class IndexEntries {
    private final LongArrayList hashes;
    private final LongArrayList places;

    IndexEntries(int expected) {
        hashes = new LongArrayList(expected);
        places = new LongArrayList(expected);
    }

    void add(long hash, long place) {
        hashes.add(hash);
        places.add(place);
    }

    int size() {
        return hashes.size();
    }

    void writeSorted(IndexRunWriter run) {
        LongArrays.radixSort(hashes.elements(), places.elements(), 0, size());
        for (int each = 0; each < size(); each++) {
            run.add(hashes.getLong(each), places.getLong(each));
        }
    }
}
