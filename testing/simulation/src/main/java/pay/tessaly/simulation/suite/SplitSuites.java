package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;
import static pay.tessaly.simulation.suite.Suites.standard;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.Restores;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.legs.Marketplace;
import pay.tessaly.simulation.payments.ExpiringHolds;
import pay.tessaly.simulation.reconcile.Discrepancies;
import pay.tessaly.simulation.reconcile.LongOpenCheckouts;
import pay.tessaly.simulation.reconcile.Subscribers;
import pay.tessaly.simulation.scale.Operator;
import pay.tessaly.simulation.split.BackupsMidSplit;
import pay.tessaly.simulation.split.Growth;
import pay.tessaly.simulation.split.ListedBreaks;
import pay.tessaly.simulation.split.OldCheckouts;
import pay.tessaly.simulation.split.SplitAmbush;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.split.StaleNode;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.support.StoriesAddUp;
import pay.tessaly.simulation.support.SupportDesk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Checkout shards that split: at random beside the other suites' work and faults, by script, and as nodes join. */
final class SplitSuites {
    private SplitSuites() {}

    static Stream<Listed> all() {
        return Stream.of(
                new Listed(new Suite("splits", Shape::small, world -> standard(world, Splitter.atRandom(world))), 12),
                new Listed(
                        new Suite(
                                "split-moves",
                                Shape::small,
                                world -> standard(world, Splitter.atRandom(world), new Operator(world))),
                        3),
                new Listed(new Suite("split-books", SplitSuites::booksShape, SplitSuites::books), 2),
                new Listed(new Suite("split-open-rows", SplitSuites::openRowsShape, SplitSuites::openRows), 2),
                upgrade("split-upgrade-0.7", FeatureLevel.V0_7),
                upgrade("split-upgrade-0.6", FeatureLevel.V0_6),
                upgrade("split-upgrade", FeatureLevel.V0_4),
                upgrade("split-upgrade-0.3", FeatureLevel.V0_3),
                new Listed(
                        new Suite(
                                "split-holds", time -> oneShard(time).withLogSegmentBytes(20_000), SplitSuites::holds),
                        1),
                new Listed(
                        new Suite(
                                "split-restore",
                                time -> Shape.small(time).withShards(2, 2).withKeyTtlMs(40_000),
                                world -> List.of(new Faults(world), Splitter.atRandom(world), new Restores(world))),
                        2),
                new Listed(
                        new Suite(
                                "split-ambush",
                                time -> oneShard(time)
                                        .withLogSegmentBytes(20_000)
                                        .withFaultyMs(3500),
                                world -> payments(world, 10, new SplitAmbush(world))),
                        6),
                new Listed(
                        new Suite(
                                "split-story",
                                time -> oneShard(time).withFaultyMs(1),
                                world -> List.of(new OldCheckouts(world), new Fence(world), new ReplicasAgree(world))),
                        1),
                new Listed(
                        new Suite(
                                "split-support",
                                Shape::small,
                                world -> List.of(
                                        new Faults(world),
                                        Splitter.atRandom(world),
                                        new SupportDesk(world),
                                        new ReplicasAgree(world),
                                        new StoriesAddUp(world))),
                        2),
                new Listed(
                        new Suite(
                                "split-legs",
                                Shape::small,
                                world -> Stream.concat(
                                                HoldSuites.underFaults(world, Marketplace.open(world)).stream(),
                                                Stream.of(Splitter.atRandom(world)))
                                        .toList()),
                        1),
                new Listed(
                        new Suite(
                                "split-five",
                                time -> Shape.small(time)
                                        .withNodes(time.any(List.of(5, 6)), 0)
                                        .withReplicas(5, 5),
                                world -> standard(world, Splitter.atRandom(world))),
                        1),
                new Listed(
                        new Suite(
                                "split-relays",
                                time -> booksShape(time)
                                        .withShards(40, 2)
                                        .withLogSegmentBytes(1 << 20)
                                        .withFaultyMs(20_000),
                                SplitSuites::books),
                        1),
                new Listed(
                        new Suite(
                                "split-backups",
                                time -> oneShard(time)
                                        .withLogSegmentBytes(1 << 20)
                                        .withFaultyMs(6000),
                                world -> List.of(new BackupsMidSplit(world))),
                        1),
                new Listed(scripted("split-unheard", StaleNode::new), 1),
                new Listed(scripted("split-lists", ListedBreaks::new), 3),
                new Listed(growth(9, 24), 1),
                new Listed(growth(24, 48), 0));
    }

    private static Suite scripted(String name, Function<World, Scenario> script) {
        return new Suite(name, time -> oneShard(time).withFaultyMs(1), world -> List.of(script.apply(world)));
    }

    private static Suite growth(int nodes, int shards) {
        return new Suite("grow-" + nodes, Growth::shape, world -> standard(world, new Growth(world, nodes, shards)));
    }

    private static Shape oneShard(Timeline time) {
        return Shape.small(time).withShards(1, 1);
    }

    private static Shape booksShape(Timeline time) {
        return Shape.small(time).withFaultyMs(time.between(15_000, 90_000));
    }

    private static Shape openRowsShape(Timeline time) {
        return oneShard(time).withLogSegmentBytes(1 << 20).withFaultyMs(20_000);
    }

    private static List<Scenario> openRows(World world) {
        Scenario open = new LongOpenCheckouts(world);
        return List.of(
                open, new Faults(world), Splitter.atRandom(world), new Discrepancies(world), new ReplicasAgree(world));
    }

    private static List<Scenario> books(World world, Scenario... more) {
        Scenario subscribers = new Subscribers(world);
        return Stream.concat(
                        Stream.of(
                                new Faults(world),
                                Splitter.atRandom(world),
                                new Discrepancies(world),
                                subscribers,
                                new ReplicasAgree(world)),
                        Stream.of(more))
                .toList();
    }

    private static List<Scenario> holds(World world) {
        return List.of(
                new ExpiringHolds(world),
                Splitter.atRandom(world),
                new Faults(world),
                new Fence(world),
                new ReplicasAgree(world));
    }

    private static Listed upgrade(String name, FeatureLevel from) {
        return new Listed(new Suite(name, SplitSuites::booksShape, world -> books(world, new Upgrade(world)), from), 1);
    }
}
