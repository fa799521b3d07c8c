package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;

/** What neither the backup nor any read of the gateway shows. */
class UntracedTest {
    private static final String DESTROYED = "{\"old_nodes\": \"destroyed\"}";

    private final Shop shop = new Shop();

    @Test
    void aPendingPayoutThatNobodyNamesIsNotPaidAgain() {
        shop.sell("c", "a");
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.payOut("a", "first", 1);
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        List<Reply> second = new ArrayList<>();

        shop.world
                .client()
                .insist(
                        "PUT",
                        "/v1/sellers/a/payouts/second",
                        "{\"currency\": \"USD\", \"amount\": 1000}",
                        second::add);
        shop.world.client().insist("PUT", "/v1/payout-runs/run", "{\"currency\": \"USD\"}", _ -> {});
        assertThat(shop.call("DELETE", "/v1/restore", "")
                        .body()
                        .path("searching")
                        .asBoolean())
                .isTrue();
        shop.world.time().passMs(10_000);
        assertThat(second).isEmpty();
        assertThat(open(DESTROYED).text("code")).isEqualTo("gateways_unnamed");
        shop.steps.nameKnownGateways();
        assertThat(open(DESTROYED).text("code")).isEqualTo("pending_unlisted");
        String reference = shop.world.placement().orElseThrow().clusterName() + ":p:a:first:1";
        shop.steps.require("pending", "{\"references\": [\"" + reference + "\"]}");
        assertThat(open(DESTROYED).text("stage")).isEqualTo("live");
        shop.world.time().passMs(10_000);

        assertThat(second).map(reply -> reply.text("status")).containsExactly("failed");
        assertThat(shop.call("GET", "/v1/payout-runs/run", "").text("status")).isEqualTo("completed");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void payoutsWaitWhileAnOldNodeCouldPayToo() {
        shop.sell("c", "a");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.steps.nameKnownGateways();
        shop.steps.require("pending", "{}");

        assertThat(open("{\"old_keys\": [\"" + CardGateway.KEY + "\"]}").text("code"))
                .isEqualTo("old_key_works");
        assertThat(shop.call("POST", "/v1/intake/payouts/resume", "").status()).isEqualTo(409);
        assertThat(open("{\"old_keys\": [\"revoked\"]}").status()).isEqualTo(200);
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
    }

    private Reply open(String body) {
        return shop.call("POST", "/v1/restore/payouts", body);
    }

    @Test
    void aLegWhoseCancelIsNotSentAgainIsNotCaptured() {
        shop.order("c", Shop.MANUAL, "a", "b");
        shop.backUp();
        shop.post("c/legs/b/cancel");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        assertThat(shop.post("c/legs/b/capture").text("code")).isEqualTo("hold_in_doubt");
        assertThat(shop.post("c/capture").text("code")).isEqualTo("hold_in_doubt");
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();

        shop.post("c/legs/b/cancel");
        shop.post("c/confirm");
        shop.order("new", Shop.MANUAL, "a", "b");
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        shop.post("c/legs/a/capture");
        shop.post("new/legs/a/capture");
        assertThat(List.of(shop.payable("a"), shop.payable("b"))).containsExactly(2000L, 0L);
    }

    @Test
    void aRejectedOrderThatIsFirstSentAgainAfterTheResumeIsNotCharged() {
        shop.backUp();
        shop.refuse("/v1/authorizations", 422);
        shop.order("c", "", "a");
        shop.world.time().passMs(60_000);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.client().stayInEra();

        assertThat(shop.order("c", "", "a").text("code")).isEqualTo("old_era");
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);
        assertThat(shop.order("c", "", "a").text("code")).isEqualTo("old_era");

        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    @Test
    void norIsARefundOrPayoutThatHadFailedMade() {
        shop.order("c", Shop.MANUAL, "a");
        shop.backUp();
        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("failed");
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("failed");
        shop.post("c/capture");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.client().stayInEra();

        assertThat(shop.order("c", Shop.MANUAL, "a").text("status")).isEqualTo("completed");
        assertThat(List.of(
                        shop.refund("c", "a", 100),
                        shop.payOut("a", "p", 5),
                        shop.call("PUT", "/v1/checkouts/c/full-refunds/f", "")))
                .map(reply -> reply.text("code"))
                .containsOnly("old_era");
    }

    @Test
    @ExpectedToFail(value = "lost-authorization-stays-on-the-card", withExceptions = AssertionError.class)
    void aLostHoldThatNobodySendsAgainIsVoided() {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(120_000);

        assertThat(shop.made(OperationType.VOID)).hasSize(1);
    }

    /** This client takes up the era that a refusal names, as the Java client does for an id that its process hasn't sent. */
    @Test
    @ExpectedToFail(value = "restore-charges-a-rejected-order", withExceptions = AssertionError.class)
    void norIsARejectedOrderThatARestartedClientRepeatsCharged() {
        shop.backUp();
        shop.refuse("/v1/authorizations", 422);
        shop.order("c", "", "a");
        shop.world.time().passMs(60_000);
        recover();

        assertThat(shop.order("c", "", "a").text("status")).isNotEqualTo("completed");
    }

    @Test
    @ExpectedToFail(value = "restore-silently-drops-traceless-work", withExceptions = AssertionError.class)
    void aSaleWithNoCardPartComesBack() {
        shop.backUp();
        shop.call("PUT", "/v1/checkouts/c?wait=2", """
                {"shopper": "u", "currency": "USD",
                 "legs": [{"seller": "a", "amount": 1000, "funding": [{"source": "gift", "amount": 1000}]}]}""");
        long before = shop.payable("a");
        recover();

        assertThat(shop.payable("a")).isEqualTo(before);
    }

    @Test
    @ExpectedToFail(value = "restore-changes-answers", withExceptions = AssertionError.class)
    void aPayoutThatFailedStillReadsSo() {
        shop.backUp();
        String before = shop.payOut("a", "p", 5).text("status");
        recover();

        assertThat(shop.call("GET", "/v1/sellers/a/payouts/p", "").text("status"))
                .isEqualTo(before);
    }

    private void recover() {
        shop.restoreAndPromote();
        shop.steps.resume("{}");
    }

    @Test
    void aLostHoldIsTakenUpOnlyByAnOrderWithItsCard() {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        String other = """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_other", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}]}""";

        assertThat(shop.call("PUT", "/v1/checkouts/c", other).text("code")).isEqualTo("id_reused");
        assertThat(shop.order("c", Shop.MANUAL, "a").isSuccess()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "restore-completes-unvoided-cancel", withExceptions = AssertionError.class)
    void aCancelWhoseVoidNeverLeftStands() {
        cancelWhileTheGatewayTakesNoWrites(shop, 0);
        shop.restoreAndPromote();
        shop.order("c", "", "a");
        shop.steps.resume("{}");

        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensated");
    }

    /** The client sends the same two requests again in both, so whatever a restore does is wrong for one. */
    @Test
    void butLeavesTheSameRecordAsOneThatCameTooLate() {
        Shop twin = new Shop();

        assertThat(cancelWhileTheGatewayTakesNoWrites(shop, 0).text("status")).isEqualTo("compensating");
        assertThat(cancelWhileTheGatewayTakesNoWrites(twin, 5000).text("code")).isEqualTo("already_completed");
        assertThat(shop.world.gateway().operations())
                .hasSize(2)
                .isEqualTo(twin.world.gateway().operations());
    }

    static Reply cancelWhileTheGatewayTakesNoWrites(Shop shop, long afterMs) {
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1500, \"p99\": 1500}}"));
        shop.order("c", "", "a");
        shop.world.gateway().intercept(request -> request.method().equals("POST") ? Shop.DOWN : null);
        shop.world.time().passMs(afterMs);
        return shop.post("c/cancel");
    }
}
