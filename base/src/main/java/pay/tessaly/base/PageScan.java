package pay.tessaly.base;

import java.util.function.Predicate;

/**
 * A scan for a reader that can go on from any record. At an evicted record near its start it throws, and is run again once that has been
 * fetched. Further on it ends instead. A long scan that always began again would need all its records in the small cache at once, and
 * might never end.
 */
public final class PageScan implements Predicate<ShardHistory.Item> {
    private static final int MAX_RESCANNED_BYTES = 512 << 10;

    private final Predicate<ShardHistory.Item> visitor;
    private long next;
    private long missedAt;

    /** @param visitor it must have changed nothing if it throws {@link Evicted} */
    public PageScan(Predicate<ShardHistory.Item> visitor) {
        this.visitor = visitor;
    }

    /** See {@link ShardHistory#scan}. */
    public boolean run(ShardHistory history, long from) {
        next = from;
        try {
            return history.scan(from, this);
        } catch (Evicted miss) {
            if (next - from < MAX_RESCANNED_BYTES) {
                throw miss;
            }
            missedAt = next;
            return true;
        }
    }

    @Override
    public boolean test(ShardHistory.Item record) {
        boolean goesOn = visitor.test(record);
        next = record.next();
        return goesOn;
    }

    /** The position of the evicted record that has ended the scan, or else this one. */
    public long missedAtOr(long otherwise) {
        return missedAt == 0 ? otherwise : missedAt;
    }

    public boolean hasMissed() {
        return missedAt != 0;
    }
}
