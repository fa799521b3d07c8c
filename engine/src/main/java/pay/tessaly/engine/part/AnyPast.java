package pay.tessaly.engine.part;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;

/**
 * Goes in front of a query for which any earlier state of the shard will do. A shard that may have lost commits answers only those.
 * Its gateways are recognized by them, and it can't read their feeds before that.
 */
public final class AnyPast {
    private static final int TAG = 92;

    private AnyPast() {}

    public static Encodable of(Encodable query) {
        return out -> query.write(out.number(TAG));
    }

    /** Returns whether it was there, and leaves what follows. */
    static boolean take(Decoder query) {
        return query.startsWith(TAG) && query.number() == TAG;
    }
}
