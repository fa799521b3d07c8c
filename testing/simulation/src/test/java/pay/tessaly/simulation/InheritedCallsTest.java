package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Which requests a new leader makes for the authorizations that were under way when it took over. */
class InheritedCallsTest {
    private static final int SHARD = 1;
    private static final int SALES = 40;
    private static final String AUTHORIZE = "/v1/authorizations";
    private static final String LOOK_UP = "/v1/operations";
    private static final String CLOSE = "/v1/keys/close";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));
    private final List<String> successorsRequests = new ArrayList<>();

    @Test
    void youngCallsAreSentAgainWithNoLookUp() {
        sellThrough(Machine::kill);

        assertThat(count(AUTHORIZE)).isGreaterThanOrEqualTo(SALES);
        assertThat(count(LOOK_UP)).isZero();
    }

    /** The time of day says that they are a second old. */
    @Test
    void callsThatHaveGrownOldUnseenAreLookedUp() {
        sellThrough(leader -> {
            for (Machine machine : world.machines()) {
                Runnable thaw = machine.freeze();
                machine.setWallErrorMs(-15_000);
                time.afterMs(15_000, thaw);
            }
            leader.kill();
        });

        assertThat(count(AUTHORIZE)).isZero();
        assertThat(count(LOOK_UP)).isGreaterThanOrEqualTo(2 * SALES);
    }

    @Test
    void aGatewayThatClosesKeysGetsNoSecondCopy() {
        world.declare(GatewayProfile.STANDARD.with(Set.of(GatewayProfile.Feature.CLOSES_KEYS)));
        sellThrough(Machine::kill);

        assertThat(count(AUTHORIZE)).isZero();
        assertThat(count(CLOSE)).isGreaterThanOrEqualTo(2 * SALES);
    }

    /** The few calls whose turn comes before the briefing are asked about. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandOverCostsHardlyAnyRequest(boolean closesKeys) {
        world.declare(GatewayProfile.STANDARD.with(closesKeys ? Set.of(GatewayProfile.Feature.CLOSES_KEYS) : Set.of()));
        sellThrough(leader -> leader.node().leave());

        assertThat(count("/v1/captures")).isGreaterThanOrEqualTo(SALES);
        assertThat(count(AUTHORIZE) + count(LOOK_UP) + count(CLOSE)).isLessThan(SALES);
    }

    private void sellThrough(Consumer<Machine> change) {
        world.found();
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 900, \"p99\": 900}}"));
        for (int sale = 0; sale < 200; sale++) {
            world.client().call("PUT", "/v1/checkouts/before" + sale, Probe.CHECKOUT, _ -> {});
            time.passMs(50);
        }
        time.passMs(3000);
        Machine leader = world.machines().stream()
                .filter(each -> each.leads(SHARD))
                .findAny()
                .orElseThrow();
        world.gateway().onCall((caller, request) -> {
            if (caller != leader) {
                successorsRequests.add(request.target());
            }
        });
        List<String> sales = IntStream.range(0, SALES)
                .mapToObj(sale -> "/v1/checkouts/sale" + sale)
                .toList();
        sales.forEach(sale -> world.client().call("PUT", sale, Probe.CHECKOUT, _ -> {}));
        time.passMs(300);

        change.accept(leader);
        time.passMs(30_000);

        assertThat(sales)
                .map(sale -> world.client().get(sale).path("status").asString())
                .containsOnly("completed");
        // Settled captures are read again whoever leads, and no look-up reads one.
        world.gateway().operations().stream()
                .filter(settled -> settled.type() == OperationType.CAPTURE)
                .forEach(settled -> successorsRequests.removeIf((LOOK_UP + '/' + settled.id())::equals));
    }

    private long count(String path) {
        return successorsRequests.stream()
                .filter(target -> target.startsWith(path))
                .count();
    }
}
