package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Machine;
import tools.jackson.databind.JsonNode;

/** A payout run that is made again after a restore, while a payout of its first making is still pending. */
class RepeatedRunTest {
    private final Shop shop = new Shop();

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void givesWayToThePayoutThatTheGatewayHas(boolean leaderCrashes, boolean isFinished) {
        shop.sell("first", "a");
        shop.backUp();
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 200000, \"p99\": 200000}}"));
        run("monday");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        if (isFinished) {
            assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
        }
        shop.sell("second", "a");
        shop.world.gateway().intercept(request -> request.target().contains("run-monday") ? Shop.DOWN : null);
        run("monday");
        if (leaderCrashes) {
            Restarts.ofLeader(shop.world, ShardKinds.LEDGER, "a");
        }
        shop.world.gateway().intercept(_ -> null);
        shop.world.time().passMs(15_000);

        JsonNode payout = shop.world.client().get("/v1/sellers/a/payouts/run-monday");
        assertThat(payout.path("status").asString() + ' ' + payout.path("amount"))
                .isEqualTo("pending 1000");
        assertThat(shop.world.client().get("/v1/payout-runs/monday/unpaid").toString())
                .contains("id_taken");
        run("tuesday");
        shop.world.time().passMs(200_000);
        assertThat(shop.made(OperationType.PAYOUT)).map(OperationRecord::amount).containsExactly(1000L, 1000L);
        assertThat(shop.call("GET", "/v1/sellers/a/payouts/run-monday", "").text("status"))
                .isEqualTo("paid");
        assertThat(shop.call("GET", "/v1/payout-runs/monday", "").text("status"))
                .isEqualTo("completed");
        assertThat(shop.payable("a")).isZero();
        shop.assertBooksAgree();
    }

    @Test
    void itsSummaryCountsThePayoutsOfItsFirstMaking() {
        shop.sell("first", "a", "b");
        shop.backUp();
        run("monday");
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.require("book", "");
        shop.steps.resume("{}");
        shop.sell("second", "a", "c");
        run("monday");

        JsonNode summary = shop.world.client().get("/v1/payout-runs/monday");
        assertThat(shop.world.client().get("/v1/payout-runs/monday/payouts").path("payouts"))
                .hasSize(3);
        assertThat(summary.path("status").asString()).isEqualTo("completed");
        assertThat(summary.at("/paid/amount").asLong()).isEqualTo(3000);
        assertThat(summary.at("/id_taken/amount").asLong()).isEqualTo(1000);
        assertThat(summary.at("/pending/amount").asLong()).isZero();
    }

    @Test
    void alsoThoseThatAreStillPending() {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        run("monday");
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.steps.nameKnownGateways();
        shop.steps.require(
                "pending",
                "{\"references\": [\"" + shop.world.placement().orElseThrow().clusterName() + ":p:a:run-monday:1\"]}");
        shop.steps.require("payouts", "{\"old_nodes\": \"destroyed\"}");
        run("monday");

        assertThat(shop.world
                        .client()
                        .get("/v1/payout-runs/monday")
                        .at("/pending/amount")
                        .asLong())
                .isEqualTo(1000);
        shop.world.time().passMs(500_000);
        JsonNode summary = shop.world.client().get("/v1/payout-runs/monday");
        assertThat(summary.path("status").asString() + ' ' + summary.at("/paid/amount"))
                .isEqualTo("completed 1000");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void andThoseOfARunThatIsCanceledAgain() {
        shop.sell("first", "a");
        shop.backUp();
        run("monday");
        shop.restoreAndPromote();
        run("monday");
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.call("POST", "/v1/payout-runs/monday/cancel", "");
        shop.steps.resume("{}");
        shop.world.time().passMs(5000);

        assertThat(summaryOf("monday")).isEqualTo("canceled, having paid 1000");
    }

    /** Its cancel comes before the provider's list, which alone shows the payout. */
    @Test
    void andThoseThatAreBookedOnlyAfterItsCancel() {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        run("monday");
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        run("monday");
        shop.call("POST", "/v1/payout-runs/monday/cancel", "");
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        shop.steps.nameKnownGateways();
        shop.steps.require(
                "pending",
                "{\"references\": [\"" + shop.world.placement().orElseThrow().clusterName() + ":p:a:run-monday:1\"]}");
        shop.steps.require("payouts", "{\"old_nodes\": \"destroyed\"}");
        shop.world.time().passMs(500_000);

        assertThat(summaryOf("monday")).isEqualTo("canceled, having paid 1000");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void andThoseOfSellersWhoseFirstSaleIsSentAgainAfterIt() {
        shop.sell("first", "a");
        shop.backUp();
        shop.sell("second", "b");
        run("monday");
        shop.restoreAndPromote();
        run("monday");
        shop.order("second", "", "b");
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.steps.resume("{}");
        shop.world.time().passMs(10_000);

        assertThat(summaryOf("monday")).isEqualTo("completed, having paid 2000");
    }

    @Test
    void andTheLaterPartOfABalanceWhoseFirstWasPendingInTheBackup() {
        Shop two = Shop.withTwoGateways();
        for (int gateway = 1; gateway <= 2; gateway++) {
            two.call("PUT", "/v1/checkouts/c" + gateway + "?wait=9", """
                    {"shopper": "u", "currency": "USD", "legs": [{"seller": "a", "amount": 1000}],
                     "payment_methods": [{"gateway": "gateway-%d", "token": "tok"}]}""".formatted(gateway));
        }
        two.world.gateways().forEach(each -> each.setWeather(Weather.parse(Promotion.SLOW_BANK)));
        two.call("PUT", "/v1/payout-runs/monday", "{\"currency\": \"USD\"}");
        two.world.time().passMs(5000);
        two.backUp();
        two.world.gateways().forEach(each -> each.setWeather(Weather.INSTANT));
        two.world.time().passMs(250_000);
        two.restoreAndPromote();
        two.call("POST", "/v1/payout-runs/monday/cancel", "");
        two.steps.nameKnownGateways();
        two.steps.resume("{}");
        two.world.time().passMs(10_000);

        JsonNode summary = two.world.client().get("/v1/payout-runs/monday");
        assertThat(summary.has("finished_at")).isTrue();
        assertThat(summary.at("/paid/amount").asLong()).isEqualTo(2000);
        assertThat(two.payable("a")).isZero();
    }

    @Test
    void aDeclinedPayoutOfItsFirstMakingIsNotReservedBeyondTheBalance() {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"decline_payout\": 1}"));
        run("monday");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.refund("first", "a", 600);
        run("monday");
        shop.world.time().passMs(20_000);

        JsonNode entries = shop.world.client().get("/v1/journal").path("entries");
        assertThat(entries.valueStream()
                        .filter(each -> each.path("kind").asString().equals("payout_reserved")))
                .isNotEmpty()
                .allSatisfy(each ->
                        assertThat(each.at("/postings/0/debit").asLong()).isEqualTo(400));
        assertThat(summaryOf("monday")).isEqualTo("completed, having paid 0");
        run("tuesday");
        assertThat(shop.made(OperationType.PAYOUT)).map(OperationRecord::amount).containsExactly(400L);
        shop.assertBooksAgree();
    }

    private String summaryOf(String run) {
        JsonNode summary = shop.world.client().get("/v1/payout-runs/" + run);
        return summary.path("status").asString() + ", having paid " + summary.at("/paid/amount");
    }

    /** The first making left a stored error under the key, for another amount. */
    @Test
    void itsPayoutEndsThoughItsKeyIsRejectedAndOneCopyIsLost() {
        shop.sell("first", "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        int[] copies = {0};
        shop.world.gateway().intercept(request -> {
            if (request.target().equals("/v1/keys/close")) {
                return new Response(404, Headers.JSON, new byte[0]);
            }
            if (!String.valueOf(request.headers().get("idempotency-key")).endsWith(":run-monday:1")) {
                return null;
            }
            return ++copies[0] == 2 ? Response.NO_ANSWER : new Response(422, Headers.JSON, new byte[0]);
        });

        run("monday");
        shop.world.time().passMs(100_000);

        assertThat(shop.world
                        .client()
                        .get("/v1/payout-runs/monday")
                        .path("status")
                        .asString())
                .isEqualTo("completed");
    }

    @Test
    void andIsPaidWhereThatKeyCanBeClosed() {
        shop.world.gateway().showClosing();
        shop.sell("first", "a");
        shop.backUp();
        shop.sell("lost", "a");
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.world.gateway().intercept(request -> request.target().equals("/v1/keys/close") ? Shop.DOWN : null);
        run("monday");
        shop.restoreAndPromote();
        shop.world.gateway().setWeather(Weather.INSTANT);
        shop.world.gateway().intercept(_ -> null);
        shop.steps.resume("{}");

        run("monday");
        shop.world.time().passMs(20_000);

        assertThat(summaryOf("monday")).isEqualTo("completed, having paid 1000");
    }

    @Test
    void butNotAClientsPayoutFromBefore05ThatHasItsId() {
        Shop old = new Shop(FeatureLevel.V0_4);
        old.sell("first", "a", "b");
        old.payOut("a", "run-monday", 5);
        old.world.machines().forEach(Machine::upgrade);
        old.backUp();
        old.restoreAndPromote();
        old.steps.resume("{}");

        old.call("PUT", "/v1/payout-runs/monday", "{\"currency\": \"USD\"}");
        old.world.time().passMs(5000);

        assertThat(old.world
                        .client()
                        .get("/v1/payout-runs/monday")
                        .at("/paid/amount")
                        .asLong())
                .isEqualTo(1000);
        assertThat(old.world.client().get("/v1/payout-runs/monday/payouts").findValuesAsString("seller"))
                .containsExactly("b");
    }

    @Test
    void aNewRunsRejectedPayoutFailsOnceTheRestoreIsFinished() {
        shop.sell("first", "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        assertThat(shop.call("DELETE", "/v1/restore", "").status()).isEqualTo(200);
        shop.refuse("/v1/payouts", 422);
        run("monday");
        shop.world.time().passMs(55_000);

        assertThat(shop.call("GET", "/v1/sellers/a/payouts/run-monday", "").text("status"))
                .isEqualTo("failed");
        assertThat(shop.call("GET", "/v1/payout-runs/monday", "").text("status"))
                .isEqualTo("completed");
    }

    private void run(String id) {
        assertThat(shop.call("PUT", "/v1/payout-runs/" + id, "{\"currency\": \"USD\"}")
                        .isSuccess())
                .isTrue();
        shop.world.time().passMs(5000);
    }
}
