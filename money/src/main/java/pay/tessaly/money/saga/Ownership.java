package pay.tessaly.money.saga;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashSlice;

/**
 * Which of the ids in its range a shard answers for, by its own log. Its history may hold records of others: those that it
 * has handed to a child. They are out of date, and nothing may act on them.
 */
public final class Ownership implements Encodable {
    public static final int NO_SHARD = -1;

    /** Of a shard that can't split, and so never changes it. */
    public static final Ownership WHOLE = new Ownership();

    private static final long NOT_YET = -1;

    /** A child, and the ids that it was given. */
    public record Heir(int shard, HashSlice slice) {}

    private final List<Heir> heirs = new ArrayList<>();
    private HashSlice slice;
    private long firstOwnPosition;
    private long parentsEnd;
    private boolean hasCaughtUp;

    /** For a shard that a cluster is founded with. */
    public Ownership() {
        slice = HashSlice.WHOLE;
    }

    /** For a child, which owns nothing until it {@link #takeOver takes over}. */
    public Ownership(HashSlice promised) {
        slice = promised;
        firstOwnPosition = NOT_YET;
    }

    public boolean owns(String id) {
        return !isFilling() && slice.contains(id);
    }

    /** Whether it has never been either side of a split. */
    public boolean isWhole() {
        return slice.depth() == 0;
    }

    public boolean isFilling() {
        return firstOwnPosition == NOT_YET;
    }

    /** Whether a child has once had all of its parent's history. Only then does it ask the parent to give the ids up. */
    public boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    public void catchUp() {
        hasCaughtUp = true;
    }

    public HashSlice slice() {
        return slice;
    }

    /** The child that was given this id, or {@link #NO_SHARD}. */
    public int heirOf(String id) {
        return heirs.stream()
                .filter(heir -> heir.slice.contains(id))
                .mapToInt(Heir::shard)
                .findFirst()
                .orElse(NO_SHARD);
    }

    public @Nullable Heir heir(int shard) {
        return heirs.stream().filter(heir -> heir.shard == shard).findFirst().orElse(null);
    }

    /** The newest child, which has the highest id, or {@link #NO_SHARD}. */
    public int lastHeir() {
        return heirs.isEmpty() ? NO_SHARD : heirs.getLast().shard;
    }

    /** The records before this are copies of the parent's, which has told of them already. Not while it is filling. */
    public long firstOwnPosition() {
        return firstOwnPosition;
    }

    /** Where the parent's history ended at the split, or 0. Every record of this shard's own is later. */
    public long parentsEnd() {
        return parentsEnd;
    }

    /** Gives up half of the ids, and returns that half. */
    public HashSlice halve(int child) {
        heirs.add(new Heir(child, slice.given()));
        slice = slice.kept();
        return heirs.getLast().slice;
    }

    public void takeOver(long ownEnd, long endOfParent) {
        firstOwnPosition = ownEnd;
        parentsEnd = endOfParent;
    }

    @Override
    public void write(Encoder out) {
        slice.write(out.number(firstOwnPosition).number(parentsEnd).flag(hasCaughtUp));
        out.list(heirs, (heir, to) -> heir.slice.write(to.number(heir.shard)));
    }

    public void load(Decoder in) {
        takeOver(in.number(), in.number());
        hasCaughtUp = in.flag();
        slice = HashSlice.read(in);
        heirs.addAll(in.list(from -> new Heir(from.count(), HashSlice.read(from))));
    }
}
