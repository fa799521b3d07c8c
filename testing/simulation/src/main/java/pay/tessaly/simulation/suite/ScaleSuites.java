package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;
import static pay.tessaly.simulation.suite.Suites.standard;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.reconcile.Discrepancies;
import pay.tessaly.simulation.reconcile.Subscribers;
import pay.tessaly.simulation.scale.Death;
import pay.tessaly.simulation.scale.Decisions;
import pay.tessaly.simulation.scale.DividedDecisions;
import pay.tessaly.simulation.scale.NewAddresses;
import pay.tessaly.simulation.scale.Operator;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.RemovedNodes;
import pay.tessaly.simulation.scale.TrailingSuccessor;
import pay.tessaly.simulation.scale.UnfitNodes;
import pay.tessaly.simulation.scale.WrongClocks;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The suites of this package. */
public final class ScaleSuites {
    private ScaleSuites() {}

    /** Enough shards for relays of the settlement feed, and for pages that skip the empty ones. */
    private static Shape manyShards(Timeline time, int nodes) {
        return Shape.small(time)
                .withNodes(nodes, 0)
                .withShards(70, 2)
                .withLogSegmentBytes(1 << 20)
                .withFaultyMs(20_000);
    }

    private static List<Scenario> reconcile(World world) {
        Scenario subscribers = new Subscribers(world);
        return List.of(new Faults(world), new Discrepancies(world), subscribers, new ReplicasAgree(world));
    }

    public static Stream<Listed> all() {
        return Stream.of(
                new Listed(new Suite("moves", Shape::small, world -> standard(world, new Operator(world))), 60),
                new Listed(new Suite("death", Death::shape, world -> payments(world, 100, new Death(world))), 10),
                new Listed(
                        new Suite(
                                "busy-drain",
                                TrailingSuccessor::shape,
                                world -> payments(world, 5, TrailingSuccessor.inDrain(world))),
                        2),
                new Listed(
                        new Suite(
                                "busy-return",
                                TrailingSuccessor::shape,
                                world -> payments(world, 5, TrailingSuccessor.afterRestart(world))),
                        2),
                new Listed(
                        new Suite(
                                "no-directory",
                                Outages::directoryShape,
                                world -> payments(world, 200, Outages.ofDirectory(world))),
                        3),
                new Listed(
                        new Suite(
                                "no-ledger",
                                Outages::ledgerShape,
                                world -> payments(world, 200, Outages.ofLedger(world))),
                        3),
                new Listed(new Suite("decisions", Decisions::shape, world -> List.of(new Decisions(world))), 40),
                new Listed(
                        new Suite(
                                "decisions-through-spare",
                                Decisions::shapeWithSpares,
                                world -> List.of(Decisions.throughSpare(world))),
                        5),
                new Listed(
                        new Suite(
                                "divided-decisions",
                                DividedDecisions::shape,
                                world -> List.of(new DividedDecisions(world))),
                        15),
                new Listed(
                        new Suite("removed-nodes", RemovedNodes::shape, world -> List.of(new RemovedNodes(world))), 15),
                new Listed(new Suite("wrong-clocks", WrongClocks::shape, world -> List.of(new WrongClocks(world))), 20),
                new Listed(
                        new Suite(
                                "node-health", UnfitNodes::shape, world -> payments(world, 500, new UnfitNodes(world))),
                        20),
                new Listed(
                        new Suite(
                                "new-addresses",
                                NewAddresses::shape,
                                world -> payments(world, 300, new NewAddresses(world))),
                        20),
                new Listed(new Suite("feed-relays", time -> manyShards(time, 4), ScaleSuites::reconcile), 1),
                new Listed(new Suite("surveys", time -> manyShards(time, 36), ScaleSuites::reconcile), 1),
                new Listed(Large.quick(), 1),
                new Listed(Large.suite(10), 1),
                new Listed(Large.suite(100), 0),
                new Listed(Large.suite(1000), 0));
    }
}
