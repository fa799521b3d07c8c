package pay.tessaly.simulation.suite;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A cluster of one-core nodes in ten zones. It counts what idling and one more node cost, and then cuts a zone's power. */
public final class Large {
    private static final int ZONES = 10;
    private static final long MEASURED_MS = 10_000;

    private final World world;
    private final Map<Machine, Set<Machine>> peers = new HashMap<>();
    private final Map<Machine, Long> received = new HashMap<>();
    private long packets;
    private long bytes;

    private Large(World world) {
        this.world = world;
        world.wires().watch((from, to, size) -> {
            peers.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
            received.merge(to, 1L, Long::sum);
            packets++;
            bytes += size;
        });
    }

    public static Suite suite(int nodes) {
        return new Suite(
                "nodes-" + nodes, _ -> new Shape(nodes, ZONES, 1, 0, 0, 1 << 20, 86_400_000, 15_000), Large::scenarios);
    }

    private static List<Scenario> scenarios(World world) {
        world.time().count("ms until every node served", world.time().nowMs());
        Large costs = new Large(world);
        world.time().passMs(MEASURED_MS);
        costs.measure("idle", () -> {});
        costs.measure("while a node joins", () -> world.addMachine().start());
        Rest.await(world);
        return Suites.payments(world, 10, Outages.ofZone(world, 5000));
    }

    private void measure(String when, Runnable start) {
        Timeline time = world.time();
        long version = world.placement().orElseThrow().version();
        peers.clear();
        received.clear();
        packets = 0;
        bytes = 0;
        start.run();
        time.passMs(MEASURED_MS);
        long seconds = MEASURED_MS / 1000;
        int nodes = world.machines().size();
        time.count(when + ": packets a node a second", packets / nodes / seconds);
        time.count(when + ": bytes a node a second", bytes / nodes / seconds);
        time.count(
                when + ": peers a node",
                peers.values().stream().mapToInt(Set::size).sum() / nodes);
        time.count(when + ": packets a second to the busiest node", Collections.max(received.values()) / seconds);
        time.count(when + ": placements", world.placement().orElseThrow().version() - version);
        time.count(
                when + ": bytes in a whole placement",
                world.placement().orElseThrow().toBytes().length);
    }
}
