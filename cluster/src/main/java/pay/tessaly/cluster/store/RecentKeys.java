package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.HashRange;

/**
 * Where the keys are that the index doesn't have yet. It keeps hashes, not keys, which gives the garbage collector
 * nothing to trace. A hit is checked against the record, and a key whose hash is taken uses the next.
 */
final class RecentKeys {
    private final Long2LongOpenHashMap positions;
    private final LongFunction<Archive.Item> records;

    RecentKeys(int expected, LongFunction<Archive.Item> records) {
        positions = new Long2LongOpenHashMap(expected);

        this.records = records;
    }

    void put(String key, long position) {
        long hash = HashRange.hash(key);
        while (positions.containsKey(hash)
                && !records.apply(positions.get(hash)).key().equals(key)) {
            hash++;
        }
        positions.put(hash, position);
    }

    Archive.@Nullable Item find(String key) {
        for (long hash = HashRange.hash(key); positions.containsKey(hash); hash++) {
            Archive.Item item = records.apply(positions.get(hash));
            if (item.key().equals(key)) {
                return item;
            }
        }
        return null;
    }

    int size() {
        return positions.size();
    }
}
