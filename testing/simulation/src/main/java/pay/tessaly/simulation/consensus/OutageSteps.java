package pay.tessaly.simulation.consensus;

import java.util.List;
import pay.tessaly.cluster.Node;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** What the scenarios of outages share. */
final class OutageSteps {
    /** A quorum mark waits for a tick, and must commit. It takes two to put a replica out. */
    private static final long MARK_MS = 300;

    /**
     * From a node's death until it is out of the quorums, and holds up no peer's stop: 1 s until it is missed, 11 s of silence,
     * four ticks for the roll call and the leave to stop, and the marks.
     */
    static final long OUT_AFTER_DEATH_MS = 1000 + 11_000 + 400 + 2 * MARK_MS;

    /** The same for two that die together, since a shard takes them out one after the other. */
    static final long BOTH_OUT_AFTER_DEATH_MS = OUT_AFTER_DEATH_MS + 2 * MARK_MS;

    /** What a stop may take that waits for no such node. */
    private static final long STOPPING_MS = 5000;

    private OutageSteps() {}

    /** Plays one of them to its end, while the traffic of other scenarios goes on. */
    static void playAny(Timeline time, Runnable... outages) {
        time.passMs(time.between(100, 3000));
        time.any(List.of(outages)).run();
    }

    /** Asks a node to stop, and ends it once it is ready to, which must be by the deadline, or as soon as a stop beside healthy peers. */
    static void stopBy(World world, Machine machine, long deadlineMs) {
        Node stopping = machine.node();
        long limitMs = Math.max(STOPPING_MS, deadlineMs - world.time().nowMs());
        Violation.unless(world.time().passUntil(stopping::leave, limitMs), "the node wasn't ready to stop: %s", world);
        machine.kill();
    }

    static void expectService(World world, String after, long withinMs) {
        Violation.unless(
                world.time().passUntil(() -> Leaders.lacking(world).isEmpty(), withinMs),
                "no service after one of the %s: %s",
                after,
                world);
        world.time().count(after, 1);
    }
}
