package pay.tessaly.engine.backup;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Placement;

/** What a backup asks of a shard's leader. */
public record BarrierQuery(Step step, long id, int from) implements Encodable {
    public enum Step {
        /** {@code from} is the number of shards that the backup knows of. */
        HOLD,
        TAKE,
        /** The image's bytes from {@code from}. */
        READ,
        /** For a cut of the archive, with {@code from} as in {@link #HOLD}. Since V0_5. From V0_6, {@code id} is the age of the shard's last cut. */
        BOOKMARK;

        static final List<Step> ALL = List.of(values());
    }

    public static BarrierQuery bookmark(Placement placement, long cutAgeMs) {
        return new BarrierQuery(
                Step.BOOKMARK, cutAgeMs, placement.workingShards().size());
    }

    /** Whether this begins a backup that would lack a shard. A split ends a hold, so no later step needs to ask. */
    public boolean leavesOut(int shard) {
        return (step == Step.HOLD || step == Step.BOOKMARK) && shard >= from;
    }

    @Override
    public void write(Encoder out) {
        out.choice(step).number(id).number(from);
    }

    public static BarrierQuery read(Decoder in) {
        return new BarrierQuery(in.choice(Step.ALL), in.number(), in.count());
    }
}
