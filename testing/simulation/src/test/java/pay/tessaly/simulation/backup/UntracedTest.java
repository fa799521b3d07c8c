package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import tools.jackson.databind.JsonNode;

/** What neither the backup nor any read of the gateway shows. */
class UntracedTest {
    private static final String OTHER_CARD = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_other", "capture": "manual",
             "legs": [{"seller": "a", "amount": 1000}]}""";
    private static final String DESTROYED = "{\"old_nodes\": \"destroyed\"}";

    private static final String HOLDS = "/v1/restore/holds";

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
        assertThat(shop.call("PUT", "/v1/checkouts/c/full-refunds/f", "").status())
                .isEqualTo(409);
        shop.post("c/capture");
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(shop.order("c", Shop.MANUAL, "a").text("status")).isEqualTo("completed");
        assertThat(List.of(
                        shop.refund("c", "a", 100),
                        shop.payOut("a", "p", 5),
                        shop.call("PUT", "/v1/checkouts/c/full-refunds/f", "")))
                .map(reply -> reply.text("code"))
                .containsOnly("old_era");
    }

    @Test
    void aLostHoldThatNobodySendsAgainIsVoided() {
        shop.order("old", Shop.MANUAL, "a");
        shop.backUp();
        shop.order("lost", Shop.MANUAL, "a");
        shop.order("lost-too", Shop.MANUAL, "a");
        shop.order("resent", Shop.MANUAL, "a");
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        assertThat(shop.call("GET", HOLDS + "?gateway=gateway-1", "").text("code"))
                .isEqualTo("not_reconciled");
        shop.order("resent", Shop.MANUAL, "a");
        shop.order("new", Shop.MANUAL, "a");
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);

        assertThat(shop.call("POST", HOLDS, "{\"references\": " + openHolds() + "}")
                        .body()
                        .path("left"))
                .hasSize(1);
        assertThat(openHolds()).hasSize(4);
        assertThat(shop.call("POST", HOLDS, "{\"references\": " + openHolds() + "}")
                        .number("voided"))
                .isOne();
        assertThat(shop.made(OperationType.VOID))
                .map(OperationRecord::checkout)
                .containsExactlyInAnyOrder("lost", "lost-too");
        assertThat(openHolds()).hasSize(3);
        shop.assertBooksAgree();

        shop.refuse("/v1/holds?after=", 404);
        assertThat(shop.call("GET", HOLDS + "?gateway=gateway-1", "").text("code"))
                .isEqualTo("holds_unlisted");
    }

    @ParameterizedTest
    @CsvSource({"false, old_era", "true, id_reused"})
    void andAnOrderThatIsRepeatedAfterAnEarlyFinishDoesNotTakeItUp(boolean saysItIsNew, String code) {
        shop.backUp();
        shop.order("lost", Shop.MANUAL, "a", "b");
        shop.post("lost/legs/a/capture");
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);
        shop.call("POST", HOLDS, "{\"references\": " + openHolds() + "}");
        assertThat(shop.made(OperationType.VOID)).hasSize(1);
        if (saysItIsNew) {
            shop.world.client().claimAllAreNew();
        }

        Reply repeat = shop.order("lost", Shop.MANUAL, "a", "b");

        assertThat(repeat.body().path("code").asString("")).as("%s", repeat).isEqualTo(code);
    }

    @Test
    void anOperatorsListsAreTakenWholeAndInEitherOrder() {
        shop.backUp();
        shop.order("lost", Shop.MANUAL, "a");
        shop.call("PUT", "/v1/checkouts/undone?wait=5", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_decline_second_capture",
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 1000}]}""");
        String reversed = shop.made(OperationType.REFUND).getFirst().seller();
        shop.restoreAndPromote();
        shop.steps.resumeSales("{}");
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);
        shop.refuse("/v1/holds?after=", 404);
        String listed =
                "{\"references\": [\"" + shop.world.placement().orElseThrow().clusterName();

        assertThat(shop.call("POST", HOLDS, listed + ":a:lost::1\"]}").status()).isEqualTo(200);
        assertThat(shop.made(OperationType.VOID))
                .filteredOn(each -> "lost".equals(each.checkout()))
                .hasSize(1);
        assertThat(shop.call("GET", HOLDS + "?gateway=gateway-1", "").text("code"))
                .isEqualTo("holds_unlisted");
        shop.call("POST", HOLDS, "{}");
        assertThat(openHolds()).isEmpty();

        shop.steps.nameKnownGateways();
        assertThat(shop.call("POST", "/v1/restore/pending", listed + ":x:unseen:a:1\"]}")
                        .text("code"))
                .isEqualTo("not_shown");
        shop.steps.require("pending", listed + ":x:undone:" + reversed + ":1\"]}");
        assertThat(open(DESTROYED).text("stage")).isEqualTo("live");
    }

    private JsonNode openHolds() {
        return shop.world.client().get(HOLDS + "?gateway=gateway-1").path("references");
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

        assertThat(shop.call("PUT", "/v1/checkouts/c", OTHER_CARD).text("code")).isEqualTo("id_reused");
        assertThat(shop.order("c", Shop.MANUAL, "a").isSuccess()).isTrue();
    }

    @Test
    void norByAnotherOrderThroughACallbackWithoutMetadata() {
        shop.backUp();
        shop.order("c", Shop.MANUAL, "a");
        recover();
        shop.call("DELETE", "/v1/restore", "");
        shop.world.time().passMs(5000);
        shop.world.client().claimAllAreNew();
        shop.refuse("/v1/authorizations", 502);
        shop.call("PUT", "/v1/checkouts/c?wait=1", OTHER_CARD);

        shop.world.gateway().callBack("""
                {"operation": {"id": "%s", "type": "authorization", "status": "succeeded", "amount": 1000, "currency": "USD",
                 "reference": "%s:a:c::1"}}""".formatted(
                        shop.made(OperationType.AUTHORIZATION).getFirst().id(),
                        shop.world.placement().orElseThrow().clusterName()));

        assertThat(statusOf(shop)).isNotEqualTo("authorized");
    }

    @Test
    void norIsOneThatNamesNoCardByANewOrder() {
        Shop old = new Shop(FeatureLevel.V0_4);
        old.backUp();
        old.order("c", Shop.MANUAL, "a");
        old.world.machines().forEach(Machine::upgrade);
        old.restoreAndPromote();
        old.steps.resume("{}");
        old.world.client().claimAllAreNew();

        assertThat(old.call("PUT", "/v1/checkouts/c", OTHER_CARD).text("code")).isEqualTo("id_reused");
    }

    @Test
    @ExpectedToFail(value = "lost-order-lends-its-hold", withExceptions = AssertionError.class)
    void norByOneThatIsSentAgainWithAnotherCard() {
        Shop old = new Shop(FeatureLevel.V0_4);
        old.backUp();
        old.order("c", Shop.MANUAL, "a");
        old.world.machines().forEach(Machine::upgrade);
        old.restoreAndPromote();

        assertThat(old.call("PUT", "/v1/checkouts/c", OTHER_CARD).text("code")).isEqualTo("id_reused");
    }

    /** The gateway has the same record as if the cancel had come too late, so a restore completes the order. */
    @Test
    void aCancelWhoseVoidNeverLeftIsNotConfirmed() {
        assertThat(cancelWhileTheGatewayTakesNoWrites(shop).status()).isEqualTo(504);
        assertThat(statusOf(shop)).isEqualTo("authorized");
        shop.restoreAndPromote();
        shop.order("c", "", "a");
        shop.steps.resume("{}");

        assertThat(shop.post("c/cancel").text("code")).isEqualTo("already_completed");
    }

    @Test
    void oneThatIsConfirmedStands() {
        cancelWhileTheGatewayTakesNoWrites(shop);
        shop.refuse("/v1/refunds", 502);
        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensating");
        shop.restoreAndPromote();
        shop.order("c", "", "a");
        shop.steps.resume("{}");

        assertThat(shop.post("c/cancel").text("status")).isEqualTo("compensated");
    }

    @Test
    void aTimeoutWhoseVoidNeverLeftIsNotShown() {
        shop.refuse("/v1/captures", 502);
        shop.order("c", "\"timeout_s\": 5,", "a");
        takeNoWrites(shop);
        shop.world.time().passMs(10_000);
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        assertThat(statusOf(shop)).isEqualTo("authorized");

        shop.world.gateway().intercept(_ -> null);
        shop.world.time().passMs(60_000);
        assertThat(statusOf(shop)).isEqualTo("compensated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c/cancel", "c/legs/a/cancel"})
    void norIsTheCancelOfAHoldWithOneLeg(String cancel) {
        shop.order("c", Shop.MANUAL, "a");
        takeNoWrites(shop);

        assertThat(shop.postOnce(cancel).status()).isEqualTo(504);
        assertThat(shop.world.client().get("/v1/checkouts/c").toString())
                .contains("authorized")
                .doesNotContain("canceled");
        assertThat(shop.postOnce("c/capture").status()).isEqualTo(503);
    }

    @Test
    void norThatOfAnOrderWhoseCapturesAnEarlierLeaderMayHaveSent() {
        takeNoWrites(shop);
        shop.order("c", "", "a");
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        shop.world.time().passMs(10_000);

        assertThat(shop.postOnce("c/cancel").status()).isEqualTo(504);
        assertThat(statusOf(shop)).isEqualTo("pending");
        shop.world.gateway().intercept(_ -> null);
        assertThat(shop.post("c/cancel").text("reason")).isEqualTo("canceled");
    }

    @Test
    void norIsADeclinedCapture() {
        shop.refuse("/v1/voids", 502);
        Reply order = shop.call(
                "PUT",
                "/v1/checkouts/c?wait=5",
                OTHER_CARD.replace("tok_other", "tok_decline_capture").replace("manual", "automatic"));

        assertThat(order.body().findValuesAsString("status")).containsExactly("authorized", "pending");
        assertThat(order.body().findValue("decline_code")).isNull();
    }

    @Test
    void aRestoredClusterConfirmsACancelWithoutItsVoidOnlyUntilTheResume() {
        List.of("hidden", "resent", "later").forEach(id -> shop.order(id, Shop.MANUAL, "a"));
        takeNoWrites(shop);
        shop.postOnce("hidden/cancel");
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.await("can_resume");

        assertThat(shop.post("hidden/cancel").text("status")).isEqualTo("compensating");
        assertThat(shop.post("resent/legs/a/cancel").text("status")).isEqualTo("compensating");
        shop.steps.resume("{}");
        takeNoWrites(shop);
        shop.post("later/confirm");
        assertThat(shop.postOnce("later/cancel").status()).isEqualTo(504);
    }

    @Test
    void aChallengeThatTimedOutWithoutAVoidIsNotRevived() {
        assertThat(statusAfterALostTimeout(false)).isEqualTo("compensated");
    }

    /** The gateway has the same record as if it had been passed in time. */
    @Test
    void norIsAManualOneThatWasPassedSinceCaptured() {
        assertThat(statusAfterALostTimeout(true)).isEqualTo("authorized");

        expectOnlyItsShopsWordToCaptureIt();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatWasCanceledBeforeItsAuthorizationAnswered(boolean isInBackup) {
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 20000, \"p99\": 20000}}"));
        shop.refuse("/v1/voids", 502);
        shop.order("c", Shop.MANUAL, "a");
        if (isInBackup) {
            shop.backUp();
        }
        assertThat(shop.postOnce("c/cancel").text("status")).isEqualTo("compensating");
        shop.restoreAndPromote();
        shop.order("c", Shop.MANUAL, "a");
        shop.steps.resumeSales("{}");

        expectOnlyItsShopsWordToCaptureIt();
    }

    private void expectOnlyItsShopsWordToCaptureIt() {
        shop.world.machines().forEach(Machine::kill);
        shop.world.machines().forEach(Machine::start);
        assertThat(shop.call("GET", "/v1/checkouts/c", "").body().has("hold_in_doubt"))
                .isTrue();
        assertThat(shop.post("c/capture").text("code")).isEqualTo("hold_in_doubt");
        assertThat(shop.post("c/legs/a/capture").text("code")).isEqualTo("hold_in_doubt");
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();

        shop.post("c/confirm");
        assertThat(shop.post("c/capture").text("status")).isEqualTo("completed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChallengeInTheBackupThatWasCanceledWithoutAVoidIsNotCharged(boolean isPassedBeforeTheLoss) {
        String page = challenge(challenged(600).replace("manual", "automatic"));
        shop.backUp();
        shop.refuse("/v1/voids", 502);
        assertThat(shop.postOnce("c/cancel").text("status")).isEqualTo("compensating");
        if (isPassedBeforeTheLoss) {
            pass(page);
        }
        recover();
        shop.world.time().passMs(60_000);

        assertThat(statusOf(shop)).isEqualTo("compensated");
        assertThat(shop.made(OperationType.CAPTURE)).isEmpty();
    }

    private static String challenged(int timeoutS) {
        return OTHER_CARD.replace(
                "\"tok_other\"",
                "\"tok_3ds\", \"three_d_secure\": {\"return_url\": \"https://shop.example/\", \"timeout_s\": %d}"
                        .formatted(timeoutS));
    }

    private String challenge(String order) {
        return shop.call("PUT", "/v1/checkouts/c?wait=2", order)
                .body()
                .at("/action/url")
                .asString();
    }

    private void pass(String page) {
        shop.world.gateway().control("POST", URI.create(page).getPath() + "/pass", "");
    }

    private String statusAfterALostTimeout(boolean isPassed) {
        shop.backUp();
        shop.refuse("/v1/voids", 502);
        String page = challenge(challenged(5));
        shop.world.time().passMs(10_000);
        if (isPassed) {
            pass(page);
        }
        shop.restoreAndPromote();
        shop.call("PUT", "/v1/checkouts/c", challenged(5));
        shop.steps.resumeSales("{}");
        shop.world.time().passMs(1500);
        return statusOf(shop);
    }

    static Reply cancelWhileTheGatewayTakesNoWrites(Shop shop) {
        shop.backUp();
        shop.world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 1500, \"p99\": 1500}}"));
        shop.order("c", "", "a");
        takeNoWrites(shop);
        return shop.postOnce("c/cancel");
    }

    private static void takeNoWrites(Shop shop) {
        shop.world.gateway().intercept(request -> request.method().equals("POST") ? Shop.DOWN : null);
    }

    private static String statusOf(Shop shop) {
        return shop.call("GET", "/v1/checkouts/c?wait=1", "").text("status");
    }
}
