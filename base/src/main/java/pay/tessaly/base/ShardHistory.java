package pay.tessaly.base;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history: records that are only ever appended, at positions that are the same on every replica. A state
 * machine puts here whatever it needn't keep in memory.
 */
public interface ShardHistory {
    /** For a record that is only found by its position. */
    String NO_KEY = "";

    /**
     * All but its value is always at hand.
     *
     * @param next the position of the record after it
     * @param local its value, unless that is evicted
     * @param elsewhere gives an evicted value
     */
    record Item(
            long position,
            long next,
            int kind,
            String key,
            @Nullable Decoder local,
            @Nullable Function<Item, Decoder> elsewhere) {
        public Item(long position, long next, int kind, String key, Decoder value) {
            this(position, next, kind, key, value, null);
        }

        /**
         * An {@linkplain Evictable evictable} record's may be a new reader at each call.
         *
         * @throws Evicted if it has yet to be fetched
         */
        public Decoder value() {
            return local != null ? local : requireNonNull(elsewhere).apply(this);
        }

        /** The same record, with a second reader of its value. */
        public Item fork() {
            return local == null ? this : new Item(position, next, kind, key, local.fork());
        }
    }

    /**
     * Says which records may leave the local disks. No later command reads one of those, unless the leader has enclosed it. The rule is
     * a snapshot of the image alone, which is asked on another thread, and only about records from before it. A later one allows at least as much.
     */
    @FunctionalInterface
    interface Evictable {
        /** @param hasOther whether a record has that key. For this record's own key, only a later one counts. It says false if it can't tell */
        boolean test(Item record, Predicate<String> hasOther);

        /** Every record from this position on must stay, since commands scan there. */
        default long pinnedFrom() {
            return Long.MAX_VALUE;
        }
    }

    /** Returns the record's position. A later record with the same key hides this one from {@link #find}. */
    long append(int kind, String key, Encodable value);

    /** @throws Evicted if the index points to a record that has yet to be fetched, so that the key may or may not be there */
    @Nullable
    Item find(String key);

    /** Like {@link #find}, among the records from a position on. It reads no earlier one, and so waits for none. */
    default @Nullable Item find(String key, long since) {
        Item item = find(key);
        return item == null || item.position() < since ? null : item;
    }

    /**
     * For a leader's request that is about to {@link #find} this key, and has changed nothing yet.
     *
     * @throws Evicted if the index would have to wait for the disk, which has now been asked
     */
    void prefetch(String key);

    /** Only a hint: these positions are about to be {@link #read}, and their cache misses may overlap. */
    default void expect(long[] positions) {}

    /**
     * The record at a position that this history gave out.
     *
     * @throws Evicted if it has yet to be fetched
     */
    Item read(long position);

    /**
     * Like {@link #read}, but it gives null for a record that has left the disk, and fetches nothing. Replicas differ in what they have
     * evicted, so a command must do the same for null as for any record that {@link Evictable} lets go. It never gives null for another.
     *
     * @throws Evicted if the record has left by a peer's rule, from a state that this replica has yet to reach
     */
    default @Nullable Item readIfAtHand(long position) {
        return read(position);
    }

    /**
     * Visits records in order, until the visitor returns false or the history ends.
     *
     * @param from a position that may have come from a client
     * @return false if no record starts at {@code from} and it isn't the end
     * @throws Evicted when it comes to a segment that has yet to be fetched
     */
    boolean scan(long from, Predicate<Item> visitor);

    /** A position at or before this one from which a {@link #scan} can start. */
    default long scanStartFor(long position) {
        return 0;
    }

    /**
     * Where the record starts that has this position, or the end. It is for a position that a leader has put into the log. If that
     * leader's history was wrong and has been set aside, the position may lie inside a record of this one.
     *
     * @throws Evicted if that record has yet to be fetched
     */
    default long startOfRecordAt(long position) {
        if (scan(position, _ -> false)) {
            return position;
        }
        long[] start = {scanStartFor(position)};
        scan(start[0], item -> {
            start[0] = item.next() <= position ? item.next() : item.position();
            return item.next() <= position;
        });
        return start[0];
    }

    /** The position that the next record will get. */
    long end();
}
