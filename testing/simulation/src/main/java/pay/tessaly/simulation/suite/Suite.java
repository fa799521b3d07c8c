package pay.tessaly.simulation.suite;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.simulation.check.RetriesPauseAndEnd;
import pay.tessaly.simulation.check.UnknownTransfers;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.NodeLogs;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** A kind of run. Its seed decides everything else. */
public record Suite(
        String name,
        Function<Timeline, Shape> shape,
        Function<World, List<Scenario>> scenarios,
        FeatureLevel foundedAt,
        Consumer<World> beforeFounding) {
    private static final long SETTLE_MS = 60_000;

    /** @param violation null if every promise was kept */
    public record Result(
            Suite suite,
            long seed,
            long fingerprint,
            Map<String, Long> counts,
            @Nullable Violation violation) {
        public String describeFailure() {
            return "seed %d of %s failed: %s%nTo repeat it: scripts/simulate.sh %s --first-seed %d --seeds 1 --trace"
                    .formatted(seed, suite.name, requireNonNull(violation).getMessage(), suite.name, seed);
        }
    }

    public Suite(String name, Function<Timeline, Shape> shape, Function<World, List<Scenario>> scenarios) {
        this(name, shape, scenarios, FeatureLevel.LATEST);
    }

    public Suite(
            String name,
            Function<Timeline, Shape> shape,
            Function<World, List<Scenario>> scenarios,
            FeatureLevel foundedAt) {
        this(name, shape, scenarios, foundedAt, _ -> {});
    }

    /** The same run in a world that is set up differently. */
    Suite variant(String prefix, Consumer<World> setUp) {
        return new Suite(prefix + name, shape, scenarios, foundedAt, beforeFounding.andThen(setUp));
    }

    /** The same run with one more scenario, which starts before the others. */
    Suite after(Function<World, Scenario> first) {
        return new Suite(
                name,
                shape,
                world -> Stream.concat(Stream.of(first.apply(world)), scenarios.apply(world).stream())
                        .toList(),
                foundedAt,
                beforeFounding);
    }

    public Result run(long seed, @Nullable Consumer<String> trace) {
        Timeline time = new Timeline(seed, trace);
        Violation violation = null;
        try {
            NodeLogs.during(time, () -> play(new World(time, shape.apply(time), foundedAt)));
        } catch (Violation found) {
            violation = found;
        } catch (RuntimeException bug) {
            violation = new Violation("the simulation itself threw " + bug, bug);
        }
        time.count("simulated seconds", time.nowMs() / 1000);
        return new Result(this, seed, time.fingerprint(), time.counts(), violation);
    }

    private void play(World world) {
        Timeline time = world.time();
        time.trace(world.shape()::toString);
        RetriesPauseAndEnd.watch(world);
        beforeFounding.accept(world);
        world.found(false);
        UnknownTransfers.watch(world);
        List<Scenario> parts = scenarios.apply(world);
        time.passMs(world.shape().faultyMs());

        time.trace(() -> "everything heals");
        world.endFaultyTime();
        parts.forEach(Scenario::heal);
        Supplier<String> unfinished = () -> parts.stream()
                .map(Scenario::unfinished)
                .filter(what -> !what.isEmpty())
                .findFirst()
                .orElse("");
        if (!time.passUntil(() -> unfinished.get().isEmpty(), SETTLE_MS)) {
            throw new Violation("60 s after the heal, " + unfinished.get() + world, null);
        }
        parts.forEach(Scenario::inspect);

        world.machines().forEach(Machine::kill);
        Violation.unless(time.passUntil(world.gateway()::isIdle, 2 * SETTLE_MS), "the gateway never came to rest");
        parts.forEach(Scenario::audit);
    }
}
