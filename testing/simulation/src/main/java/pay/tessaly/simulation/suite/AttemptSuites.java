package pay.tessaly.simulation.suite;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.backup.RestoredAttempts;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Fault;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.payments.OtherCards;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Other cards for one order, at one gateway or two, among crashes, splits, restores and take-overs. */
final class AttemptSuites {
    /** Deadlines are judged by the true time, so no clock jumps. */
    private static final List<Fault> FAULTS = Arrays.stream(Fault.values())
            .filter(fault -> fault != Fault.CLOCK_JUMP)
            .toList();

    private AttemptSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                listed(
                        "attempts",
                        world -> List.of(
                                new OtherCards(world),
                                new Faults(world, FAULTS),
                                Splitter.atRandom(world),
                                new ReplicasAgree(world)),
                        10),
                listed("restored-attempts", world -> List.of(new RestoredAttempts(world)), 4),
                listed(
                        "take-over-attempts",
                        world -> TakeOverSuites.amid(world, (_, _) -> List.of(new OtherCards(world).losingOrders())),
                        2));
    }

    private static Suites.Listed listed(String name, Function<World, List<Scenario>> scenarios, int seeds) {
        Function<Timeline, Shape> shape = time ->
                Shape.small(time).withShards(time.any(List.of(1, 2)), 1).withFaultyMs(time.between(10_000, 30_000));
        Consumer<World> setUp = world -> {
            if (world.time().chance(0.5)) {
                world.addGateway();
            }
        };
        return new Suites.Listed(new Suite(name, shape, scenarios, FeatureLevel.LATEST, setUp), seeds);
    }
}
