package pay.tessaly.engine.part;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.money.saga.Ownership;

/**
 * Who owns the ids, as a node that asks all shards believes. It goes in front of the query, and a
 * shard that knows better refuses. Otherwise ids that are changing hands would be in no answer, or in two.
 *
 * @param shards how many working shards the caller knows
 * @param filling the children among them that, as far as it knows, own nothing yet
 */
public record Coverage(int shards, List<Integer> filling) {
    private static final int TAG = 91;

    /** The query, for any of this placement's shards. */
    public static Encodable of(Placement placement, Encodable query) {
        List<Integer> filling = placement.splits().all().stream()
                .filter(split -> split.stage() == Split.Stage.FILLING)
                .map(Split::child)
                .toList();
        return out -> query.write(out.number(TAG)
                .number(placement.splits().workingCount())
                .list(filling, (child, to) -> to.number(child)));
    }

    public static boolean starts(Decoder query) {
        return query.startsWith(TAG);
    }

    /** Leaves the query that follows. */
    public static Coverage read(Decoder in) {
        in.number();
        return new Coverage(in.count(), in.list(Decoder::count));
    }

    public boolean holdsAt(int shard, Ownership ownership) {
        int heir = ownership.lastHeir();
        return heir < shards && !filling.contains(heir) && filling.contains(shard) == ownership.isFilling();
    }
}
