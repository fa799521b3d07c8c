package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;

/**
 * Whole records of a history, from one position to another.
 *
 * @param records starts with them, if an intact block of a sealed segment has them. Otherwise only the history's own file may
 */
record Stretch(long from, long to, byte @Nullable [] records) {
    boolean has(long position) {
        return from <= position && position < to;
    }

    /** A position may come from a client, and a record may hold text that looks like another record. So this counts from the first. */
    boolean startsRecord(long position) {
        int at = 0;
        while (records != null && from + at < position) {
            at = Frames.end(records, at, records.length);
        }
        return from + at == position;
    }
}
