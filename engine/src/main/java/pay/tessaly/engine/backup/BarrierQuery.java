package pay.tessaly.engine.backup;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What a backup asks of a shard's leader. */
public record BarrierQuery(Step step, long id, int from) implements Encodable {
    public enum Step {
        /** {@code from} is the number of shards that the backup knows of. */
        HOLD,
        TAKE,
        /** The image's bytes from {@code from}. */
        READ;

        static final List<Step> ALL = List.of(values());
    }

    /** Whether this begins a backup that would lack a shard. A split ends a hold, so no later step needs to ask. */
    public boolean leavesOut(int shard) {
        return step == Step.HOLD && shard >= from;
    }

    @Override
    public void write(Encoder out) {
        out.choice(step).number(id).number(from);
    }

    public static BarrierQuery read(Decoder in) {
        return new BarrierQuery(in.choice(Step.ALL), in.number(), in.count());
    }
}
