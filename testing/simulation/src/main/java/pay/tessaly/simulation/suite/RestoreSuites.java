package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.backup.LostBooks;
import pay.tessaly.simulation.backup.LostHistory;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.world.Shape;

/** Restores that must decide nothing again. */
final class RestoreSuites {
    private RestoreSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.concat(
                Stream.concat(TakeOverSuites.all(), FailoverSuites.all()),
                Stream.of(
                        new Suites.Listed(
                                new Suite(
                                        "lost-history",
                                        time -> Shape.small(time)
                                                .withLogSegmentBytes(20_000)
                                                .withFaultyMs(1),
                                        world -> List.of(new LostHistory(world), new ReplicasAgree(world))),
                                12),
                        new Suites.Listed(
                                new Suite(
                                        "lost-books",
                                        time -> Shape.small(time).withFaultyMs(1),
                                        world -> List.of(new LostBooks(world))),
                                4)));
    }
}
