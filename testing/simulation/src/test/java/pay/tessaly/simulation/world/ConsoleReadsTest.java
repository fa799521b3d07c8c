package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import tools.jackson.databind.JsonNode;

/** The figures and lists that the console shows. */
class ConsoleReadsTest {
    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_6", "V0_7"})
    void aRunCountsItsReturnsOfEveryReleaseAndItsOwnCurrencysSellers(FeatureLevel build) {
        ApiWorld api = new ApiWorld(3, build);
        for (int seller = 0; seller < 6; seller++) {
            api.takes(ApiWorld.order("c" + seller, 1000, "'payment_method':'t'")
                    .replace("'s'", "'s" + seller + "'")
                    .replace("USD", seller < 4 ? "USD" : "EUR"));
        }
        api.takes("PUT /v1/sellers/s0/payouts/single?wait=5 {'currency':'USD','amount':500}");
        api.takes("PUT /v1/payout-runs/r {'currency':'USD'}");
        api.time.passMs(10_000);
        List<OperationRecord> payouts = all(api, OperationType.PAYOUT);
        assertThat(payouts).hasSize(5);
        payouts.subList(0, 3).forEach(payout -> sendBack(api, payout, 100));
        sendBack(api, payouts.get(1), 20);

        api.upgrade();
        sendBack(api, payouts.get(2), 3);
        sendBack(api, payouts.get(3), 400);

        for (JsonNode run : List.of(
                api.takes("GET /v1/payout-runs/r").body(),
                api.takes("GET /v1/payout-runs").body().at("/runs/0"))) {
            assertThat(run.path("returned")).hasToString("{\"count\":3,\"amount\":623}");
            assertThat(run.path("sellers").asInt()).isEqualTo(4);
            assertThat(run.path("sellers_examined").asInt()).isEqualTo(4);
        }
    }

    private static void sendBack(ApiWorld api, OperationRecord payout, long amount) {
        String body = "{\"operation\": \"%s\", \"amount\": %d}".formatted(payout.id(), amount);
        assertThat(api.world
                        .gateway()
                        .control("POST", "/sim/payout-returns", body)
                        .status())
                .isLessThan(300);
        api.time.passMs(15_000);
    }

    private static List<OperationRecord> all(ApiWorld api, OperationType type) {
        return api.world.gateway().operations().stream()
                .filter(each -> each.type() == type)
                .toList();
    }

    @Test
    void aPreviewHasTheSharesThatTheRefundThenGets() {
        ApiWorld api = new ApiWorld();
        api.takes(ApiWorld.order("c", 1000, "'payment_method':'t'")
                .replace(
                        "}]",
                        ",'fee':90,'funding':[{'source':'gift','amount':333},{'source':'coupon','amount':67}]}]"));
        String dispute = "{\"operation\": \"%s\", \"amount\": 450}"
                .formatted(all(api, OperationType.CAPTURE).getFirst().id());
        for (int amount : List.of(1, 77, 130, 7, 335)) {
            if (amount == 130) {
                api.world.gateway().control("POST", "/sim/chargebacks", dispute);
                api.time.passMs(15_000);
            }
            JsonNode preview = api.takes("GET /v1/checkouts/c/refund-preview?amount=" + amount)
                    .body()
                    .at("/legs/0");

            JsonNode refund = api.takes(
                            "PUT /v1/checkouts/c/refunds/r%d?wait=5 {'seller':'s','amount':%<d}".formatted(amount))
                    .body();

            assertThat(refund.path("status").asString()).isEqualTo("succeeded");
            for (String field : List.of("amount", "card_amount", "funding")) {
                assertThat(preview.path(field)).isEqualTo(refund.path(field));
            }
        }
        JsonNode rest = api.takes("GET /v1/checkouts/c/refund-preview").body().at("/legs/0");
        assertThat(rest.path("amount").asInt()).isZero();
        assertThat(rest.path("charged_to_seller").asInt()).isEqualTo(450);
    }

    /** Each shard's index has a full page, and some more in memory. */
    @Test
    void everyWaitingCheckoutIsCountedAndListedOnce() {
        ApiWorld api = new ApiWorld();
        List<String> waiting = new ArrayList<>();
        for (int number = 0; number < 2600; number++) {
            String fields = number % 100 == 0
                    ? "'payment_method':'tok_3ds','three_d_secure':{'return_url':'https://shop.example/back'}"
                    : "'payment_method':'t','capture':'manual'";
            api.takes(ApiWorld.order("c" + number, 9, fields).replace("wait=2", "wait=2&until=action"));
            if (number % 100 == 1) {
                api.takes("POST /v1/checkouts/c" + number + "/capture?wait=2");
            } else {
                waiting.add("c" + number);
            }
        }
        api.time.passMs(2000);

        assertThat(listWaiting(api, 100, () -> {})).containsExactlyInAnyOrderElementsOf(waiting);
        assertThat(api.takes("GET /v1/overview").body().at("/checkouts/waiting").asInt())
                .isEqualTo(waiting.size());
    }

    /** Each challenge is polled twice meanwhile, and some are on a page of the index. */
    @Test
    void theWaitingListHasEachChallengeOnceThoughTheyArePolledBetweenItsPages() {
        ApiWorld api = new ApiWorld();
        List<String> waiting =
                IntStream.range(0, 2200).mapToObj(number -> "c" + number).toList();
        String fields =
                "'payment_method':'tok_3ds','three_d_secure':{'return_url':'https://shop.example/back','timeout_s':3600}";
        waiting.forEach(id -> api.takes(ApiWorld.order(id, 9, fields).replace("wait=2", "wait=2&until=action")));

        assertThat(listWaiting(api, 100, () -> api.time.passMs(3000))).containsExactlyInAnyOrderElementsOf(waiting);
    }

    @Test
    void theWaitingListKeepsAHoldWhoseLegIsCapturedBetweenItsPages() {
        ApiWorld api = new ApiWorld();
        List<String> waiting =
                IntStream.range(0, 20).mapToObj(number -> "c" + number).toList();
        waiting.forEach(id -> api.takes("PUT /v1/checkouts/" + id + "?wait=2&until=authorized"
                + " {'shopper':'u','currency':'USD','payment_method':'t','capture':'manual',"
                + "'legs':[{'seller':'a','amount':9},{'seller':'b','amount':9}]}"));

        assertThat(listWaiting(
                        api,
                        5,
                        () -> waiting.forEach(id -> api.takes("POST /v1/checkouts/" + id + "/legs/a/capture?wait=2"))))
                .containsExactlyInAnyOrderElementsOf(waiting);
    }

    private static List<String> listWaiting(ApiWorld api, int limit, Runnable afterEachPage) {
        List<String> listed = new ArrayList<>();
        String next = "";
        do {
            Reply page = api.takes("GET /v1/waiting-checkouts?limit=" + limit + "&after=" + next);
            page.body()
                    .path("checkouts")
                    .forEach(each -> listed.add(each.path("id").asString()));
            next = page.text("next");
            afterEachPage.run();
        } while (!next.isEmpty());
        return listed;
    }

    @Test
    void anAttemptThatTheGatewayNeverDeclinedIsAbandoned() {
        ApiWorld api = new ApiWorld();
        String retried = ",'retry_until':'" + Instant.ofEpochMilli(Timeline.EPOCH_MS + 3_600_000) + "'";
        String challenged = "'payment_method':'tok_3ds','three_d_secure':{'return_url':'https://shop.example/back'}";
        api.takes(ApiWorld.order("challenged", 9, challenged + retried));
        api.takes(ApiWorld.order("declined", 9, "'payment_method':'tok_decline'" + retried));
        api.takes("POST /v1/checkouts/challenged/cancel?wait=2");
        api.takes("POST /v1/checkouts/declined/cancel?wait=2");

        Map.of("challenged", "abandoned", "declined", "declined").forEach((id, end) -> {
            var timeline = api.takes("GET /v1/checkouts/" + id + "/timeline").body();
            assertThat(timeline.at("/attempts/0/status").asString()).as(id).isEqualTo(end);
            assertThat(timeline.at("/operations/0/status").asString()).as(id).isEqualTo(end);
        });
    }

    /** In an outage a few calls wait very long for their first answer. */
    @Test
    void noStuckCheckoutsAnswerIsSaidNotToBeOverdue() {
        ApiWorld api = new ApiWorld();
        for (int number = 0; number < 1400; number++) {
            if (number == 300) {
                api.world.gateway().setWeather(Weather.parse("{\"silent\": true}"));
            }
            String order = ApiWorld.order("c" + number, 9, "'payment_method':'t'");
            api.send(Client.ADMIN_KEY, api.world.anyMachine(), order.replace("?wait=2", ""));
            api.time.passMs(20);
        }

        assertThat(api.takes("GET /v1/stuck-checkouts?limit=500").body().findValuesAsString("cause"))
                .containsOnly("gateway_not_answering");
    }
}
