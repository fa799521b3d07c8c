package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.simulation.check.ReplicasAgree;
import pay.tessaly.simulation.fault.Faults;
import pay.tessaly.simulation.finance.LimitedClerks;
import pay.tessaly.simulation.finance.ReservedSellers;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.World;

/** The limits on keys and sellers, among crashes, splits and take-overs. */
final class ControlSuites {
    private ControlSuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                listed(
                        "approvals",
                        world -> List.of(
                                new LimitedClerks(world),
                                new Faults(world),
                                Splitter.atRandom(world),
                                new ReplicasAgree(world)),
                        10),
                listed(
                        "take-over-approvals",
                        world -> TakeOverSuites.amid(world, (_, _) -> List.of(new LimitedClerks(world))),
                        2),
                listed(
                        "seller-risk",
                        world -> List.of(
                                new ReservedSellers(world),
                                new Faults(world),
                                Splitter.atRandom(world),
                                new ReplicasAgree(world)),
                        10),
                listed(
                        "take-over-seller-risk",
                        world -> TakeOverSuites.amid(world, (_, _) -> List.of(new ReservedSellers(world))),
                        2));
    }

    private static Suites.Listed listed(String name, Function<World, List<Scenario>> scenarios, int seeds) {
        return new Suites.Listed(
                new Suite(
                        name,
                        time -> Shape.small(time)
                                .withShards(1, time.any(List.of(1, 2, 3)))
                                .withFaultyMs(time.between(10_000, 25_000)),
                        scenarios),
                seeds);
    }
}
