package pay.tessaly.simulation.scale;

import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A busy shard must go to a node that always answers later than the third replica, as a full or cold one does: because its
 * leader is drained, or because that node is back from a restart. It must get there while the traffic lasts.
 */
public final class TrailingSuccessor implements Scenario {
    private static final long START_MS = 2000;
    private static final long DONE_BY_MS = 22_000;
    private static final long MOST_DELAY_MS = 100;

    private final World world;
    private final Timeline time;
    private boolean handedOver;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(4, 0)
                .withShards(1, 1)
                .withLogSegmentBytes(500_000)
                .withFaultyMs(DONE_BY_MS + 1000);
    }

    private TrailingSuccessor(World world, Consumer<TrailingSuccessor> start) {
        this.world = world;
        time = world.time();
        time.afterMs(START_MS, () -> start.accept(this));
        time.afterMs(
                DONE_BY_MS,
                () -> Violation.unless(
                        handedOver, "the successor has yet to lead, or a replica has yet to move: %s", shard()));
    }

    public static Scenario inDrain(World world) {
        return new TrailingSuccessor(world, TrailingSuccessor::drain);
    }

    public static Scenario afterRestart(World world) {
        return new TrailingSuccessor(world, TrailingSuccessor::restart);
    }

    private void drain() {
        Machine leader = preferred();
        world.client().insist("PUT", "/v1/cluster/nodes/" + leader + "/drain", "", _ -> {});
        delaySuccessorOf(leader);
    }

    private void delaySuccessorOf(Machine leader) {
        if (preferred().equals(leader)) {
            time.afterMs(10, () -> delaySuccessorOf(leader));
        } else {
            delayPreferredUntilItLeads(() -> !shard().involves(leader.name()));
        }
    }

    private void restart() {
        Machine leader = preferred();
        leader.kill();
        time.afterMs(2000, () -> {
            leader.start();
            delayPreferredUntilItLeads(() -> preferred().equals(leader));
        });
    }

    private void delayPreferredUntilItLeads(BooleanSupplier also) {
        Machine successor = preferred();
        Runnable endDelay = world.wires()
                .add(new Wires.Trouble(Set.of(successor), Set.copyOf(world.machines()), 0, MOST_DELAY_MS, false));
        time.repeat(100, () -> !handedOver, () -> {
            if (successor.leads(shard().id()) && also.getAsBoolean()) {
                handedOver = true;
                endDelay.run();
            }
        });
    }

    private Machine preferred() {
        return world.machine(shard().node(shard().preferred()));
    }

    private Shard shard() {
        return world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).getFirst();
    }

    @Override
    public void inspect() {
        Rest.await(world);
    }
}
