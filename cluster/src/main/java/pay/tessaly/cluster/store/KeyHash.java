package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.base.Text;

/**
 * What an index keeps of a record: the hash of its key, and its <b>place</b>, which is its position with 16 bits of a second hash.
 * Different keys can agree in both, so only the record itself says whose it is.
 *
 * @param seed differs from one history to the next, so no list of ids collides in all
 * @param bits how many of the 80 count. Only tests use fewer, to make keys collide
 */
record KeyHash(long seed, int bits) {
    private static final int TAG_BITS = 16;

    interface Records {
        /** The record at a position, or null if it has another key with this hash. */
        @Nullable
        Item ifOf(String key, long hash, long position);
    }

    long of(String key) {
        return HashCommon.murmurHash3(ByteHash.of(Text.of(key), seed) >>> Math.max(0, Long.SIZE - bits));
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

    static long position(long place) {
        return ~place >>> TAG_BITS;
    }
}
