package pay.tessaly.simulation.fault;

import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Planned restarts, for scripts that need a hand-over at a certain moment. */
public final class Restarts {
    private static final long PATIENCE_MS = 10_000;

    /** A node that is told to stop waits this long for the gateway's last answers. */
    private static final long GATEWAY_WAIT_MS = 5000;

    private Restarts() {}

    /** Returns once another node leads the owner's shard. The restarted one may get it back later. */
    public static void ofLeader(World world, String kind, String owner) {
        restart(world, kind, owner, 0);
    }

    /** The same beside a slow gateway, whose answers the node waits for as a real one does. */
    public static void ofLeaderOnceAnswered(World world, String kind, String owner) {
        restart(world, kind, owner, GATEWAY_WAIT_MS);
    }

    private static void restart(World world, String kind, String owner, long gatewayWaitMs) {
        int shard = world.placement().orElseThrow().owner(kind, owner).id();
        awaitLeader(world, shard);
        Machine leader = world.machines().stream()
                .filter(machine -> machine.leads(shard))
                .findFirst()
                .orElseThrow();
        long waitEndsMs = world.time().nowMs() + gatewayWaitMs;
        leader.node().leave();
        Violation.unless(
                world.time().passUntil(() -> !leader.leads(shard), PATIENCE_MS), "%s kept shard %s", leader, shard);
        awaitLeader(world, shard);
        if (world.time().nowMs() < waitEndsMs) {
            world.time()
                    .passUntil(
                            () -> !leader.awaitsGateway(),
                            waitEndsMs - world.time().nowMs());
        }
        world.time().passMs(1000);
        leader.kill();
        leader.start();
    }

    private static void awaitLeader(World world, int shard) {
        Violation.unless(
                world.time()
                        .passUntil(
                                () -> world.machines().stream().anyMatch(machine -> machine.leads(shard)), PATIENCE_MS),
                "shard %s has no leader",
                shard);
    }
}
