package pay.tessaly.simulation.suite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.support.StoriesAddUp;
import pay.tessaly.simulation.support.SupportDesk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

/** Searches, refund lists and full refunds. A run of the index covers one log segment's worth, so there are many. */
final class SupportSuites {
    private SupportSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(new Suite("support", Shape::small, SupportSuites::desk), 12),
                new Suites.Listed(
                        new Suite(
                                "support-upgrade-0.6",
                                Shape::small,
                                world -> desk(world, new Upgrade(world)),
                                FeatureLevel.V0_6),
                        6),
                new Suites.Listed(
                        new Suite(
                                "support-upgrade",
                                Shape::small,
                                world -> desk(world, new Upgrade(world)),
                                FeatureLevel.V0_4),
                        6),
                new Suites.Listed(
                        new Suite(
                                "support-upgrade-0.2",
                                Shape::small,
                                world -> desk(world, new Upgrade(world)),
                                FeatureLevel.V0_2),
                        6));
    }

    private static List<Scenario> desk(World world, Scenario... more) {
        List<Scenario> parts = new ArrayList<>(List.of(more));
        parts.addAll(
                List.of(new Faults(world), new SupportDesk(world), new ReplicasAgree(world), new StoriesAddUp(world)));
        return parts;
    }
}
