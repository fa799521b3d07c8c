package pay.tessaly.simulation.scale;

import static java.util.Objects.requireNonNull;

import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** What a cluster looks like once the directory has nothing left to do. */
public final class Rest {
    private Rest() {}

    /** Empty if every machine is a member, no replica is moving, and all are on nodes in service. */
    static String whyNot(World world) {
        Placement placement = world.placement().orElse(null);
        for (Machine machine : world.machines()) {
            if (placement == null || placement.member(machine.name()) == null) {
                return machine + " hasn't joined";
            }
        }
        for (Shard shard : requireNonNull(placement).shards()) {
            if (shard.move() != null
                    || !shard.assignments().stream()
                            .allMatch(assignment -> isInService(world, placement, assignment.node()))) {
                return shard + " has yet to move";
            }
        }
        return "";
    }

    private static boolean isInService(World world, Placement placement, String node) {
        return requireNonNull(placement.member(node)).state() == Member.State.ACTIVE
                && !world.machine(node).isRetired();
    }

    public static void await(World world) {
        Violation.unless(
                world.time().passUntil(() -> whyNot(world).isEmpty() && world.isReady(), 120_000),
                "%s%s",
                whyNot(world),
                world);
    }

    static void countMoves(World world) {
        world.placement().orElseThrow().shards().stream()
                .flatMap(shard -> shard.assignments().stream())
                .forEach(assignment -> world.time().count("replicas moved", assignment.epoch() - 1));
    }
}
