package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.RestoredLegs;
import pay.tessaly.simulation.backup.RestoredOneCapture;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.legs.Marketplace;
import pay.tessaly.simulation.payments.ExpiringHolds;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Parked holds that end under faults. Those of {@code old-holds} are placed before the cluster's upgrade, and those of the last three end leg by leg. */
final class HoldSuites {
    private HoldSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(new Suite("holds", HoldSuites::shape, HoldSuites::scenarios), 3),
                new Suites.Listed(
                        new Suite("old-holds", HoldSuites::shape, HoldSuites::scenarios, FeatureLevel.V0_2), 2),
                new Suites.Listed(
                        new Suite("old-holds-0.4", HoldSuites::shape, HoldSuites::scenarios, FeatureLevel.V0_4), 2),
                new Suites.Listed(
                        new Suite("legs", Shape::small, world -> underFaults(world, Marketplace.open(world))), 16),
                new Suites.Listed(
                        new Suite(
                                "expiring-legs",
                                Shape::small,
                                world -> underFaults(world, Marketplace.aWeekOld(world))),
                        5),
                new Suites.Listed(
                        new Suite(
                                "restored-legs",
                                time -> Shape.small(time)
                                        .withShards(2, 2)
                                        .withKeyTtlMs(40_000)
                                        .withFaultyMs(2000),
                                world -> List.of(new RestoredLegs(world))),
                        1),
                new Suites.Listed(
                        new Suite(
                                "restored-one-capture",
                                time -> Shape.small(time).withShards(2, 2).withFaultyMs(2000),
                                world -> List.of(new RestoredOneCapture(world)),
                                FeatureLevel.LATEST,
                                world -> world.gateway().allowOneCapture()),
                        3));
    }

    private static Shape shape(Timeline time) {
        return Shape.small(time).withShards(1, 1).withLogSegmentBytes(20_000);
    }

    private static List<Scenario> scenarios(World world) {
        return underFaults(world, new ExpiringHolds(world));
    }

    static List<Scenario> underFaults(World world, Scenario clients) {
        return List.of(clients, new Faults(world), new Fence(world), new ReplicasAgree(world));
    }
}
