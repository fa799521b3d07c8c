package pay.tessaly.backoffice.reconcile;

/** Where one shard stands in one gateway's feed. */
final class FeedCursor {
    final int gateway;

    /** The id of the feed's first operation, once it has one. */
    String feed = "";

    /** Each of the shard's rows up to here is matched, booked or waiting. */
    long takenSeq;

    /** Where the next fetch starts. It is behind {@link #takenSeq} while a new leader gets waiting rows back. */
    long fetchedSeq;

    /** The feed had no rows but those fetched at this time, by the reactor's steady clock. */
    long completeMs = Matching.NEVER;

    /** Each of this feed's rows from before this time has been judged, and how far that will be once the round has ended. */
    long judgedMs = Matching.NEVER;

    long roundCoversMs = Matching.NEVER;

    /** How far a shard in doubt has checked the feed without taking its rows, and the time at which that was all of it. */
    long checkedSeq;

    long checkedMs = Matching.NEVER;

    /** False once the feed turns out not to be the one that {@link #takenSeq} is in, or can't be read. */
    boolean mayCheckAhead = true;

    long proposedSeenSeq;
    long dueMs = Long.MIN_VALUE;
    String problem = "";

    FeedCursor(int gateway) {
        this.gateway = gateway;
    }
}
