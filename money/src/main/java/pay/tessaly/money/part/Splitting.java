package pay.tessaly.money.part;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;

/**
 * Both sides of a split, for one {@link Part}. The child first copies records from its parent's history. Then the parent
 * {@link #give gives} it what was in memory, and the child {@link #take takes} that.
 */
public interface Splitting {
    /** For a part that holds nothing about any one checkout. The parent keeps it all, and the child starts empty. */
    Splitting STAYS_WITH_PARENT = new Splitting() {
        @Override
        public void give(HashSlice given, Encoder out) {}

        @Override
        public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {}
    };

    /** For a part that only ledger shards have, which don't split. A checkout shard refuses to have it. */
    Splitting NEVER = new Splitting() {
        @Override
        public void give(HashSlice given, Encoder out) {
            throw new IllegalStateException("a ledger shard doesn't split");
        }

        @Override
        public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {
            throw new IllegalStateException("a ledger shard doesn't split");
        }
    };

    /** In the parent: writes what the child needs beside the history, and forgets what is no longer its own. */
    void give(HashSlice given, Encoder out);

    /**
     * In the child, once it has all its records: reads what {@link #give} wrote.
     *
     * @param written the parent's level at the time, which may be below the child's
     */
    void take(Decoder in, FeatureLevel written, CopiedPositions positions);

    /**
     * In the parent: whether the child needs a copy of this record. It is asked only of those whose key starts with no id, since the others go with that id.
     * It must leave the record's value unread.
     */
    default boolean childNeeds(ShardHistory.Item record, HashSlice given) {
        return false;
    }

    /** In the child: returns true if the part appends this copy of a parent's record itself, so as to take note of it. */
    default boolean inherit(int kind, String key, Decoder value) {
        return false;
    }
}
