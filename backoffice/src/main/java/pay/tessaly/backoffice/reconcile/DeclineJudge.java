package pay.tessaly.backoffice.reconcile;

import pay.tessaly.money.saga.OperationRef;

/** Says what a gateway's decline is worth against the row of the same operation. */
interface DeclineJudge {
    enum Worth {
        /** The operation failed after it had settled, so the two cancel out. */
        CONFIRMED,
        /** The row is a break, unless the failure's row comes. */
        NEEDS_ROW,
        UNKNOWN
    }

    /** It is asked again in each round, for as long as the row waits. */
    Worth judge(int place, OperationRef ref, String operation);
}
