package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A void or a reversal that the gateway always declines. */
class FailingUndoingTest extends DoubtWorld {
    @ParameterizedTest
    @ValueSource(strings = {"void", "refund"})
    void isCountedAndListedUntilItEnds(String type) {
        world.gateway()
                .intercept(request -> request.target().equals("/v1/" + type + 's') ? decline(type, request) : null);
        order(CHECKOUT, "tok_decline_second_capture");
        time.passMs(120_000);
        assertThat(status(CHECKOUT)).isEqualTo("compensating");
        for (int second = 0; second < 60; second++) {
            assertThat(counted()).isOne();
            time.passMs(1000);
        }

        crashLeaders();
        time.passMs(20_000);
        assertThat(counted()).isOne();
        assertThat(world.client().get("/v1/stuck-checkouts").toString()).contains("\"order\"");

        heal();
        time.passMs(60_000);
        assertThat(status(CHECKOUT)).isEqualTo("compensated");
        assertThat(counted()).isZero();
    }

    @Test
    @ExpectedToFail(value = "declined-undoing-raises-no-alert", withExceptions = AssertionError.class)
    void itsCheckoutEndsInTime() {
        world.gateway()
                .intercept(request -> request.target().equals("/v1/refunds") ? decline("refund", request) : null);
        order(CHECKOUT, "tok_decline_second_capture");
        time.passMs(60_000);

        assertThat(status(CHECKOUT)).isEqualTo("compensated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"void", "refund"})
    void aSearchFindsTheFirstAttemptAfterOthers(String type) {
        List<Response> declines = new ArrayList<>();
        world.gateway().intercept(request -> {
            if (!request.target().equals("/v1/" + type + 's') || declines.size() == 2) {
                return null;
            }
            declines.add(decline(type, request));
            return declines.getLast();
        });
        order(CHECKOUT, "tok_decline_second_capture");
        time.passMs(60_000);
        assertThat(status(CHECKOUT)).isEqualTo("compensated");

        String first =
                new JsonMapper().readTree(declines.getFirst().body()).path("id").asString();
        assertThat(world.client()
                        .get("/v1/search/checkouts?gateway_operation=" + first)
                        .path("checkouts"))
                .hasSize(1);
    }

    private Response decline(String type, Request request) {
        ObjectNode operation = (ObjectNode) new JsonMapper().readTree(request.body());
        operation.set("parent", operation.get(type.equals("void") ? "authorization" : "capture"));
        operation
                .put("id", "op_" + time.nowMs())
                .put("type", type)
                .put("status", "declined")
                .put("currency", "USD");
        operation.putIfAbsent("amount", operation.numberNode(0));
        return json(200, operation.toString());
    }

    private double counted() {
        return world.machines().stream()
                .flatMap(machine -> world.client()
                        .await(() -> machine, "GET", "/metrics", "")
                        .body()
                        .asString()
                        .lines())
                .filter(line -> line.startsWith("tpay_failing_undoings "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }
}
