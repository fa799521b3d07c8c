package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** A recovery is complete, and then gets one more payout to search for. The resume must wait for that too. */
class JustBeforeResumeTest {
    private static final String SCHEDULE = "/v1/payout-schedules/often";
    private static final String EVERY_MINUTE = """
            {"currency": "USD", "every_s": 60, "first_at": "2020-01-01T00:00:00Z"}""";
    private static final Weather SLOW_BANK =
            Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 400000, \"p99\": 400000}}");

    private final Shop shop = new Shop();

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 2500", "true, 0", "true, 2500"})
    void aRunOrScheduleIsStartedAgain(boolean isScheduled, long laterMs) {
        String path = isScheduled ? SCHEDULE : "/v1/payout-runs/monday";
        String body = isScheduled ? EVERY_MINUTE : "{\"currency\": \"USD\"}";
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(SLOW_BANK);
        shop.call("PUT", path, body);
        shop.world.time().passMs(130_000);
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.world.time().passMs(laterMs);
        shop.call("PUT", path, body);

        assertThatResumeWaitsForPayout();
    }

    @Test
    void oneThatOverlapsTheResumeWaitsForThePendingPayouts() {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(SLOW_BANK);
        List<String> pending = new ArrayList<>();
        shop.world.gateway().onCall((_, request) -> {
            if (request.target().equals("/v1/payouts")) {
                pending.add(request.headers().get("idempotency-key"));
            }
        });
        shop.call("PUT", SCHEDULE, EVERY_MINUTE);
        shop.world.time().passMs(130_000);
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.call("PUT", SCHEDULE, EVERY_MINUTE);
        shop.world.time().passMs(70_000);
        shop.steps.nameKnownGateways();
        shop.steps.require("pending", "{\"references\": [\"" + pending.getFirst() + "\"]}");
        shop.steps.openPayouts();
        shop.world.time().passMs(70_000);

        assertThat(shop.payable("a")).isZero();
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    /** It is asked for again as soon as it is refused. */
    private void assertThatResumeWaitsForPayout() {
        List<Reply> replies = new ArrayList<>();
        while (replies.isEmpty() || !replies.getLast().isSuccess()) {
            int before = replies.size();
            assertThat(before).isLessThan(1000);
            shop.world.client().call("POST", "/v1/restore/resume", "{}", replies::add);
            shop.world.time().passUntil(() -> replies.size() > before, 60_000);
        }
        assertThat(shop.world.client().get("/v1/sellers/a/payouts").findValuesAsString("status"))
                .containsExactly("pending");
        shop.world.time().passMs(70_000);
        assertThat(shop.payable("a")).isZero();
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }
}
