package pay.tessaly.engine.split;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.part.PartTag;

/** The steps of a split, in their order. Each may be repeated. Since V0_3. */
sealed interface SplitCommand extends Encodable {
    /** In the child's log, from its own leader. The piece that ends the handover makes it the owner. */
    record Copy(HistoryPiece piece) implements SplitCommand {}

    /** In the parent's log: from this entry on, the ids are no longer its own. */
    record Give(int child, HashSlice slice) implements SplitCommand {}

    /** In the parent's log. Only the child has counted the parked holds that it took. */
    record Taken(int child, long parkedHolds) implements SplitCommand {}

    @Override
    default void write(Encoder out) {
        out.number(PartTag.SPLITS.number());
        switch (this) {
            case Copy(HistoryPiece piece) -> piece.write(out.number(0));
            case Give(int child, HashSlice slice) -> slice.write(out.number(1).number(child));
            case Taken(int child, long parkedHolds) ->
                out.number(2).number(child).number(parkedHolds);
        }
    }

    /** Reads what follows the part's tag. */
    static SplitCommand read(Decoder in) {
        int step = in.count();
        return switch (step) {
            case 0 -> new Copy(HistoryPiece.read(in));
            case 1 -> new Give(in.count(), HashSlice.read(in));
            case 2 -> new Taken(in.count(), in.number());
            default -> throw MalformedException.unknown("step of a split", step);
        };
    }
}
