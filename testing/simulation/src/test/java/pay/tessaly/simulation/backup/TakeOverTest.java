package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.store.LostOrders;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** A restore from the archive forgets nothing, and so has none of the faults of {@link UntracedTest}. Nothing is sent again. */
class TakeOverTest {
    private final Shop shop = new Shop();
    private final World world = shop.world;
    private final ArchiveOperator operator = new ArchiveOperator(world);

    @BeforeEach
    void turnTheArchiveOn() {
        Enabling.atOnce(world);
    }

    @Test
    void aPendingPayoutIsNotPaidAgain() {
        shop.sell("c", "a");
        world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        assertThat(shop.payOut("a", "first", 1).text("status")).isEqualTo("pending");
        loseAllAndRestore();

        assertThat(shop.payOut("a", "second", 5).text("reason")).isEqualTo("insufficient_funds");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void aCanceledLegIsNotCaptured() {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.post("c/legs/b/cancel");
        loseAllAndRestore();

        assertThat(shop.post("c/legs/b/capture").status()).isEqualTo(409);
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    @Test
    void aRejectedOrderIsNotCharged() {
        shop.refuse("/v1/authorizations", 422);
        shop.order("c", "", "a");
        world.time().passMs(60_000);
        loseAllAndRestore();

        assertThat(shop.order("c", "", "a").text("status")).isEqualTo("compensated");
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    @Test
    void aCancelWhoseVoidNeverLeftStands() {
        assertThat(UntracedTest.cancelWhileTheGatewayTakesNoWrites(shop).status())
                .isEqualTo(504);
        loseAllAndRestore();

        assertThat(shop.call("GET", "/v1/checkouts/c?wait=9", "").text("status"))
                .isEqualTo("compensated");
        assertThat(shop.made(OperationType.REFUND)).hasSize(1);
    }

    @Test
    void aCaptureThatFailedStaysUndone() {
        shop.sell("c", "a", "b");
        shop.failLate(OperationType.CAPTURE);
        loseAllAndRestore();

        assertThat(List.of(shop.payable("a"), shop.payable("b"))).containsExactlyInAnyOrder(0L, 1000L);
    }

    @Test
    void whatOperatorsHadSetIsAsItWas() {
        List<String> received = new ArrayList<>();
        world.receiveWebhooks((request, respond) -> {
            received.add(String.valueOf(request.headers().get("webhook-id")));
            respond.accept(new Response(204, Headers.NONE, new byte[0]));
        });
        require(
                "PUT",
                "/v1/webhooks/shop",
                "{'url': 'http://shop/hooks', 'secret': 'whsec_c3Vic2NyaWJlcnNzdWJzY3JpYmVyczI0'}");
        String sinceWebhook =
                world.client().get("/v1/events?after=now").path("next").asString();
        String kept = require("POST", "/v1/keys", "{'name': 'kept', 'scope': 'read-only'}")
                .text("key");
        String revoked = require("POST", "/v1/keys", "{'name': 'leaked', 'scope': 'read-only'}")
                .text("key");
        shop.sell("c", "a");
        require("DELETE", "/v1/keys/leaked", "");
        require("PUT", "/v1/sellers/a/payout-holds/h", "{'reason': 'a check'}");
        require("PUT", "/v1/payout-schedules/weekly", "{'currency': 'USD', 'every_s': 604800}");
        require("POST", "/v1/intake/refunds/pause", "");
        require(
                "PUT",
                "/v1/sellers/a/adjustments/j",
                "{'debit': 'platform:fees', 'credit': 'seller:a:payable', 'currency': 'USD', 'amount': 5, 'reason': 'goodwill'}");
        List<String> paths = List.of(
                "/v1/keys",
                "/v1/intake",
                "/v1/sellers/a/payout-holds",
                "/v1/payout-schedules/weekly",
                "/v1/sellers/a/adjustments/j",
                "/v1/checkouts/c");
        List<JsonNode> before = paths.stream().map(world.client()::get).toList();
        String cursor =
                world.client().get("/v1/journal?limit=1000").path("next").asString();
        loseAllAndRestore();

        assertThat(paths.stream().map(world.client()::get)).isEqualTo(before);
        assertThat(statusUnder(kept)).isEqualTo(200);
        assertThat(statusUnder(revoked)).isEqualTo(401);
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("failed");
        shop.sell("d", "a");
        assertThat(world.client().get("/v1/journal?after=" + cursor).findValuesAsString("checkout"))
                .containsExactly("d");
        shop.assertBooksAgree();
        assertThat(received.stream().distinct())
                .containsExactlyInAnyOrderElementsOf(world.client()
                        .get("/v1/events?after=" + sinceWebhook)
                        .path("events")
                        .valueStream()
                        .map(event -> event.path("id").asString())
                        .toList());
    }

    @Test
    void aStandbyTakesNoPaymentAndLeavesItsOpenCallsUntilItIsPromoted() {
        shop.order("held", Shop.MANUAL, "a");
        shop.refuse("/v1/captures", 503);
        shop.order("open", "", "a");
        world.machines().forEach(Machine::destroy);
        world.gateway().intercept(_ -> null);
        operator.start(operator.takeOver(() -> {}), 3);
        world.time().passMs(120_000);

        assertThat(once("POST", "/v1/checkouts/held/capture").text("detail")).contains("tpay promote");
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
        operator.promote();
        operator.promote();
        assertThat(shop.call("GET", "/v1/checkouts/open?wait=9", "").text("status"))
                .isEqualTo("completed");
        assertThat(shop.post("held/capture").text("status")).isEqualTo("completed");
        shop.assertBooksAgree();
    }

    @Test
    void onlyOneOfTwoTakeOversIsPromoted() {
        shop.sell("c", "a");
        world.machines().forEach(Machine::destroy);
        ArchiveOperator rival = new ArchiveOperator(world);
        ArchiveOperator.Restored abandoned = rival.takeOver(() -> {});
        loseAllAndRestore();
        shop.sell("d", "a");
        rival.start(abandoned, 3);

        assertThat(rival.tryToPromote().text("code")).isEqualTo("superseded");
        loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(2000);
    }

    /** The store takes 1.5 s for each write, so these reads fall between a commit and its upload. */
    @ParameterizedTest
    @CsvSource({"/v1/checkouts/c, REFUND", "/v1/sellers/b/payouts/p, PAYOUT"})
    void aChangeToAPaymentThatHadEndedIsShownOnlyOnceItIsStored(String path, OperationType change) {
        shop.sell("c", "a", "b");
        shop.payOut("b", "p", 5);
        JsonNode before = world.client().get(path);
        world.store().delay(1500, 1500);
        if (change == OperationType.REFUND) {
            world.client().call("PUT", path + "/refunds/r", "{\"seller\": \"a\", \"amount\": 5}", _ -> {});
        } else {
            String payout = shop.made(change).getFirst().id();
            world.gateway().control("POST", "/sim/failures", "{\"operation\": \"" + payout + "\"}");
        }
        JsonNode shown = before;
        for (int reads = 0; shown.equals(before) && reads < 2000; reads++) {
            world.time().passMs(10);
            shown = world.client().get(path);
        }
        assertThat(shown).isNotEqualTo(before);
        LostOrders.loseAllWithTheirUploads(world);
        world.gateway().intercept(_ -> Shop.DOWN);
        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(world.client().get(path)).isEqualTo(shown);
    }

    @Test
    void anOrderThatIsLostUnansweredHasNoHoldToLeaveOrLend() {
        world.store().delay(1500, 1500);
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "legs": [{"seller": "a", "amount": 1000}]}""";
        world.client().call("PUT", "/v1/checkouts/c", order.formatted("tok_other"), _ -> {});
        world.time().passMs(500);
        LostOrders.loseAllWithTheirUploads(world);
        loseAllAndRestore();
        assertThat(shop.made(OperationType.AUTHORIZATION)).isEmpty();
        assertThat(shop.call("GET", "/v1/checkouts/c", "").status()).isEqualTo(404);
        shop.sell("c", "a");
    }

    private void loseAllAndRestore() {
        world.machines().forEach(Machine::destroy);
        world.gateway().intercept(_ -> null);
        world.gateway().setWeather(Weather.INSTANT);
        operator.start(operator.takeOver(() -> {}), 3);
        operator.promote();
    }

    private Reply require(String method, String path, String json) {
        Reply reply = shop.call(method, path, json.replace('\'', '"'));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply;
    }

    private Reply once(String method, String path) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, path, "", replies::add);
        world.time().passMs(1000);
        return replies.getFirst();
    }

    private int statusUnder(String key) {
        List<Reply> replies = new ArrayList<>();
        world.time().passMs(2000);
        world.client().callWithKey(key, world.anyMachine(), "GET", "/v1/checkouts/c", "", replies::add);
        world.time().passMs(1000);
        return replies.getFirst().status();
    }
}
