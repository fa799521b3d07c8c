package pay.tessaly.simulation.suite;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import pay.tessaly.simulation.carts.Carts;
import pay.tessaly.simulation.check.Fence;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.finance.FinanceTeam;
import pay.tessaly.simulation.payments.Payments;
import pay.tessaly.simulation.reconcile.Discrepancies;
import pay.tessaly.simulation.reconcile.Subscribers;
import pay.tessaly.simulation.restore.TotalLoss;
import pay.tessaly.simulation.scale.Operator;
import pay.tessaly.simulation.script.OldDisks;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.store.LostOrders;
import pay.tessaly.simulation.store.UnstoredAcknowledgements;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Restores from the archive, under each kind of work, which must lose nothing. */
final class TakeOverSuites {
    private TakeOverSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                listed("take-over", (world, _) -> payments(world), 10),
                listed("take-over-finance", (world, _) -> List.of(new FinanceTeam(world)), 2),
                listed("take-over-books", (world, _) -> books(world), 1),
                listed("take-over-carts", (world, _) -> List.of(Carts.atRandom(world)), 2),
                new Suites.Listed(
                        new Suite(
                                "lost-orders",
                                time -> Shape.small(time).withNodes(3, 0).withFaultyMs(1),
                                world -> List.of(new LostOrders(world))),
                        3),
                new Suites.Listed(
                        new Suite(
                                "unstored-acknowledgements",
                                time -> Shape.small(time)
                                        .withNodes(3, 0)
                                        .withShards(2, 3)
                                        .withFaultyMs(1),
                                world -> List.of(new UnstoredAcknowledgements(world))),
                        3),
                new Suites.Listed(
                        new Suite(
                                "archived-old-disks",
                                time -> Shape.small(time)
                                        .withNodes(3, 0)
                                        .withShards(1, 1)
                                        .withFaultyMs(1),
                                world -> List.of(
                                        Enabling.atOnce(world),
                                        new OldDisks(world).withArchive(),
                                        new ReplicasAgree(world))),
                        3));
    }

    private static Suites.Listed listed(String name, BiFunction<World, TotalLoss, List<Scenario>> work, int seeds) {
        return new Suites.Listed(new Suite(name, TakeOverSuites::shape, world -> amid(world, work)), seeds);
    }

    private static Shape shape(Timeline time) {
        return Shape.small(time)
                .withShards(time.any(List.of(1, 2)), time.any(List.of(1, 2, 3)))
                .withFaultyMs(time.between(2000, 12_000));
    }

    static List<Scenario> amid(World world, BiFunction<World, TotalLoss, List<Scenario>> work) {
        List<Scenario> parts = new ArrayList<>(List.of(Enabling.atOnce(world)));
        TotalLoss loss = new TotalLoss(world);
        parts.addAll(work.apply(world, loss));
        if (world.time().chance(0.6)) {
            parts.add(Splitter.atRandom(world));
        }
        if (world.time().chance(0.3)) {
            parts.add(new Operator(world));
        }
        parts.add(loss);
        loss.strike(() -> parts.addAll(List.of(new Fence(world), new ReplicasAgree(world))));
        return parts;
    }

    /** The subscribers are inspected last, once every break has been found. */
    private static List<Scenario> books(World world) {
        Scenario subscribers = new Subscribers(world);
        return List.of(new Discrepancies(world), subscribers);
    }

    private static List<Scenario> payments(World world) {
        return List.of(new Payments(world, world.time().between(20, 300)));
    }
}
