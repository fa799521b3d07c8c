package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The {@linkplain KeyHash hashes and places} of one stretch of a history, on their way to a run. */
final class IndexEntries {
    private final LongArrayList hashes;
    private final LongArrayList places;
    private boolean isSorted = true;

    IndexEntries(int expected) {
        hashes = new LongArrayList(expected);
        places = new LongArrayList(expected);
    }

    void add(long hash, long place) {
        hashes.add(hash);
        places.add(place);
        isSorted = false;
    }

    /** For entries that come nearly in their order. */
    void insert(long hash, long place) {
        int at = size();
        while (at > 0
                && (hashes.getLong(at - 1) > hash
                        || (hashes.getLong(at - 1) == hash && places.getLong(at - 1) > place))) {
            at--;
        }
        hashes.add(at, hash);
        places.add(at, place);
    }

    int size() {
        return hashes.size();
    }

    void writeSorted(IndexRunWriter run) {
        if (!isSorted) {
            LongArrays.radixSort(hashes.elements(), places.elements(), 0, size());
        }
        for (int each = 0; each < size(); each++) {
            run.add(hashes.getLong(each), places.getLong(each));
        }
    }
}
