package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Every node restarts during a sale, on a host that has too little CPU for them. The gateway is healthy. */
class StarvedNodesTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 3, 1, 6, 3, 1 << 20, 86_400_000, 0));
    private final Set<String> accepted = new HashSet<>();

    @Test
    void aBusyHostKeepsTheMinute() {
        assertThat(capturedLate(4)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "crowded-restart-misses-the-minute", withExceptions = AssertionError.class)
    void aStarvedHostKeepsTheMinute() {
        assertThat(capturedLate(16)).isEmpty();
    }

    /** It goes by the gateway's record, so a slow read can't make a checkout seem late. */
    private List<OperationRecord> capturedLate(int cpuStretch) {
        world.found();
        world.gateway().setWeather(Weather.parse("{\"async\": 0, \"latency_ms\": {\"p50\": 50, \"p99\": 100}}"));
        for (Machine machine : world.machines()) {
            machine.chargeForMessages(_ -> 600);
            machine.stretchCpu(cpuStretch);
        }
        for (int cart = 0; cart < 1500; cart++) {
            int number = cart;
            time.afterMs(10L * cart, () -> buy(number));
        }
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
        return world.gateway().operations().stream()
                .filter(call -> call.seller() != null && accepted.contains(call.checkout()) && call.createdUs() > dueUs)
                .toList();
    }

    private void buy(int number) {
        String id = "c" + number;
        world.client().call("PUT", "/v1/checkouts/" + id, Shop.order(number % 97, 3, ""), reply -> {
            if (reply.isSuccess()) {
                accepted.add(id);
                world.client().call("GET", "/v1/checkouts/" + id + "?wait=9", "", _ -> {});
            }
        });
    }
}
