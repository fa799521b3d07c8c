package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.simulation.backup.CacheStories;
import pay.tessaly.simulation.backup.EvictionStories;
import pay.tessaly.simulation.backup.MendedFiles;
import pay.tessaly.simulation.backup.OldBooks;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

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

    /** Suites that wipe disks, move replicas or damage files. */
    private static final Map<String, Integer> LAZY_SEEDS =
            Map.of("faults", 4, "moves", 3, "damaged-histories", 3, "damaged-segments", 3);

    private TierSuites() {}

    static Stream<Suites.Listed> of(List<Suites.Listed> plain) {
        var eviction =
                new Suite("eviction-stories", EvictionStories::shape, world -> List.of(new EvictionStories(world)));
        var cache = new Suite("cache-stories", EvictionStories::shape, world -> List.of(new CacheStories(world)));
        var books = new Suite("old-books", EvictionStories::shape, world -> List.of(new OldBooks(world)));
        var mended = new Suite("mended-files", EvictionStories::shape, world -> List.of(new MendedFiles(world)));
        return Stream.of(
                        Stream.of(
                                new Suites.Listed(mended, MendedFiles.COUNT),
                                new Suites.Listed(eviction, EvictionStories.COUNT),
                                new Suites.Listed(books, 2),
                                new Suites.Listed(cache, CacheStories.COUNT)),
                        variants(plain, SEEDS, "tiered-", _ -> {}),
                        // Segments are then outlined and never evicted, so each new replica votes before it has them.
                        variants(
                                plain,
                                LAZY_SEEDS,
                                "lazy-",
                                world -> world.store().refuseWrites(name -> name.contains("/spare/"))))
                .flatMap(suites -> suites);
    }

    private static Stream<Suites.Listed> variants(
            List<Suites.Listed> plain, Map<String, Integer> seeds, String prefix, Consumer<World> trouble) {
        return plain.stream()
                .map(Suites.Listed::suite)
                .filter(suite -> seeds.containsKey(suite.name()))
                .map(suite -> new Suites.Listed(tiered(suite, prefix, trouble), seeds.getOrDefault(suite.name(), 0)));
    }

    /** It lasts for a few rounds of eviction, and its segments are large enough for the uploads to keep up. */
    private static Suite tiered(Suite suite, String prefix, Consumer<World> trouble) {
        return new Suite(
                prefix + suite.name(),
                time -> {
                    Shape shape = suite.shape().apply(time);
                    return shape.withFaultyMs(Math.max(shape.faultyMs(), time.between(15_000, 30_000)))
                            .withLogSegmentBytes(Math.max(shape.logSegmentBytes(), 2000));
                },
                world -> {
                    Enabling.atOnce(world).keepNothingLocal();
                    trouble.accept(world);
                    return suite.scenarios().apply(world);
                },
                suite.foundedAt(),
                suite.beforeFounding());
    }
}
