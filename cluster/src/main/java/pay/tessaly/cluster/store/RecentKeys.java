package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.KeyPositions;

/**
 * Where the keys of one stretch of a history are. They are found by their hashes, which gives the garbage collector
 * nothing to trace. A hit is checked against the record, and a key whose hash is taken uses the next.
 */
final class RecentKeys {
    private final Long2LongOpenHashMap positions;
    private final LongFunction<ShardHistory.Item> records;

    private KeyPositions added;

    RecentKeys(LongFunction<ShardHistory.Item> records) {
        this(0, new KeyPositions(), records);
    }

    private RecentKeys(int expected, KeyPositions added, LongFunction<ShardHistory.Item> records) {
        positions = new Long2LongOpenHashMap(expected);
        this.added = added;
        this.records = records;
    }

    /** An empty one with room for as many keys. */
    RecentKeys successor() {
        return new RecentKeys(positions.size(), added.successor(), records);
    }

    void put(String key, long position) {
        long hash = HashRange.hash(key);
        while (positions.containsKey(hash)
                && !records.apply(positions.get(hash)).key().equals(key)) {
            hash++;
        }
        positions.put(hash, position);
        added.add(key, position);
    }

    ShardHistory.@Nullable Item find(String key) {
        for (long hash = HashRange.hash(key); positions.containsKey(hash); hash++) {
            ShardHistory.Item item = records.apply(positions.get(hash));
            if (item.key().equals(key)) {
                return item;
            }
        }
        return null;
    }

    KeyPositions takeAdded() {
        KeyPositions taken = added;
        added = new KeyPositions();
        return taken;
    }
}
