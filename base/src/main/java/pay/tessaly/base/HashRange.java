package pay.tessaly.base;

/** Maps an id to one of several equal ranges of hashes. Stored data depends on it, so it can never change. */
public final class HashRange {
    private HashRange() {}

    public static int of(String id, int ranges) {
        return (int) Math.unsignedMultiplyHigh(hash(id), ranges);
    }

    public static long hash(String id) {
        long hash = 0;
        for (int i = 0; i < id.length(); i++) {
            hash = (hash + id.charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash * 0xD6E8FEB86659FD93L;
    }
}
