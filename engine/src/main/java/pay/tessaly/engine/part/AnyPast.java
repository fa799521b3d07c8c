package pay.tessaly.engine.part;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;

/**
 * Goes in front of a query for which any earlier state of the shard will do. A shard that may have lost commits answers only those.
 * Its gateways are recognized by them, and it can't read their feeds before that. Since V0_6.
 */
public final class AnyPast {
    private static final int TAG = 92;

    private AnyPast() {}

    public static Encodable of(Placement placement, Encodable query) {
        return placement.featureLevel().atLeast(FeatureLevel.V0_6) ? out -> query.write(out.number(TAG)) : query;
    }

    /** Returns whether it was there, and leaves what follows. */
    static boolean take(Decoder query) {
        return query.startsWith(TAG) && query.number() == TAG;
    }
}
