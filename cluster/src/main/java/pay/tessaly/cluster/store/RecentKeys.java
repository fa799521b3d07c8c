package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory.Item;

/**
 * The keys of one stretch of a history, until the index has them. It is a table with open addressing, in which keys may share a
 * hash. A hash and its place lie side by side, so a look-up costs one cache miss and the collector has nothing to trace.
 */
final class RecentKeys {
    private static final int LEAST_SLOTS = 16;

    private final KeyHash hashing;
    private final KeyHash.Records records;

    /** Hashes and places in turn, of the records whose key was written again. No look-up needs them, but a run must have them. */
    private final LongArrayList superseded = new LongArrayList();

    private long[] slots;
    private int size;

    RecentKeys(KeyHash hashing, int expected, KeyHash.Records records) {
        this.hashing = hashing;
        this.records = records;
        slots = new long[2 * HashCommon.nextPowerOfTwo(Math.max(LEAST_SLOTS, expected + expected / 2))];
    }

    /** An empty one with room for as many keys. */
    RecentKeys successor() {
        return new RecentKeys(hashing, size, records);
    }

    void put(String key, long position) {
        long hash = hashing.of(key);
        int at = home(hash);
        while (isTaken(at) && recordAt(at, key, hash, records) == null) {
            at = after(at);
        }
        if (isTaken(at)) {
            superseded.addElements(superseded.size(), slots, at, 2);
        } else {
            size++;
        }
        slots[at] = hash;
        slots[at + 1] = hashing.place(key, position);
        if (3 * size > slots.length) {
            grow();
        }
    }

    @Nullable
    Item find(String key, long hash, KeyHash.Records candidates) {
        Item item = null;
        for (int at = home(hash); item == null && isTaken(at); at = after(at)) {
            item = recordAt(at, key, hash, candidates);
        }
        return item;
    }

    private @Nullable Item recordAt(int at, String key, long hash, KeyHash.Records candidates) {
        return slots[at] == hash ? hashing.recordOf(key, hash, slots[at + 1], candidates) : null;
    }

    private boolean isTaken(int at) {
        return slots[at + 1] != 0;
    }

    private int home(long hash) {
        return 2 * (int) Math.unsignedMultiplyHigh(hash ^ Long.MIN_VALUE, slots.length / 2);
    }

    private int after(int at) {
        return (at + 2) & (slots.length - 1);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from + 1] != 0) {
                int at = home(old[from]);
                while (isTaken(at)) {
                    at = after(at);
                }
                slots[at] = old[from];
                slots[at + 1] = old[from + 1];
            }
        }
    }

    /** One for each record, so that a replica can cut the run at its own checkpoint. For any thread, once nothing more is put. */
    IndexEntries entries() {
        IndexEntries entries = new IndexEntries(size + superseded.size() / 2);
        for (int at = 0; at < superseded.size(); at += 2) {
            entries.add(superseded.getLong(at), superseded.getLong(at + 1));
        }
        for (int at = 0; at < slots.length; at += 2) {
            if (isTaken(at)) {
                entries.add(slots[at], slots[at + 1]);
            }
        }
        return entries;
    }
}
