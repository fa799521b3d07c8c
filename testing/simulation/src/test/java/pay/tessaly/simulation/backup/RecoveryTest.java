package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/** The operator's calls of a recovery, and the cases that the suite {@code lost-history} seldom meets. */
class RecoveryTest {
    private final Shop shop = new Shop();

    @Test
    void onlyWhatIsUnsentCanBeFailedHoweverManyThereAre() {
        List<String> keys = new ArrayList<>();
        for (int number = 100; number < 230; number++) {
            shop.call("PUT", "/v1/checkouts/c" + number, """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok",
                     "legs": [{"seller": "s%d", "amount": 1000}]}""".formatted(number));
            keys.add("s" + number + "/p");
        }
        shop.world.time().passMs(5000);
        shop.refuse("/v1/payouts", 502);
        keys.forEach(key -> shop.payOut(key.replace("/p", ""), "p", 0));
        shop.backUp();
        shop.restoreAndPromote();

        JsonNode first = shop.world.client().get("/v1/restore");
        JsonNode second = shop.world
                .client()
                .get("/v1/restore?after=" + first.path("next").asString());
        assertThat(List.of(first, second))
                .flatMap(page -> page.path("unsent").findValuesAsString("id"))
                .isEqualTo(keys);
        assertThat(fail("p").status()).isEqualTo(422);
        assertThat(fail("s229/p").number("waiting")).isEqualTo(1);

        shop.steps.await("can_resume");
        shop.world.time().passMs(10_000);
        assertThat(fail("s228/p\", \"s228/other").text("code")).isEqualTo("not_unsent");
        fail("s229/p");
        shop.world.time().passMs(1000);
        assertThat(fail("s229/p").body().toString()).isEqualTo("{\"failed\":1,\"waiting\":0}");
        shop.steps.resume("{\"unsent\": \"send\"}");
        shop.world.time().passMs(60_000);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(129).noneMatch(each -> "s229".equals(each.seller()));
        assertThat(fail("s228/p").text("code")).isEqualTo("not_unsent");
    }

    @Test
    void aRefundAndAPayoutWithOneKeyAreFailedApart() {
        shop.sell("x", "x", "y");
        shop.world.gateway().intercept(request -> request.method().equals("POST") ? Shop.DOWN : null);
        shop.refund("x", "y", 100);
        shop.payOut("x", "r", 0);
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.world.time().passMs(10_000);

        assertThat(fail("x/r").status()).isEqualTo(422);
        assertThat(fail("refund:x/r").status()).isEqualTo(200);
        shop.world.time().passMs(1000);
        shop.steps.resume("{\"unsent\": \"send\"}");
        shop.world.time().passMs(60_000);
        assertThat(shop.made(OperationType.REFUND)).isEmpty();
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void theIdOfALostBreakOrLateFactNamesNoOther() {
        shop.sell("old", "old");
        shop.refund("old", "old", 1000);
        shop.backUp();
        shop.sell("new", "new");
        shop.refund("new", "new", 1000);
        shop.chargeBack("new");
        shop.chargeBack("old");
        String lost = breakOf("new");
        String lostFact = lateFacts("").findValuesAsString("id").getFirst();
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(lateFacts(lostFact).path("code").asString()).isEqualTo("cursor_lost");
        assertThat(lateFacts(lateFacts("").findValuesAsString("id").getFirst()).path("late_facts"))
                .isEmpty();
        assertThat(chargeToSeller(lost).status()).isEqualTo(404);
        assertThat(shop.call("GET", lost, "").status()).isEqualTo(404);
        assertThat(shop.payable("old")).isZero();
        assertThat(chargeToSeller(breakOf("old")).status()).isEqualTo(200);
        assertThat(shop.payable("old")).isEqualTo(-1000);
    }

    private JsonNode lateFacts(String after) {
        return shop.call("GET", "/v1/late-facts?after=" + after, "").body();
    }

    private String breakOf(String checkout) {
        String breaks = "/v1/reconciliation/breaks";
        return shop.world
                .client()
                .get(breaks)
                .path("breaks")
                .valueStream()
                .filter(each -> each.path("checkout").asString().equals(checkout))
                .map(each -> breaks + '/' + each.path("id").asString())
                .findFirst()
                .orElseThrow();
    }

    private Reply chargeToSeller(String path) {
        return shop.call("POST", path + "/resolve", "{\"resolution\": \"seller\", \"note\": \"ticket\"}");
    }

    private Reply fail(String ids) {
        return shop.call("POST", "/v1/restore/fail", "{\"ids\": [\"" + ids + "\"]}");
    }

    @Test
    void aSellerStaysHeldUntilTheLastLossIsDealtWith() {
        List<String> checkouts = List.of("c", "d");
        checkouts.forEach(id -> shop.sell(id, "a", "b"));
        shop.backUp();
        List<Request> refunds = new ArrayList<>();
        shop.world.gateway().onCall((_, request) -> {
            if (request.target().equals("/v1/refunds")) {
                refunds.add(request);
            }
        });
        checkouts.forEach(id -> shop.refund(id, "a", 400));
        refunds.forEach(request -> shop.world.gateway().repeat(request, "twin-" + refunds.indexOf(request)));
        shop.restoreAndPromote();
        shop.steps.await("can_resume");
        shop.steps.book();
        assertThat(shop.steps.resume("{}").body().path("overstated").toString()).isEqualTo("[\"a\"]");
        shop.world.time().passMs(30_000);

        String holds = "/v1/sellers/a/payout-holds";
        String hold =
                holds + '/' + shop.world.client().get(holds).at("/holds/0/id").asString();
        JsonNode breaks = shop.world.client().get("/v1/reconciliation/breaks").path("breaks");
        assertThat(breaks).hasSize(2);
        for (JsonNode open : breaks) {
            assertThat(shop.call("DELETE", hold, "").text("code")).isEqualTo("loss_unbooked");
            Reply resolved = shop.call(
                    "POST",
                    "/v1/reconciliation/breaks/" + open.path("id").asString() + "/resolve",
                    "{\"resolution\": \"write_off\", \"note\": \"n\", \"version\": " + open.path("version") + '}');
            assertThat(resolved.isSuccess()).as("%s", resolved).isTrue();
        }
        assertThat(shop.call("DELETE", hold, "").text("status")).isEqualTo("released");
    }

    @Test
    void aNewLeaderDoesNotWaitAgain() {
        List.of("c", "d").forEach(id -> shop.order(id, Shop.MANUAL, "a"));
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.await("can_resume");

        Restarts.ofLeader(shop.world, ShardKinds.CHECKOUT, "c");
        long startMs = shop.world.time().nowMs();
        assertThat(shop.post("c/capture").text("code")).isEqualTo("never_made");
        shop.steps.resume("{}");
        Restarts.ofLeader(shop.world, ShardKinds.CHECKOUT, "d");
        assertThat(shop.post("d/capture").text("status")).isEqualTo("completed");
        assertThat(shop.world.time().nowMs() - startMs).isLessThan(60_000);
    }

    @Test
    void aHoldIsLookedUpEvenAfterTheLastStep() {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        shop.post("c/cancel");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.call("DELETE", "/v1/restore", "");
        Restarts.ofLeader(shop.world, ShardKinds.CHECKOUT, "c");

        assertThat(shop.post("c/capture").text("code")).isEqualTo("already_compensated");
    }

    @Test
    void whatTheGatewayTookIsBookedBehindAChargeback() {
        shop.sell("c", "a");
        shop.sell("d", "b");
        shop.backUp();
        shop.refund("c", "a", 600);
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.payOut("b", "p", 1);
        shop.world.gateway().setWeather(Weather.INSTANT);
        List.of("c", "d").forEach(shop::chargeBack);
        shop.restoreAndPromote();
        shop.world.time().passMs(10_000);

        assertThat(shop.refund("c", "a", 600).text("status")).isEqualTo("succeeded");
        assertThat(shop.payOut("b", "p", 0).text("status")).isEqualTo("pending");
    }

    @Test
    void keysThatWereSpoiledUnderAnotherReasonHoldNoUndoingUp() {
        shop.backUp();
        shop.world
                .gateway()
                .intercept(request -> new String(request.body(), UTF_8).contains(":c:c:b:") ? Shop.DOWN : null);
        shop.order("c", "", "a", "b");
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.postOnce("c/cancel");
        shop.restoreAndPromote();
        shop.order("c", "", "a", "b");
        shop.steps.resume("{}");

        assertThat(shop.call("GET", "/v1/checkouts/c?wait=9", "").text("status"))
                .isEqualTo("compensated");
        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
    }

    @Test
    void norDoTheyHoldUpAVoidThatIsDecidedLater() {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        shop.post("c/cancel");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.post("c/confirm");
        shop.post("c/legs/a/capture");
        shop.post("c/legs/b/cancel");

        assertThat(shop.call("GET", "/v1/checkouts/c?wait=9", "").text("status"))
                .isEqualTo("completed");
    }

    @Test
    void withoutBoundsAnEmptySearchIsNotCalledProof() {
        shop.backUp();
        shop.world.machines().forEach(machine -> machine.declare(new GatewayProfile(30_000, 2000, true, false)));
        shop.restoreAndPromote();
        shop.steps.await("can_fail");

        assertThat(shop.order("c", "", "a").text("code")).isEqualTo("not_shown");
    }

    @Test
    void aChargebackBeforeTheResumeStopsAReversalThatWaits() {
        shop.backUp();
        shop.world
                .gateway()
                .intercept(request -> new String(request.body(), UTF_8).contains(":c:c:b:") ? Shop.DOWN : null);
        shop.order("c", "", "a", "b");
        shop.restoreAndPromote();
        shop.order("c", "", "a", "b");
        shop.steps.await("can_resume");
        shop.chargeBack("c");
        shop.steps.resume("{}");

        assertThat(shop.call("GET", "/v1/checkouts/c?wait=9", "").text("status"))
                .isEqualTo("compensated");
        assertThat(shop.made(OperationType.REFUND)).isEmpty();
    }
}
