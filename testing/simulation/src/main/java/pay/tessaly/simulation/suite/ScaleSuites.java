package pay.tessaly.simulation.suite;

import static pay.tessaly.simulation.suite.Suites.payments;
import static pay.tessaly.simulation.suite.Suites.standard;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.scale.Death;
import pay.tessaly.simulation.scale.Decisions;
import pay.tessaly.simulation.scale.NewAddresses;
import pay.tessaly.simulation.scale.Operator;
import pay.tessaly.simulation.scale.Outages;
import pay.tessaly.simulation.scale.TrailingSuccessor;
import pay.tessaly.simulation.scale.UnfitNodes;
import pay.tessaly.simulation.suite.Suites.Listed;
import pay.tessaly.simulation.world.Shape;

/** The suites of this package. */
public final class ScaleSuites {
    private ScaleSuites() {}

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
                                "node-health", UnfitNodes::shape, world -> payments(world, 500, new UnfitNodes(world))),
                        20),
                new Listed(
                        new Suite(
                                "new-addresses",
                                NewAddresses::shape,
                                world -> payments(world, 300, new NewAddresses(world))),
                        20),
                new Listed(Large.suite(10), 1),
                new Listed(Large.suite(100), 0),
                new Listed(Large.suite(1000), 0));
    }
}
