package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.parts.PartsJourney;
import pay.tessaly.simulation.world.Shape;

/** Every part of a shard's state, through all that can happen to it. */
final class PartSuites {
    private PartSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(journey("parts", FeatureLevel.FLOOR, 4), journey("parts-0.4", FeatureLevel.V0_4, 2));
    }

    private static Suites.Listed journey(String name, FeatureLevel from, int seeds) {
        return new Suites.Listed(
                new Suite(
                        name,
                        time -> Shape.small(time)
                                .withNodes(3, 0)
                                .withShards(1, 1)
                                .withLogSegmentBytes(2000)
                                .withFaultyMs(1),
                        world -> List.of(PartsJourney.play(world)),
                        from),
                seeds);
    }
}
