package pay.tessaly.simulation.suite;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import pay.tessaly.simulation.carts.Carts;
import pay.tessaly.simulation.finance.FinanceTeam;
import pay.tessaly.simulation.support.SupportDesk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Nothing fails, so no call may be refused or left in doubt. Most tests on real processes repeat such calls, since a busy machine
 * may hold an election at any moment.
 */
final class HealthySuites {
    private HealthySuites() {}

    static Stream<Suites.Listed> all() {
        return Stream.of(
                healthy("payments", world -> Suites.payments(world, 100)),
                healthy("carts", world -> List.of(Carts.atRandom(world))),
                healthy("support", world -> List.of(new SupportDesk(world))),
                healthy("finance", world -> List.of(new FinanceTeam(world))));
    }

    /** A few orders would fill three of the usual tiny segments. The search index then waits for its commits, and a list of refunds gets 503. */
    private static Shape shape(Timeline time) {
        return Shape.small(time).withLogSegmentBytes(1 << 20);
    }

    private static Suites.Listed healthy(String work, Function<World, List<Scenario>> scenarios) {
        var suite = new Suite("healthy-" + work, HealthySuites::shape, world -> {
            Violation.unless(world.time().passUntil(world::areLeadersInPlace, 30_000), "the leaders aren't in place");
            world.time().passMs(1000);
            world.client().allowNoRefusal();
            return scenarios.apply(world);
        });
        return new Suites.Listed(suite, 1);
    }
}
