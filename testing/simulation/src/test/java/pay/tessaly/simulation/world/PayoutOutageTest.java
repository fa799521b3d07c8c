package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.engine.json.Json;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.fault.Probe;
import tools.jackson.databind.JsonNode;

/** The gateway's payout service is down, and the rest of it is well. */
class PayoutOutageTest extends DoubtWorld {
    private static final int PAYOUTS = 600;

    @Test
    void aStoredErrorShowsThatTheServiceIsBack() {
        Map<String, String> firstKeys = new HashMap<>();
        long backAtMs = time.nowMs() + 25_000;
        world.gateway().intercept(request -> {
            if (!isPayout(request)) {
                return null;
            }
            String key = request.headers().get("idempotency-key");
            String reference =
                    Json.MAPPER.readTree(request.body()).path("reference").asString();
            boolean isSpoiled = firstKeys.computeIfAbsent(reference, _ -> key).equals(key);
            if (time.nowMs() < backAtMs) {
                return json(503, "{}");
            }
            return isSpoiled ? STORED_ERROR : null;
        });
        payOutMany();

        time.passMs(backAtMs + 60_000 - time.nowMs());

        assertThat(firstKeys).hasSize(PAYOUTS);
        assertThat(made(OperationType.PAYOUT)).isEmpty();
        JsonNode stuck = world.client().get("/v1/stuck-transfers?limit=500");
        assertThat(stuck.path("total").asInt()).isEqualTo(PAYOUTS);
        assertThat(stuck.findValuesAsString("cause")).containsOnly("needs_operator");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoseThatAwaitAnOperatorLeaveASmallGatewayToNewOnes(boolean doLeadersCrash) {
        answer(PayoutOutageTest::isPayout, STORED_ERROR);
        payOutMany();
        time.passMs(60_000);
        assertThat(world.client()
                        .get("/v1/stuck-transfers?for_s=0")
                        .path("total")
                        .asInt())
                .isEqualTo(PAYOUTS);
        heal();
        world.watchGateway();
        world.gateway().state("{\"rate\": 30}");
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(120_000);
        if (doLeadersCrash) {
            crashLeaders();
            time.passMs(10_000);
        }
        List<Integer> statuses = new ArrayList<>();

        for (int number = 0; number < 10; number++) {
            world.client()
                    .call(
                            "PUT",
                            PAYOUT + "new" + number,
                            "{\"currency\": \"USD\", \"amount\": 1}",
                            reply -> statuses.add(reply.status()));
            time.passMs(1000);
        }
        time.passMs(5000);

        assertThat(statuses).hasSize(10).containsOnly(202);
        assertThat(made(OperationType.PAYOUT)).hasSize(10);
        settleAsFailed("p:a:p7:1");
        time.passMs(60_000);
        assertThat(status(PAYOUT + 7)).isEqualTo("failed");
    }

    @Test
    void aCanaryDoesNotShowThatTheServiceIsBack() {
        long refusedFromMs = time.nowMs() + 15_000;
        world.gateway()
                .intercept(request -> isPayout(request) ? json(time.nowMs() < refusedFromMs ? 504 : 503, "{}") : null);
        payOutMany();
        List<Integer> statuses = new ArrayList<>();

        for (int sale = 0; sale < 600; sale++) {
            world.client().call("PUT", "/v1/checkouts/c" + sale, Probe.CHECKOUT, reply -> statuses.add(reply.status()));
            time.passMs(100);
        }

        assertThat(statuses).hasSizeGreaterThan(590).doesNotContain(429);
    }

    private static boolean isPayout(Request request) {
        return request.target().equals("/v1/payouts");
    }

    private void payOutMany() {
        for (int number = 0; number < PAYOUTS; number++) {
            world.client().insist("PUT", PAYOUT + number, "{\"currency\": \"USD\", \"amount\": 1}", _ -> {});
        }
    }
}
