package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** The simulation's own check that a reversal which fails in time is made again. */
class ReversalCheckTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @Test
    void aFailureAfterTheEndIsLateThoughTheClocksWentBack() {
        world.found();
        world.endFaultyTime();
        world.gateway().setWeather(Weather.INSTANT);
        world.machines().forEach(machine -> machine.setWallErrorMs(1900));
        world.gateway()
                .intercept(request ->
                        request.target().equals("/v1/captures") && new String(request.body(), UTF_8).contains(":c:c:b:")
                                ? Response.NO_ANSWER
                                : null);
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "timeout_s": 1,
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 500}]}""");
        time.passMs(3000);
        world.gateway().intercept(_ -> null);
        JsonNode ended = world.client().get("/v1/checkouts/c?wait=20");
        assertThat(ended.path("status").asString()).isEqualTo("compensated");

        world.machines().forEach(machine -> machine.setWallErrorMs(0));
        // This leaves a whole period of the feed's reader before the clocks are back where they were.
        time.passMs(600);
        OperationRecord reversal = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.REFUND)
                .findFirst()
                .orElseThrow();
        world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + reversal.id() + "\"}");
        time.passMs(5000);

        assertThat(world.client().get("/v1/late-facts").findValue("booked_at").asString())
                .isLessThan(ended.path("finished_at").asString());
        List<JsonNode> breaks = Trade.readAll(world, "/v1/reconciliation/breaks?after=", "", "breaks");
        assertThat(breaks).extracting(each -> each.path("cause").asString()).containsExactly("under_refunded");
        assertThatCode(() -> new LateFacts(world).checkReversalsAreRepeated(breaks))
                .doesNotThrowAnyException();
    }
}
