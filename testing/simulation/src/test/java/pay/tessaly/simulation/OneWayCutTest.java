package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

class OneWayCutTest {
    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "50, true", "50, false"})
    void aLeaderThatIsDeafOrMuteHoldsNoWriteUpForTwoSeconds(long distanceMs, boolean isDeaf) {
        assertThat(LongStream.rangeClosed(1, 12).map(seed -> slowestWriteMs(seed, distanceMs, isDeaf)))
                .allMatch(tookMs -> tookMs < 2000);
    }

    private static long slowestWriteMs(long seed, long distanceMs, boolean isDeaf) {
        Timeline time = new Timeline(seed, null);
        World world = new World(
                time, Shape.small(time).withNodes(3, 3).withShards(3, 1).withLogSegmentBytes(1 << 20));
        world.wires().keepOrder();
        world.wires().setDistance((_, _) -> distanceMs);
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        world.awaitLeadersInPlace();
        Machine victim = world.machines().stream()
                .filter(each -> each.leads(1))
                .findFirst()
                .orElseThrow();
        List<Machine> others =
                world.machines().stream().filter(each -> each != victim).toList();
        time.passMs(30_000);
        long[] slowestMs = {0};
        time.repeat(40, () -> true, () -> buy(world, time.any(others), time.nowMs(), slowestMs));
        time.passMs(time.between(2000, 3000));
        slowestMs[0] = 0;
        Set<Machine> rest = Set.copyOf(others);
        world.wires()
                .add(new Wires.Trouble(isDeaf ? rest : Set.of(victim), isDeaf ? Set.of(victim) : rest, 1, 0, false));
        time.passMs(8000);
        return slowestMs[0];
    }

    private static void buy(World world, Machine at, long firstMs, long[] slowestMs) {
        world.client().call(at, "PUT", "/v1/checkouts/c" + firstMs, Probe.CHECKOUT, reply -> {
            slowestMs[0] = Math.max(slowestMs[0], world.time().nowMs() - firstMs);
            if (!reply.isSuccess()) {
                world.time().afterMs(100, () -> buy(world, at, firstMs, slowestMs));
            }
        });
    }
}
