package pay.tessaly.backoffice.verify;

import java.util.zip.CRC32C;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.store.Records;

/** A checksum of every record of a history up to a position. The chain covers only the entries among them. */
final class HistoryDigest {
    private final CRC32C checksum = new CRC32C();
    private final Encoder record = new Encoder();
    private final long end;
    private long next = Records.START;

    HistoryDigest(long end) {
        this.end = end;
    }

    /** It passes over the records that it has had already, and leaves the value unread. */
    void add(ShardHistory.Item item) {
        if (item.position() == next && !isWhole()) {
            next = item.next();
            item.value()
                    .fork()
                    .copyRest(record.clear().number(next).number(item.kind()).text(item.key()));
            checksum.update(record.array(), 0, record.size());
        }
    }

    boolean isWhole() {
        return next >= end;
    }

    long value() {
        return checksum.getValue();
    }
}
