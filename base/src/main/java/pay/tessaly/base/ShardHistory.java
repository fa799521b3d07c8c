package pay.tessaly.base;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history: records that are only ever appended, at positions that are the same on every replica. A state
 * machine puts here whatever it needn't keep in memory.
 */
public interface ShardHistory {
    /** For a record that is only found by its position. */
    String NO_KEY = "";

    /** @param next the position of the record after it */
    record Item(long position, long next, int kind, String key, Decoder value) {
        /** The same record, with a second reader of its value. */
        public Item fork() {
            return new Item(position, next, kind, key, value.fork());
        }
    }

    /** Returns the record's position. A later record with the same key hides this one from {@link #find}. */
    long append(int kind, String key, Encodable value);

    @Nullable
    Item find(String key);

    /** The record at a position that this history gave out. */
    Item read(long position);

    /**
     * Visits records in order, until the visitor returns false or the history ends.
     *
     * @param from a position that may have come from a client
     * @return false if no record starts at {@code from} and it isn't the end
     */
    boolean scan(long from, Predicate<Item> visitor);

    /** The position that the next record will get. */
    long end();
}
