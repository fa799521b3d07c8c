package pay.tessaly.money.part;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;

/** The {@link Permit}s that have made their change on this shard, or were closed before that. They are all in the history. */
public record SpentPermits(ShardHistory history) implements Part, Splitting {
    boolean has(Permit permit) {
        return history.find(permit.key()) != null;
    }

    void spend(Permit permit, boolean hasMadeChange) {
        history.append(Stored.SPENT_PERMIT, permit.key(), out -> out.flag(hasMadeChange));
    }

    /** See {@link Permit#closing}. */
    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        Permit permit = Permit.read(command);
        ShardHistory.Item spent = history.find(permit.key());
        boolean hasMadeChange = spent != null && spent.value().flag();
        if (spent == null) {
            spend(permit, false);
        }
        return Reply.of(out -> out.flag(hasMadeChange));
    }

    @Override
    public PartTag tag() {
        return PartTag.PERMITS;
    }

    @Override
    public Splitting splitting() {
        return this;
    }

    @Override
    public void give(HashSlice given, Encoder out) {}

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {}

    @Override
    public boolean childNeeds(ShardHistory.Item record, HashSlice given) {
        return record.kind() == Stored.SPENT_PERMIT && given.contains(Permit.subjectIn(record.key()));
    }

    @Override
    public void write(Encoder out) {}

    @Override
    public void load(Decoder section) {}
}
