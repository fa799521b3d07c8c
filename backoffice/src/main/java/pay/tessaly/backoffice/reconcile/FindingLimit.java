package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.EnclosingHistory;

/** How many findings one command may commit. */
final class FindingLimit {
    private static final int USUAL = 1000;

    /** Each may need an evicted checkout, and all of those must be in the cache at once. */
    private static final int WITH_EVICTION = 200;

    private FindingLimit() {}

    static int in(ShardHistory history) {
        return history instanceof EnclosingHistory enclosing && enclosing.isTiered() ? WITH_EVICTION : USUAL;
    }
}
