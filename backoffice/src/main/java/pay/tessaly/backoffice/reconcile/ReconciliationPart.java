package pay.tessaly.backoffice.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.TickedRows;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;

/** Reconciliation as a part of a shard. It is here since a split must read the leader's progress, which {@link Matching} wrote. */
public record ReconciliationPart(Reconciliation state) implements Part, Splitting {
    @Override
    public PartTag tag() {
        return PartTag.RECONCILIATION;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        return state.apply(ReconcileCommand.read(command), nowMs);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        state.upgrade(level);
    }

    @Override
    public void write(Encoder out) {
        state.write(out);
    }

    @Override
    public void load(Decoder section) {
        state.load(section);
    }

    @Override
    public Splitting splitting() {
        return this;
    }

    /** Whom a break concerns can change with its version, so the child gets them all, and goes by the last. */
    @Override
    public boolean childNeeds(ShardHistory.Item record, HashSlice given) {
        return switch (record.kind()) {
            case Stored.BREAK, Stored.BREAK_INDEX -> true;
            case Stored.TICKED_ROWS -> TickedRows.goesWith(record.key(), given::contains);
            case Stored.LATE_FACT ->
                given.contains(LateFact.read(record.value().fork()).booked().subject());
            default -> false;
        };
    }

    /** The child gets all of the progress, and each side then drops the rows and records that aren't its own. */
    @Override
    public void give(HashSlice given, Encoder out) {
        state.handOverFailures(given, out);
        state.breaks().handOver(given, out);
        out.bytes(state.progress().rest());
    }

    @Override
    public void take(Decoder in, FeatureLevel written, CopiedPositions positions) {
        state.takeOverFailures(in, written);
        state.breaks().takeOver(in);
        state.takeOver(WaitingRecords.translate(in.nested(), positions));
    }
}
