package pay.tessaly.simulation.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import pay.tessaly.base.HashRange;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.part.ShardMachine;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.simulation.world.DeclaredReads;
import pay.tessaly.simulation.world.World;

/** Which shard an id belongs to, by what any replica has ever applied. The placement learns of a split later. */
public final class TrueOwners {

    private final World world;
    private final Set<Integer> happened = new HashSet<>();

    TrueOwners(World world) {
        this.world = world;
    }

    /** Whether a loaded replica of this checkout shard has applied enough for the condition to hold. */
    public static boolean anyReplica(World world, int shard, Predicate<Ownership> condition) {
        return world.machines().stream()
                .map(machine -> machine.inspect(shard))
                .anyMatch(replica -> replica != null
                        && DeclaredReads.unwrap(replica.lagging()) instanceof ShardMachine machine
                        && condition.test(machine.state().ownership()));
    }

    public static boolean hasTakenOver(World world, int child) {
        return anyReplica(world, child, ownership -> !ownership.isFilling());
    }

    int of(Placement placement, String kind, String id) {
        List<Shard> roots = placement.splits().roots(kind);
        int owner = roots.get(HashRange.of(id, roots.size())).id();
        for (Split split : world.placement().orElse(placement).splits().all()) {
            if (split.parent() == owner && split.slice().contains(id) && hasHappened(split)) {
                owner = split.child();
            }
        }
        return owner;
    }

    /** The parent's replicas that have applied the entry may all be down, so the child is asked too. */
    private boolean hasHappened(Split split) {
        if (anyReplica(world, split.parent(), ownership -> ownership.heir(split.child()) != null)
                || hasTakenOver(world, split.child())) {
            happened.add(split.child());
        }
        return happened.contains(split.child());
    }
}
