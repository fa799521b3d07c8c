package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.fault.OvertakenCancel;
import pay.tessaly.simulation.fuzz.BadPackets;
import pay.tessaly.simulation.network.CutOffNodes;
import pay.tessaly.simulation.network.FailingRelay;
import pay.tessaly.simulation.network.HubCensus;
import pay.tessaly.simulation.network.PacketCensus;
import pay.tessaly.simulation.network.Readers;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

/** Packets between nodes: how many a checkout costs, relays and ticks under faults, and nodes that are cut off. */
public final class NetworkSuites {
    private static final int CROWDS_FOR_TICKS = 6;

    private NetworkSuites() {}

    public static Stream<Listed> all() {
        return Stream.of(
                new Listed(
                        new Suite(
                                "overtaken-cancel",
                                time -> Shape.small(time).withShards(1, 1).withFaultyMs(1),
                                world -> List.of(new OvertakenCancel(world))),
                        4),
                new Listed(new Suite("cut-off", CutOffNodes::shape, world -> List.of(new CutOffNodes(world))), 20),
                traced(),
                census(3, 1000, 4, 1),
                census(24, 125, 20, 1),
                census(48, 125, 22, 0),
                census(201, 125, 22, 0),
                census(1000, 25, 60, 0),
                failing("dead-relay", FailingRelay.Failure.DEAD),
                failing("slow-relay", FailingRelay.Failure.SLOW),
                failing("cut-relay", FailingRelay.Failure.CUT_OFF_FROM_ONE),
                new Listed(new Suite("hub-packets", _ -> HubCensus.shape(), world -> List.of(new HubCensus(world))), 1),
                failingBeforeHubs("dead-hub-relay", FailingRelay.Failure.DEAD),
                failingBeforeHubs("cut-hub-relay", FailingRelay.Failure.CUT_OFF_FROM_ONE),
                new Listed(new Suite("hub-faults", Readers::shapeWithHubs, NetworkSuites::underFaults), 1),
                new Listed(new Suite("relay-faults", Readers::shape, NetworkSuites::underFaults), 1),
                new Listed(
                        new Suite(
                                "tick-faults",
                                time -> Readers.shape(time).withNodes(3, 0),
                                NetworkSuites::tickingUnderFaults),
                        3));
    }

    private static Listed census(int nodes, int checkoutsANodePerS, int maxPacketsACheckout, int quickSeeds) {
        return new Listed(
                new Suite(
                        "packets-" + nodes,
                        _ -> PacketCensus.shape(nodes),
                        world -> List.of(new PacketCensus(world, checkoutsANodePerS, maxPacketsACheckout))),
                quickSeeds);
    }

    /** A trace's context travels in front of commands, and must change nothing that they do. */
    private static Listed traced() {
        return new Listed(
                new Suite(
                        "traced",
                        Shape::small,
                        Suites::standard,
                        FeatureLevel.LATEST,
                        world -> world.client().sampleTraces()),
                20);
    }

    private static Listed failing(String name, FailingRelay.Failure failure) {
        return new Listed(
                new Suite(name, Readers::shape, world -> List.of(FailingRelay.betweenCells(world, failure))), 1);
    }

    private static Listed failingBeforeHubs(String name, FailingRelay.Failure failure) {
        return new Listed(
                new Suite(name, Readers::shapeWithHubs, world -> List.of(FailingRelay.beforeHubs(world, failure))), 1);
    }

    /** Ticks end on a node that is cut off, and on all once the faults and the readers have. */
    private static List<Scenario> tickingUnderFaults(World world) {
        for (int crowd = 1; crowd < CROWDS_FOR_TICKS; crowd++) {
            Readers.start(world, world::isFaulty, _ -> {});
        }
        return underFaults(world);
    }

    private static List<Scenario> underFaults(World world) {
        Readers.start(world, world::isFaulty, _ -> {});
        world.time().passMs(2000);
        return world.time().chance(0.3) ? Suites.standard(world, new BadPackets(world)) : Suites.standard(world);
    }
}
