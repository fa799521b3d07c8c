package pay.tessaly.simulation.suite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.scale.ClusterWideReads;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.Rest;
import pay.tessaly.simulation.scale.Traffic;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** A cluster of one-core nodes in ten zones. It counts what idling and one more node cost, and then cuts a zone's power. */
public final class Large {
    private static final int ZONES = 10;
    private static final long MEASURED_S = 10;
    private static final long MEASURED_MS = MEASURED_S * 1000;

    /** The directory's leader hears 500 heartbeats a second at most, and a relay of the settlement feed 64 reads. */
    private static final long MAX_IDLE_PACKETS_PER_S = 1000;

    private static final long MAX_IDLE_READS_PER_S = 150;
    private static final long MAX_QUICK_PACKETS_PER_S = 550;
    private static final long MAX_IDLE_BYTES_PER_S = 100_000;

    private Large() {}

    /** Among so many nodes some sync is always under way. Were they nested, a few sound disks would always pass for slow. */
    public static Suite suite(int nodes) {
        return new Suite(
                "nodes-" + nodes,
                _ -> new Shape(nodes, ZONES, 1, 0, 0, 1 << 20, 86_400_000, 15_000),
                Large::scenarios,
                FeatureLevel.LATEST,
                world -> world.time().timeSyncsExactly());
    }

    private static List<Scenario> scenarios(World world) {
        world.time().count("ms until every node served", world.time().nowMs());
        world.time().passMs(MEASURED_MS);
        checkIdle(world, MEASURED_S, MAX_IDLE_PACKETS_PER_S);
        measure(
                world,
                "while a node joins",
                MEASURED_S,
                () -> world.addMachine().start());
        Rest.await(world);
        return Suites.payments(world, 10, Outages.ofZone(world, 5000), new ClusterWideReads(world, false));
    }

    /** Only the counts, on the fewest nodes and shards at which a cost that grows with them shows. */
    public static Suite quick() {
        return new Suite("growth", _ -> new Shape(60, ZONES, 1, 200, 4, 1 << 20, 86_400_000, 1), world -> {
            world.time().passMs(3000);
            checkIdle(world, 2, MAX_QUICK_PACKETS_PER_S);
            return List.of(new ClusterWideReads(world, true));
        });
    }

    private static void checkIdle(World world, long seconds, long mostPackets) {
        Map<Integer, Long> readsByShard = new HashMap<>();
        world.wires().censorWith((_, _, packet) -> countReads(packet, readsByShard));
        Traffic idle = measure(world, "idle", seconds, () -> {});
        world.wires().censorWith((_, _, packet) -> packet);
        long reads = readsByShard.values().stream().max(Long::compare).orElse(0L) / seconds;
        Violation.unless(reads <= MAX_IDLE_READS_PER_S, "an idle shard is read %d times a second", reads);
        long packets = idle.largest(0, Traffic.Counts::packetsIn) / seconds;
        long bytes = idle.largest(0, Traffic.Counts::bytes) / seconds;
        Violation.unless(
                packets <= mostPackets && bytes <= MAX_IDLE_BYTES_PER_S,
                "an idle node gets %d packets a second, or handles %d bytes",
                packets,
                bytes);
    }

    /** Several share a packet, so the packets alone would hide them. */
    private static byte[] countReads(byte[] packet, Map<Integer, Long> byShard) {
        Decoder in = new Decoder(packet);
        in.number();
        while (in.remaining() > 0) {
            Message message = Message.read(in);
            if (message.type() == Message.Type.READ && message.target() != Shard.DIRECTORY_ID) {
                byShard.merge(message.target(), 1L, Long::sum);
            }
        }
        return packet;
    }

    private static Traffic measure(World world, String when, long seconds, Runnable start) {
        Timeline time = world.time();
        long version = world.placement().orElseThrow().version();
        Traffic traffic = new Traffic(world);
        start.run();
        time.passMs(seconds * 1000);
        time.count(when + ": packets a node a second", traffic.mean(Traffic.Counts::packetsIn) / seconds);
        time.count(when + ": bytes a node a second", traffic.mean(Traffic.Counts::bytes) / 2 / seconds);
        time.count(when + ": peers a node", traffic.mean(Traffic.Counts::peers));
        time.count(
                when + ": packets a second to the busiest node",
                traffic.largest(0, Traffic.Counts::packetsIn) / seconds);
        time.count(when + ": packets a second to the next", traffic.largest(1, Traffic.Counts::packetsIn) / seconds);
        time.count(when + ": bytes a second at the busiest node", traffic.largest(0, Traffic.Counts::bytes) / seconds);
        time.count(when + ": placements", world.placement().orElseThrow().version() - version);
        time.count(
                when + ": bytes in a whole placement",
                world.placement().orElseThrow().toBytes().length);
        return traffic;
    }
}
