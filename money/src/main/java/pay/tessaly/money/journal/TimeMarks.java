package pay.tessaly.money.journal;

import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * Finds a time in the journal. Mark {@code n} follows entry number {@code n * EVERY} and holds its time, so a search
 * costs a binary search of the index. Entries from before a shard's upgrade have no marks.
 */
record TimeMarks(ShardHistory history) {
    static final int EVERY = 4096;

    /** No id starts with this sign. */
    static String key(long entries) {
        return "!t:" + entries / EVERY;
    }

    void addIfDue(long entries, long postedAtMs) {
        if (entries % EVERY == 0) {
            history.append(Stored.TIME_MARK, key(entries), out -> out.number(postedAtMs));
        }
    }

    /** The position of the last mark before this time, or 0. */
    long lastBefore(long timeMs, long entries) {
        long position = 0;
        long low = 0;
        long high = entries / EVERY;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            ShardHistory.Item mark = history.find(key(middle * EVERY));
            // The missing marks are the oldest ones.
            if (mark == null || mark.value().number() < timeMs) {
                low = middle;
                position = mark == null ? 0 : mark.position();
            } else {
                high = middle - 1;
            }
        }
        return position;
    }
}
