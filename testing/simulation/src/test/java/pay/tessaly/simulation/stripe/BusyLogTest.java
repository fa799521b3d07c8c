package pay.tessaly.simulation.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.json.Json;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** At 2,000 sales a second, each second of Stripe's list is 17 pages in a row. Here that is 17 fees, on pages of one. */
class BusyLogTest {
    private static final int PAGES_A_SECOND = 17;

    /** Restarted shards and calls in doubt wait for the log, so its lag is theirs. These are the weathers of faults.json and brownout.json. */
    @ParameterizedTest
    @CsvSource({"150, 1000, 0.03, 0.03, 0.04, 16000", "800, 4000, 0.12, 0.06, 0, 75000"})
    void theLogKeepsUpWhileRequestsAreLost(
            int p50, int p99, double dropped, double late, double errors, long mostLagMs) {
        var time = new Timeline(1, null);
        var world = new World(
                time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 1));
        world.gateway().playStripe();
        world.found();
        world.gateway().rewriteAnswers(BusyLogTest::cutToOne);
        world.gateway().setWeather(Weather.parse("""
                {"latency_ms": {"p50": %d, "p99": %d}, "drop_request": %s, "drop_response": %s,
                 "late": %s, "late_ms": [5000, 20000], "error_500_before": %s}""".formatted(p50, p99, dropped, dropped, late, errors)));
        long worstLagMs = 0;
        for (int second = 0; second < 150; second++) {
            for (int fee = 0; fee < PAGES_A_SECOND; fee++) {
                world.gateway().control("POST", "/sim/fees", "{\"currency\": \"USD\", \"amount\": 1}");
            }
            time.passMs(1000);
            JsonNode status = world.client().get("/v1/reconciliation?refresh=true");
            worstLagMs =
                    second < 30 ? 0 : Math.max(worstLagMs, status.path("lag_ms").asLong(0));
        }
        assertThat(worstLagMs).isBetween(1000L, mostLagMs);
    }

    private static Response cutToOne(Request request, Response answer) {
        if (answer.status() != 200 || !request.target().startsWith("/v1/balance_transactions")) {
            return answer;
        }
        var page = (ObjectNode) Json.MAPPER.readTree(answer.body());
        if (page.path("data").size() > 1) {
            JsonNode newest = page.path("data").path(0);
            page.put("has_more", true).putArray("data").add(newest);
        }
        return new Response(200, answer.headers(), Json.MAPPER.writeValueAsBytes(page));
    }
}
