package pay.tessaly.engine.split;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.part.Sections;
import pay.tessaly.money.saga.Stored;

/**
 * One record of what a parent had in memory for its child at the split. That goes into the parent's history, so it
 * reaches every replica, copy and backup, and the child can fetch it at any later time.
 *
 * @param level the parent's, whose form the bytes have. Those before V0_5 named none, and are read as V0_3
 */
public record HandoverPart(int child, boolean isLast, Decoder bytes, FeatureLevel level) {
    private static final int LEVEL = 1;
    private static final int MAX_BYTES = 16 << 10;

    public static void appendAll(ShardHistory history, int child, FeatureLevel level, byte[] handover) {
        int named = level.atLeast(Sections.TAGGED_SINCE) ? level.number() : 0;
        for (int from = 0; from < handover.length; from += MAX_BYTES) {
            byte[] part = Arrays.copyOfRange(handover, from, Math.min(handover.length, from + MAX_BYTES));
            boolean isLast = from + part.length == handover.length;
            history.append(
                    Stored.HANDOVER,
                    ShardHistory.NO_KEY,
                    out -> TaggedFields.writeIfAny(
                                    out.number(child).flag(isLast).bytes(part))
                            .number(LEVEL, named)
                            .end());
        }
    }

    /** Joins the parts that the child has copied. */
    static HandoverPart readAll(ShardHistory history, long firstPosition) {
        Encoder whole = new Encoder();
        history.scan(firstPosition, item -> {
            if (item.kind() == Stored.HANDOVER) {
                read(item).bytes.copyRest(whole);
            }
            return true;
        });
        HandoverPart first = read(history.read(firstPosition));
        return new HandoverPart(first.child, true, new Decoder(whole.toBytes()), first.level);
    }

    public static HandoverPart read(ShardHistory.Item item) {
        return read(item.value().fork());
    }

    static HandoverPart read(Decoder in) {
        return new HandoverPart(in.count(), in.flag(), in.nested(), readLevel(in));
    }

    private static FeatureLevel readLevel(Decoder in) {
        long named = TaggedFields.readIfAny(in, LEVEL).number(LEVEL);
        return named == 0 ? FeatureLevel.V0_3 : FeatureLevel.of(named);
    }
}
