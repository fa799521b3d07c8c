package pay.tessaly.simulation.store;

import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** All nodes are told to stop at once. Each new leader uploads a base, so the shards must not go round and round. */
public final class FullStop implements Scenario {
    private static final long STOPPING_MS = 10_000;

    private final World world;

    public FullStop(World world) {
        this.world = world;
        Enabling.atOnce(world);
    }

    @Override
    public void inspect() {
        long before = bases();
        world.machines().forEach(machine -> machine.node().leave());
        world.time().passMs(STOPPING_MS);
        long written = bases() - before;
        int shards = world.placement().orElseThrow().shards().size() - 1;
        Violation.unless(
                written <= 2L * Shard.MIN_REPLICAS * shards,
                "%d shards wrote %d bases while their nodes stopped",
                shards,
                written);
        world.time().count("bases of stopping nodes", written);
    }

    private long bases() {
        return world.store().objects().keySet().stream()
                .filter(name -> name.contains("/base/"))
                .count();
    }
}
