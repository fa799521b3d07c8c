package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.fuzz.BadPackets;
import pay.tessaly.simulation.network.FailingRelay;
import pay.tessaly.simulation.network.PacketCensus;
import pay.tessaly.simulation.network.Readers;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** Packets in a large cluster: how many a checkout costs, and relays under faults. */
public final class NetworkSuites {
    private NetworkSuites() {}

    public static Stream<Listed> all() {
        return Stream.of(
                census(24, 1),
                census(48, 0),
                census(201, 0),
                failing("dead-relay", FailingRelay.Failure.DEAD),
                failing("slow-relay", FailingRelay.Failure.SLOW),
                failing("cut-relay", FailingRelay.Failure.CUT_OFF_FROM_ONE),
                new Listed(new Suite("relay-faults", Readers::shape, NetworkSuites::underFaults), 1));
    }

    private static Listed census(int nodes, int quickSeeds) {
        return new Listed(
                new Suite(
                        "packets-" + nodes, _ -> PacketCensus.shape(nodes), world -> List.of(new PacketCensus(world))),
                quickSeeds);
    }

    private static Listed failing(String name, FailingRelay.Failure failure) {
        return new Listed(new Suite(name, Readers::shape, world -> List.of(new FailingRelay(world, failure))), 1);
    }

    private static List<Scenario> underFaults(World world) {
        Readers.start(world, world::isFaulty, _ -> {});
        world.time().passMs(2000);
        return world.time().chance(0.3) ? Suites.standard(world, new BadPackets(world)) : Suites.standard(world);
    }
}
