package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.RestoredFailovers;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.consensus.RestartBesideDeadGateway;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.payments.FailingOver;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Orders that move between gateways, among crashes, splits, restores and take-overs. */
final class FailoverSuites {
    private FailoverSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                listed(
                        "gateway-failover",
                        world -> List.of(
                                new FailingOver(world),
                                new Faults(world),
                                Splitter.atRandom(world),
                                new ReplicasAgree(world)),
                        5),
                new Suites.Listed(
                        new Suite(
                                "dead-gateway",
                                time -> Shape.small(time)
                                        .withShards(time.any(List.of(1, 2)), time.any(List.of(1, 2)))
                                        .withFaultyMs(1000),
                                world -> List.of(new RestartBesideDeadGateway(world)),
                                FeatureLevel.LATEST,
                                World::addGateway),
                        4),
                listed("restored-failover", world -> List.of(new RestoredFailovers(world)), 2),
                listed(
                        "take-over-failover",
                        world -> TakeOverSuites.amid(world, (_, _) -> List.of(new FailingOver(world).losingOrders())),
                        2));
    }

    private static Suites.Listed listed(String name, Function<World, List<Scenario>> scenarios, int seeds) {
        Function<Timeline, Shape> shape = time ->
                Shape.small(time).withShards(time.any(List.of(1, 2)), 1).withFaultyMs(time.between(15_000, 40_000));
        return new Suites.Listed(new Suite(name, shape, scenarios, FeatureLevel.LATEST, FailingOver::setUp), seeds);
    }
}
