package pay.tessaly.base;

/**
 * What is left of a {@link HashRange} after it was halved {@code depth} times: the ids whose second hash ends in these
 * bits. Stored data depends on that hash, so it can never change.
 */
public record HashSlice(int depth, long bits) implements Encodable {
    public static final HashSlice WHOLE = new HashSlice(0, 0);

    /** It is independent of the id's range. */
    public static long hash(String id) {
        long hash = HashRange.hash(id);
        hash = (hash ^ hash >>> 32) * 0xBF58476D1CE4E5B9L;
        return hash ^ hash >>> 31;
    }

    public boolean contains(String id) {
        return depth == 0 || contains(hash(id));
    }

    public boolean contains(long hash) {
        return (hash & ((1L << depth) - 1)) == bits;
    }

    /** The half that a split leaves with the parent. */
    public HashSlice kept() {
        return new HashSlice(depth + 1, bits);
    }

    /** The half that goes to the child. */
    public HashSlice given() {
        return new HashSlice(depth + 1, bits | 1L << depth);
    }

    @Override
    public void write(Encoder out) {
        out.number(depth).number(bits);
    }

    public static HashSlice read(Decoder in) {
        return new HashSlice(in.count(), in.number());
    }
}
