package pay.tessaly.base;

/** A hash for tables, which takes eight bytes a step where {@link HashRange} takes one. Stored indexes depend on it, so it can never change. */
public final class ByteHash {
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private ByteHash() {}

    public static long of(Text text, long seed) {
        return of(text.bytes(), text.from(), text.from() + text.length(), seed);
    }

    private static long of(byte[] bytes, int from, int end, long seed) {
        long hash = fold(seed + end - from);
        int at = from;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = fold(hash ^ BigEndian.getLong(bytes, at));
        }
        long rest = 0;
        if (end >= Long.BYTES) {
            rest = BigEndian.getLong(bytes, end - Long.BYTES) & ((1L << (Byte.SIZE * (end - at))) - 1);
        } else {
            for (; at < end; at++) {
                rest = rest << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
            }
        }
        return fold(hash ^ rest);
    }

    private static long fold(long word) {
        return Math.unsignedMultiplyHigh(word, ODD) ^ (word * ODD);
    }
}
