package pay.tessaly.base;

/** Maps an id to one of several equal ranges of hashes. Stored data depends on it, so it can never change. */
public final class HashRange {
    private static final long LAST_FACTOR = 0xD6E8FEB86659FD93L;

    private HashRange() {}

    public static int of(String id, int ranges) {
        return (int) Math.unsignedMultiplyHigh(hash(id), ranges);
    }

    public static int of(Text id, int ranges) {
        return (int) Math.unsignedMultiplyHigh(hash(id), ranges);
    }

    public static long hash(String id) {
        long hash = 0;
        for (int i = 0; i < id.length(); i++) {
            hash = step(hash, id.charAt(i));
        }
        return hash * LAST_FACTOR;
    }

    /** That of its string. */
    public static long hash(Text id) {
        byte[] bytes = id.bytes();
        long hash = 0;
        int signs = 0;
        for (int at = id.from(), end = at + id.length(); at < end; at++) {
            hash = step(hash, bytes[at]);
            signs |= bytes[at];
        }
        // Only in ASCII is a byte a character.
        return signs < 0 ? hash(id.toString()) : hash * LAST_FACTOR;
    }

    private static long step(long hash, int character) {
        long mixed = (hash + character) * 0x9E3779B97F4A7C15L;
        return mixed ^ (mixed >>> 29);
    }
}
