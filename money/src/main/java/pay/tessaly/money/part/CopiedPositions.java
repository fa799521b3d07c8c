package pay.tessaly.money.part;

/** Turns positions in a parent's history into its child's. No call may name a later position than the one before. */
public interface CopiedPositions {
    long NOT_COPIED = -1;

    /** Where the copy of this record is, or {@link #NOT_COPIED}. */
    long of(long original);

    /** Where the copies of the records from this position on begin. */
    long firstFrom(long original);
}
