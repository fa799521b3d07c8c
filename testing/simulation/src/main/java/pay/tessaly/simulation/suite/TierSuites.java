package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.simulation.backup.EvictionStories;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Shape;

/** Old history leaves the disks: in stories of its own, and under other suites' work, in which it leaves after a few seconds. */
final class TierSuites {
    private static final Map<String, Integer> SEEDS = Map.ofEntries(
            Map.entry("faults", 4),
            Map.entry("reconcile", 2),
            Map.entry("support", 2),
            Map.entry("legs", 2),
            Map.entry("challenges", 1),
            Map.entry("moves", 2),
            Map.entry("split-books", 1),
            Map.entry("take-over", 2),
            Map.entry("restore", 1),
            Map.entry("pending", 1),
            Map.entry("colliding-ids", 6));

    private TierSuites() {}

    static Stream<Suites.Listed> of(List<Suites.Listed> plain) {
        var stories =
                new Suite("eviction-stories", EvictionStories::shape, world -> List.of(new EvictionStories(world)));
        return Stream.concat(
                Stream.of(new Suites.Listed(stories, EvictionStories.COUNT)),
                plain.stream()
                        .map(Suites.Listed::suite)
                        .filter(suite -> SEEDS.containsKey(suite.name()))
                        .map(suite -> new Suites.Listed(tiered(suite), SEEDS.getOrDefault(suite.name(), 0))));
    }

    /** It lasts for a few rounds of eviction, and its segments are large enough for the uploads to keep up. */
    private static Suite tiered(Suite suite) {
        return new Suite(
                "tiered-" + suite.name(),
                time -> {
                    Shape shape = suite.shape().apply(time);
                    return shape.withFaultyMs(Math.max(shape.faultyMs(), time.between(15_000, 30_000)))
                            .withLogSegmentBytes(Math.max(shape.logSegmentBytes(), 2000));
                },
                world -> {
                    Enabling.atOnce(world).keepNothingLocal();
                    return suite.scenarios().apply(world);
                },
                suite.foundedAt(),
                suite.beforeFounding());
    }
}
