package pay.tessaly.engine.split;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * One record of what a parent had in memory for its child at the split. That goes into the parent's history, so it
 * reaches every replica, copy and backup, and the child can fetch it at any later time.
 */
public record HandoverPart(int child, boolean isLast, Decoder bytes) {
    private static final int MAX_BYTES = 16 << 10;

    public static void appendAll(ShardHistory history, int child, byte[] handover) {
        for (int from = 0; from < handover.length; from += MAX_BYTES) {
            byte[] part = Arrays.copyOfRange(handover, from, Math.min(handover.length, from + MAX_BYTES));
            boolean isLast = from + part.length == handover.length;
            history.append(
                    Stored.HANDOVER,
                    ShardHistory.NO_KEY,
                    out -> out.number(child).flag(isLast).bytes(part));
        }
    }

    /** Joins the parts that the child has copied. */
    static Decoder readAll(ShardHistory history, long firstPosition) {
        Encoder whole = new Encoder();
        history.scan(firstPosition, item -> {
            if (item.kind() == Stored.HANDOVER) {
                read(item).bytes.copyRest(whole);
            }
            return true;
        });
        return new Decoder(whole.toBytes());
    }

    public static HandoverPart read(ShardHistory.Item item) {
        Decoder in = item.value().fork();
        return new HandoverPart(in.count(), in.flag(), in.nested());
    }
}
