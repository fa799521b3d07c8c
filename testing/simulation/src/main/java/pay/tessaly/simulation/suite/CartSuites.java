package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.RestoredCarts;
import pay.tessaly.simulation.carts.Carts;
import pay.tessaly.simulation.carts.Warehouse;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

/** Funded legs, platform legs and refunds that say who bears them. {@link TakeOverSuites} has them too. */
final class CartSuites {
    private CartSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                new Suites.Listed(
                        new Suite(
                                "warehouse",
                                Shape::small,
                                world -> List.of(
                                        new Warehouse(world),
                                        Splitter.atRandom(world),
                                        new Faults(world),
                                        new ReplicasAgree(world))),
                        4),
                new Suites.Listed(new Suite("carts", Shape::small, world -> carts(world)), 8),
                new Suites.Listed(
                        new Suite("carts-splits", Shape::small, world -> carts(world, Splitter.atRandom(world))), 3),
                new Suites.Listed(
                        new Suite(
                                "carts-upgrade-0.6",
                                Shape::small,
                                world -> carts(world, new Upgrade(world)),
                                FeatureLevel.V0_6),
                        2),
                new Suites.Listed(
                        new Suite(
                                "carts-upgrade",
                                Shape::small,
                                world -> carts(world, new Upgrade(world)),
                                FeatureLevel.V0_4),
                        2),
                new Suites.Listed(
                        new Suite(
                                "carts-restore",
                                time -> Shape.small(time).withFaultyMs(1),
                                world -> List.of(new RestoredCarts(world))),
                        4));
    }

    private static List<Scenario> carts(World world, Scenario... more) {
        return Stream.concat(
                        Stream.of(more), Stream.of(new Faults(world), Carts.atRandom(world), new ReplicasAgree(world)))
                .toList();
    }
}
