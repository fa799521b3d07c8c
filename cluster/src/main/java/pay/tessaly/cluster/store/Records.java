package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.ShardHistory;

/** Reads a stretch of history that came from another replica. */
public final class Records {
    /** The position of a history's first record. */
    public static final long START = HistoryFile.START;

    private final Decoder in;
    private long position;

    public Records(byte[] bytes, long position) {
        in = new Decoder(bytes);
        this.position = position;
    }

    /** Null after the last whole record. */
    public ShardHistory.@Nullable Item next() {
        ShardHistory.Item item = HistoryFile.next(in, position);
        if (item != null) {
            position = item.next();
        }
        return item;
    }

    public long position() {
        return position;
    }
}
