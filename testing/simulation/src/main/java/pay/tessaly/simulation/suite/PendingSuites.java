package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.LostReleases;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.pending.DeferredLegs;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Pending funds under faults. The first legs of {@code pending-upgrade} are sent before the cluster can take them. */
final class PendingSuites {
    private PendingSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(new Suite("pending", PendingSuites::shape, world -> scenarios(world)), 12),
                new Suites.Listed(
                        new Suite(
                                "pending-upgrade-0.6",
                                PendingSuites::shape,
                                world -> scenarios(world, new Upgrade(world)),
                                FeatureLevel.V0_6),
                        4),
                new Suites.Listed(
                        new Suite(
                                "pending-upgrade",
                                PendingSuites::shape,
                                world -> scenarios(world, new Upgrade(world)),
                                FeatureLevel.V0_4),
                        4),
                new Suites.Listed(
                        new Suite(
                                "pending-upgrade-0.2",
                                PendingSuites::shape,
                                world -> scenarios(world, new Upgrade(world)),
                                FeatureLevel.V0_2),
                        4),
                new Suites.Listed(
                        new Suite(
                                "pending-splits",
                                PendingSuites::shape,
                                world -> scenarios(world, Splitter.atRandom(world))),
                        4),
                new Suites.Listed(
                        new Suite(
                                "lost-releases",
                                time -> shape(time).withFaultyMs(2000),
                                world -> List.of(new LostReleases(world))),
                        2));
    }

    private static Shape shape(Timeline time) {
        return Shape.small(time).withShards(time.any(List.of(1, 2)), time.any(List.of(1, 2)));
    }

    private static List<Scenario> scenarios(World world, Scenario... more) {
        Stream<Scenario> always =
                Stream.of(new DeferredLegs(world), new Faults(world), new Fence(world), new ReplicasAgree(world));
        return Stream.concat(Stream.of(more), always).toList();
    }
}
