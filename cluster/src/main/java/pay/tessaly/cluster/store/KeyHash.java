package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory.Item;

/**
 * What an index keeps of a record: the hash of its key, and its <b>place</b>, which is its position with 16 bits of a second hash.
 * Different keys can agree in both, so only the record itself says whose it is. Index files depend on these functions.
 *
 * @param seed differs from one history to the next, so no list of ids collides in all
 * @param bits how many of the 80 count. Only tests use fewer, to make keys collide
 */
record KeyHash(long seed, int bits) {
    private static final int TAG_BITS = 16;
    private static final int CHARS_PER_WORD = Long.SIZE / Character.SIZE;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    interface Records {
        /** The record at a position, or null if it has another key with this hash. */
        @Nullable
        Item ifOf(String key, long hash, long position);
    }

    long of(String key) {
        long hash = seed + key.length() * ODD;
        for (int at = 0; at < key.length(); ) {
            long word = 0;
            for (int end = Math.min(key.length(), at + CHARS_PER_WORD); at < end; at++) {
                word = word << Character.SIZE | key.charAt(at);
            }
            hash = Math.unsignedMultiplyHigh(hash ^ word, ODD) ^ ((hash ^ word) * ODD);
        }
        return HashCommon.murmurHash3(hash >>> Math.max(0, Long.SIZE - bits));
    }

    /** Newer records have lower places, so they sort first. No place is 0. */
    long place(String key, long position) {
        return ~(position << TAG_BITS | (bits > Long.SIZE ? (char) key.hashCode() : 0));
    }

    /** The record at a place that has the key's hash, unless it is another key's. */
    @Nullable
    Item recordOf(String key, long hash, long place, Records records) {
        return place == place(key, position(place)) ? records.ifOf(key, hash, position(place)) : null;
    }

    private static long position(long place) {
        return ~place >>> TAG_BITS;
    }
}
