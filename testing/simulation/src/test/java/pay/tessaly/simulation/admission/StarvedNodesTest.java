package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every node has too little CPU during a sale: it restarts on a crowded host, or it is cold. The gateway is healthy. */
class StarvedNodesTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 3, 1, 6, 3, 1 << 20, 86_400_000, 0));

    /** When each was, by the gateway's clock. */
    private final Map<String, Long> accepted = new HashMap<>();

    @Test
    void aBusyHostKeepsTheMinute() {
        assertThat(capturedLate(4)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "crowded-restart-misses-the-minute", withExceptions = AssertionError.class)
    void aStarvedHostKeepsTheMinute() {
        assertThat(capturedLate(16)).isEmpty();
    }

    @Test
    void coolNodesKeepTheMinute() {
        assertThat(capturedLateFromCold(4)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "cold-cluster-misses-the-minute", withExceptions = AssertionError.class)
    void coldNodesKeepTheMinute() {
        assertThat(capturedLateFromCold(20)).isEmpty();
    }

    /** A sale begins, and slows every node at once, as its compiler does. That wears off over 100 s. */
    private List<OperationRecord> capturedLateFromCold(int firstStretch) {
        found();
        for (int second = 0; second <= 100; second++) {
            int stretch = 1 + (firstStretch - 1) * (10_000 - second * second) / 10_000;
            time.afterMs(1000L * second, () -> world.machines().forEach(machine -> machine.stretchCpu(stretch)));
        }
        startSale(3000);
        time.passMs(120_000);
        return capturedAfter(acceptedUs -> acceptedUs + 60_000_000);
    }

    private void found() {
        world.found();
        world.gateway().setWeather(Weather.parse("{\"async\": 0, \"latency_ms\": {\"p50\": 50, \"p99\": 100}}"));
        world.machines().forEach(machine -> machine.chargeForMessages(_ -> 600));
    }

    private void startSale(int carts) {
        for (int cart = 0; cart < carts; cart++) {
            int number = cart;
            time.afterMs(10L * cart, () -> buy(number));
        }
    }

    /** It goes by the gateway's record, so a slow read can't make a checkout seem late. */
    private List<OperationRecord> capturedAfter(LongUnaryOperator dueUs) {
        return world.gateway().operations().stream()
                .filter(call -> call.seller() != null
                        && accepted.get(call.checkout()) instanceof Long acceptedUs
                        && call.createdUs() > dueUs.applyAsLong(acceptedUs))
                .toList();
    }

    private List<OperationRecord> capturedLate(int cpuStretch) {
        found();
        world.machines().forEach(machine -> machine.stretchCpu(cpuStretch));
        startSale(1500);
        time.passMs(15_000);
        world.machines().forEach(Machine::kill);
        time.passMs(5000);
        for (Machine machine : world.machines()) {
            machine.start();
            machine.stretchCpu(cpuStretch);
        }
        time.passMs(60_000);
        long dueUs = world.gateway().nowUs();
        world.machines().forEach(machine -> machine.stretchCpu(1));
        time.passMs(20_000);
        return capturedAfter(_ -> dueUs);
    }

    private void buy(int number) {
        String id = "c" + number;
        world.client().call("PUT", "/v1/checkouts/" + id, Shop.order(number % 97, 3, ""), reply -> {
            if (reply.isSuccess()) {
                accepted.put(id, world.gateway().nowUs());
                world.client().call("GET", "/v1/checkouts/" + id + "?wait=9", "", _ -> {});
            }
        });
    }
}
