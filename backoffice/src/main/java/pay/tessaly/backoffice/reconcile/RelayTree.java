package pay.tessaly.backoffice.reconcile;

import java.util.function.IntPredicate;

/**
 * The tree down which a feed's rows reach the shards, so that none is asked by more than {@link #BRANCHES} others. Its
 * levels fill in the order of the ids, evenly. A shard's place follows from its own id, so new shards move no others.
 */
final class RelayTree {
    /** The parent of the first level: whichever shard reads the gateway. */
    static final int READER = 0;

    static final int BRANCHES = 32;

    private RelayTree() {}

    static int parentOf(int shard) {
        int firstAbove = READER;
        int widthAbove = 1;
        while (shard >= firstAbove + widthAbove + widthAbove * BRANCHES) {
            firstAbove += widthAbove;
            widthAbove *= BRANCHES;
        }
        return firstAbove + (shard - firstAbove - widthAbove) % widthAbove;
    }

    /** A shard and all below it. */
    static IntPredicate subtree(int top) {
        return shard -> {
            int above = shard;
            while (above > top) {
                above = parentOf(above);
            }
            return above == top;
        };
    }
}
