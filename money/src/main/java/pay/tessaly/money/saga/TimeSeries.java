package pay.tessaly.money.saga;

import static java.util.Objects.requireNonNull;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;

/** Numbered records in the history whose times never go back. It finds a time by a binary search of the index, and takes no memory. */
public final class TimeSeries implements Encodable {
    /** @param number counts from 0 */
    public record Point(long number, long atMs, ShardHistory.Item record) {
        /** It leaves what was appended in the record's value. */
        public static Point of(ShardHistory.Item record) {
            return new Point(record.value().number(), record.value().number(), record);
        }
    }

    private final ShardHistory history;
    private final int kind;
    private final String keyPrefix;
    private long size;
    private long lastMs;

    /** @param keyPrefix it starts with a sign, so the records stay with a shard that splits */
    public TimeSeries(ShardHistory history, int kind, String keyPrefix) {
        this.history = history;
        this.kind = kind;
        this.keyPrefix = keyPrefix;
    }

    /** Reads a record's value up to what was appended. */
    public static long timeIn(Decoder value) {
        value.number();
        return value.number();
    }

    public void append(long atMs, Encodable value) {
        lastMs = Math.max(lastMs, atMs);
        history.append(
                kind, keyPrefix + size, out -> value.write(out.number(size).number(lastMs)));
        size++;
    }

    public long size() {
        return size;
    }

    public long lastMs() {
        return lastMs;
    }

    public Point get(long number) {
        return Point.of(requireNonNull(history.find(keyPrefix + number)));
    }

    /** The number of the first of this time or later, or the size if there is none. */
    public long firstFrom(long timeMs) {
        long low = timeMs > lastMs ? size : 0;
        long high = size;
        while (low < high) {
            long middle = (low + high) / 2;
            if (get(middle).atMs < timeMs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void write(Encoder out) {
        out.number(size).number(lastMs);
    }

    public void load(Decoder in) {
        size = in.number();
        lastMs = in.number();
    }
}
