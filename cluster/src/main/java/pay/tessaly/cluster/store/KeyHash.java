package pay.tessaly.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.ShardHistory.Item;

/**
 * What an index keeps of a record: the hash of its key, and its <b>place</b>, which is its position with 16 bits of a second hash.
 * Different keys can agree in both, so only the record itself says whose it is.
 *
 * @param seed differs from one history to the next, so no list of ids collides in all
 * @param bits how many of the 80 count. Only tests use fewer, to make keys collide
 */
record KeyHash(long seed, int bits) {
    private static final int TAG_BITS = 16;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    interface Records {
        /** The record at a position, or null if it has another key with this hash. */
        @Nullable
        Item ifOf(String key, long hash, long position);
    }

    long of(String key) {
        byte[] bytes = key.getBytes(UTF_8);
        long hash = fold(seed + bytes.length);
        int at = 0;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            hash = fold(hash ^ BigEndian.getLong(bytes, at));
        }
        long rest = 0;
        for (; at < bytes.length; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
        }
        return HashCommon.murmurHash3(fold(hash ^ rest) >>> Math.max(0, Long.SIZE - bits));
    }

    private static long fold(long word) {
        return Math.unsignedMultiplyHigh(word, ODD) ^ (word * ODD);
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
