package pay.tessaly.simulation.consensus;

import java.util.List;
import java.util.Objects;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.World;

/** What the running replicas know of their leaders. */
final class Leaders {
    private Leaders() {}

    /** The shards of which no replica holds a lease. */
    static List<Integer> lacking(World world) {
        return world.placement().orElseThrow().shards().stream()
                .filter(shard -> replicas(world, shard).stream().noneMatch(Inspection::leased))
                .map(Shard::id)
                .toList();
    }

    /** It rises with every election. */
    static long sumOfTerms(World world) {
        return world.placement().orElseThrow().shards().stream()
                .flatMap(shard -> replicas(world, shard).stream())
                .mapToLong(Inspection::term)
                .sum();
    }

    private static List<Inspection> replicas(World world, Shard shard) {
        return shard.assignments().stream()
                .map(assignment -> world.machine(assignment.node()).inspect(shard.id()))
                .filter(Objects::nonNull)
                .toList();
    }
}
