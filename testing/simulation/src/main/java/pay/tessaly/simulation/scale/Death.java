package pay.tessaly.simulation.scale;

import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * A node dies for good at about the moment that a planned move switches an assignment. Writes must go on, and its replicas
 * must be rebuilt without anyone asking.
 */
public final class Death implements Scenario {
    private static final long WRITE_LIMIT_MS = 6000;

    private final World world;
    private final Timeline time;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(5, 0)
                .withShards(3, 1)
                .withLogSegmentBytes(20_000)
                .withFaultyMs(20_000);
    }

    public Death(World world) {
        this.world = world;
        time = world.time();
        new Probe(world, 200, WRITE_LIMIT_MS);
        time.afterMs(2000, () -> {
            world.client().insist("PUT", "/v1/cluster/nodes/" + world.anyMachine() + "/drain", "", _ -> {});
            strikeDuringMove();
        });
    }

    private void strikeDuringMove() {
        if (world.placement().orElseThrow().shards().stream().allMatch(shard -> shard.move() == null)) {
            time.afterMs(10, this::strikeDuringMove);
            return;
        }
        time.afterMs(time.random().nextLong(1500), () -> {
            Machine victim = world.anyMachine();
            time.trace(() -> "DEATH of " + victim);
            victim.retire();
        });
    }

    @Override
    public void inspect() {
        Rest.await(world);
        Rest.countMoves(world);
    }
}
