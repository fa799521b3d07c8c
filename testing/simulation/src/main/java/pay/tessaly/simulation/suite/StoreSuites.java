package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.Restores;
import pay.tessaly.simulation.backup.TrailingStories;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.payments.Payments;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.store.EarlyLoss;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.store.FullStop;
import pay.tessaly.simulation.store.GateStories;
import pay.tessaly.simulation.store.Retention;
import pay.tessaly.simulation.store.StoreOutage;
import pay.tessaly.simulation.store.StoreWeather;
import pay.tessaly.simulation.store.UnsharedFolder;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The archive's writing side: its gates, turning it on, and a store that fails. */
final class StoreSuites {
    private StoreSuites() {}

    static Stream<Listed> all() {
        return Stream.of(
                new Listed(new Suite("full-stop", Shape::small, world -> List.of(new FullStop(world))), 2),
                new Listed(
                        new Suite("gates", GateStories::shape, world -> List.of(new GateStories(world))),
                        GateStories.COUNT),
                // Below V0_7 no head has a copy, so even small log objects overlap, as large ones always do.
                new Listed(
                        new Suite(
                                "gates-0.6",
                                GateStories::shape,
                                world -> List.of(new GateStories(world)),
                                FeatureLevel.V0_6),
                        GateStories.COUNT),
                new Listed(new Suite("enable-archive", Shape::small, StoreSuites::enabling), 12),
                new Listed(new Suite("early-loss", StoreSuites::earlyLossShape, StoreSuites::earlyLoss), 6),
                new Listed(
                        new Suite(
                                "trailing",
                                time -> Shape.small(time).withShards(2, 2).withKeyTtlMs(40_000),
                                world -> List.of(
                                                Restores.ofTrailingArchive(world),
                                                new Faults(world),
                                                Splitter.atRandom(world))
                                        .reversed()),
                        4),
                new Listed(
                        new Suite(
                                "trailing-stories",
                                TrailingStories::shape,
                                world -> List.of(new TrailingStories(world))),
                        TrailingStories.COUNT),
                new Listed(new Suite("flaky-store", Shape::small, StoreSuites::flakyStore), 12),
                new Listed(new Suite("store-outage", StoreSuites::outageShape, StoreSuites::outage), 6),
                new Listed(
                        new Suite(
                                "unshared-folder",
                                time -> Shape.small(time).withFaultyMs(1),
                                world -> List.of(new UnsharedFolder(world))),
                        3),
                new Listed(
                        new Suite(
                                "retention",
                                Retention::shape,
                                world -> List.of(
                                        Enabling.atOnce(world), new Retention(world), new Payments(world, 5000))),
                        1));
    }

    private static List<Scenario> enabling(World world) {
        return Suites.standard(world, Enabling.underFaults(world), new StoreWeather(world), Splitter.atRandom(world));
    }

    /** A shard uploads few segments at a time, so a slow store keeps up only with segments that take longer to fill. */
    private static Shape earlyLossShape(Timeline time) {
        return Shape.small(time)
                .withLogSegmentBytes(40_000)
                .withKeyTtlMs(86_400_000)
                .withFaultyMs(1000);
    }

    private static List<Scenario> earlyLoss(World world) {
        EarlyLoss loss = new EarlyLoss(world);
        Payments payments = new Payments(world, 50);
        return List.of(loss.strike(), payments);
    }

    private static List<Scenario> flakyStore(World world) {
        return Suites.standard(world, Enabling.atOnce(world), new StoreWeather(world), Splitter.atRandom(world));
    }

    private static Shape outageShape(Timeline time) {
        return Shape.small(time).withFaultyMs(time.between(12_000, 300_000));
    }

    private static List<Scenario> outage(World world) {
        return Suites.payments(world, world.shape().faultyMs() / 200, Enabling.atOnce(world), new StoreOutage(world));
    }
}
