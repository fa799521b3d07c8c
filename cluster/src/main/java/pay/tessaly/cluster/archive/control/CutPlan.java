package pay.tessaly.cluster.archive.control;

import java.util.List;
import java.util.function.Function;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * What a cut must know of the shards' state machines.
 *
 * @param order groups every shard but the directory. None may be cut earlier than one in a group before its own
 * @param query is answered with a {@link pay.tessaly.cluster.archive.upload.Bookmark}, or refused by a leader that has given ids to a shard which the placement lacks
 */
public record CutPlan(Function<Placement, List<List<Shard>>> order, Query query) {
    /** Makes the question to one shard. */
    @FunctionalInterface
    public interface Query {
        /** @param cutAgeMs how much a restore would lose of that shard, or 0 if that is unknown */
        Encodable of(Placement placement, long cutAgeMs);
    }
}
