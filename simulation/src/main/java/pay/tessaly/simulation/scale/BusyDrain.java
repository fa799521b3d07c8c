package pay.tessaly.simulation.scale;

import java.util.Set;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.server.shard.Kinds;
import pay.tessaly.simulation.Scenario;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A busy shard's leader is drained, and its successor always answers later than the third replica, as a full node does.
 * The seat must move while the traffic lasts.
 */
public final class BusyDrain implements Scenario {
    private static final long DRAIN_AT_MS = 2000;
    private static final long MOVED_BY_MS = 22_000;
    private static final long MOST_DELAY_MS = 100;

    private final World world;
    private final Timeline time;
    private Runnable endDelay = () -> {};

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(4, 0)
                .withShards(1, 1)
                .withLogSegmentBytes(500_000)
                .withFaultyMs(MOVED_BY_MS + 1000);
    }

    public BusyDrain(World world) {
        this.world = world;
        time = world.time();
        time.afterMs(DRAIN_AT_MS, this::drain);
    }

    private void drain() {
        Machine leader = preferred();
        world.client().insist("PUT", "/v1/cluster/nodes/" + leader + "/drain", "", _ -> {});
        delaySuccessorOf(leader);
        time.afterMs(MOVED_BY_MS - DRAIN_AT_MS, () -> {
            Violation.unless(
                    shard().slotOf(leader.name()) == Shard.NO_SLOT, "%s still has its seat in %s", leader, shard());
            endDelay.run();
        });
    }

    private void delaySuccessorOf(Machine leader) {
        Machine successor = preferred();
        if (successor.equals(leader)) {
            time.afterMs(10, () -> delaySuccessorOf(leader));
        } else {
            endDelay = world.wires().add(new Wires.Trouble(Set.of(successor), Set.of(leader), 0, MOST_DELAY_MS, false));
        }
    }

    private Machine preferred() {
        return world.machine(shard().node(shard().preferred()));
    }

    private Shard shard() {
        return world.placement().orElseThrow().shards(Kinds.CHECKOUT).getFirst();
    }

    @Override
    public void inspect() {
        Rest.await(world);
    }
}
