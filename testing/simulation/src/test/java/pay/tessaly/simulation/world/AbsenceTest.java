package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.gatewaysimulator.model.OperationType.CAPTURE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.json.Json;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What counts as proof that a call made nothing. */
class AbsenceTest extends DoubtWorld {
    private static final String FAR_BEHIND = "\"search_lag_ms\": 100000";
    private static final String HIDDEN = "\"error_500_after\": 1";
    private static final String LOST = "\"drop_request\": 1";

    /** Of all calls that move money, only a capture whose hold allows no second gets a new key after an empty search. */
    private void holdWhereOnlyTheSearchShowsCaptures() {
        world.gateway().allowOneCapture();
        declare(new GatewayProfile(30_000, 2000, false, true));
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}]}""");
        time.passMs(100_000);
    }

    private void capture() {
        world.client().await("POST", CHECKOUT + "/capture", "");
    }

    private void expectOneCapture() {
        assertThat(status(CHECKOUT)).isEqualTo("completed");
        assertThat(world.gateway().operations())
                .as("declined ones too")
                .filteredOn(each -> each.type() == CAPTURE && "order".equals(each.checkout()))
                .hasSize(1);
    }

    private void payOutAndRefund() {
        payOut();
        refund(REFUND);
    }

    private void expectEachOnce() {
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
        assertThat(made(OperationType.REFUND)).hasSize(1);
        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(status(REFUND)).isEqualTo("succeeded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFeedShowsWhatALaggingSearchMisses(boolean failover) {
        breach("\"search_lag_ms\": 20000");
        world.gateway()
                .intercept(request -> isSearch(request)
                                && !request.target().contains(":sale::")
                                && !request.target().contains(":c:sale:")
                        ? json(200, "{\"operations\": []}")
                        : null);
        in(HIDDEN, this::payOutAndRefund);
        time.passMs(3000);
        if (failover) {
            crashLeaders();
        }
        time.passMs(57_000);

        expectEachOnce();
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s,t, noon", "10.00,t"})
    void aRowThatIsNotUnderstoodStillShowsThatSomethingWasMade(String lastCells) {
        time.passMs(100_000);
        String before = world.gateway().settlements();
        breach(FAR_BEHIND);
        in(HIDDEN, this::payOut);
        String[] row = world.gateway().settlements().substring(before.length()).split(",");
        String bad = String.join(",", List.of(row).subList(0, 6)) + ',' + lastCells.formatted(row[6]) + '\n';
        serveFeed(before + bad);
        time.passMs(20_000);
        assertThat(settleAsFailed("p:a:p:1").status()).isEqualTo(409);
        time.passMs(90_000);

        assertThat(made(OperationType.PAYOUT)).hasSize(1);
        assertThat(status(PAYOUT)).isEqualTo("paid");
    }

    @Test
    void anUnknownRowOfAnotherAmountIsNotTakenForTheCalls() {
        in(LOST, this::payOut);
        String before = world.gateway().settlements();
        serveFeed(before
                + "%d,fee_1,attempt_fee,%s:p:a:p:1,,USD,25,t\n"
                        .formatted(
                                before.lines().count(),
                                world.placement().orElseThrow().clusterName()));
        time.passMs(60_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void aRowOfNoOperationHoldsNoProofUp() {
        holdWhereOnlyTheSearchShowsCaptures();
        serveFeedWith("op_none,payout,%s:p:z:none:1,,USD,25,t");
        time.passMs(20_000);
        in("\"error_500_before\": 1", this::capture);
        time.passMs(70_000);

        assertThat(status(CHECKOUT)).isEqualTo("completed");
    }

    @Test
    void theRowBeforeItStillTestsTheSearch() {
        holdWhereOnlyTheSearchShowsCaptures();
        breach(FAR_BEHIND);
        refund(REFUND);
        time.passMs(3000);
        serveFeedWith("op_none,payout,%s:p:z:none:1,,USD,25,t");
        time.passMs(5000);
        in("\"error_500_before\": 1", this::capture);
        time.passMs(80_000);
        assertThat(sent("/v1/captures"))
                .as("while the search misses the refund")
                .isEqualTo(1);

        time.passMs(25_000);
        expectOneCapture();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "op_none,payout,%s:p:a:p:1,,USD,100,t",
                "op_none,payout,%s:p:a:p:1,,USD,n/a,t",
                "op,none,attempt,%s:p:a:p:1,,USD,100,t",
                ",attempt,%s:p:a:p:1,,USD,100,t"
            })
    void anOperatorCanEndAPayoutWhoseRowTheGatewayKeepsDisowning(String row) {
        in("\"error_500_before\": 1", this::payOut);
        serveFeedWith(row);
        time.passMs(300_000);
        settleAsFailed("p:a:p:1");
        time.passMs(200_000);
        assertThat(status(PAYOUT)).isEqualTo("pending");

        time.passMs(130_000);
        settleAsFailed("p:a:p:1");
        time.passMs(45_000);

        assertThat(status(PAYOUT)).isEqualTo("failed");
        assertThat(made(OperationType.PAYOUT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"100", "0.25"})
    void aRowOfTheGatewaysOwnTypeAndIdHoldsNoPayoutUp(String amount) {
        in(LOST, this::payOut);
        serveFeedWith("try_1,attempt,%s:p:a:p:1,,USD," + amount + ",t");
        time.passMs(59_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void norDoesOneForEachTry() {
        StringBuilder feed = new StringBuilder(world.gateway().settlements());
        for (int number = 0; number < 12; number++) {
            feed.append("%d,try_%d,attempt,%s:p:a:p:1,,USD,100,t\n"
                    .formatted(
                            feed.toString().lines().count(),
                            number,
                            world.placement().orElseThrow().clusterName()));
        }
        world.gateway().intercept(request -> isWrite(request) ? json(422, "{}") : pageOf(feed.toString(), request));
        payOut();
        time.passMs(59_000);

        assertThat(status(PAYOUT)).isEqualTo("failed");
    }

    @Test
    void aRowThatIsNotUnderstoodIsReadByItsId() {
        time.passMs(100_000);
        breach("\"search_lag_ms\": 2000000");
        in(HIDDEN, this::payOut);
        serveFeed(world.gateway().settlements().replace(",payout,", ",transfer_out,"));
        time.passMs(30_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void aSearchThatMayLagLongIsTestedOnABusyShardToo() {
        declare(new GatewayProfile(30_000, 20_000, true, true));
        holdWhereOnlyTheSearchShowsCaptures();
        breach(FAR_BEHIND);
        answer(request -> request.target().equals("/v1/captures"), STORED_ERROR);
        capture();
        time.passMs(100);
        heal();
        for (int number = 0; number < 80; number++) {
            order(CHECKOUT + number, "tok");
            time.passMs(1000);
        }

        assertThat(status(CHECKOUT)).as("while the search misses the sales").isEqualTo("authorized");
    }

    /** @param cells those after the seq, with a place for the cluster's name */
    private void serveFeedWith(String cells) {
        String before = world.gateway().settlements();
        serveFeed(before
                + before.lines().count()
                + ','
                + cells.formatted(world.placement().orElseThrow().clusterName())
                + '\n');
    }

    private void serveFeed(String feed) {
        whileAllAreDown(() -> world.gateway().intercept(request -> pageOf(feed, request)));
    }

    /** The nodes forget the rows that they had read. */
    private void whileAllAreDown(Runnable meanwhile) {
        world.machines().forEach(Machine::kill);
        meanwhile.run();
        world.machines().forEach(Machine::start);
    }

    @Test
    void anOldOperationThatShowsProvesNothingWhileTheFeedIsDown() {
        time.passMs(100_000);
        breach(FAR_BEHIND);
        answer(request -> request.target().startsWith("/v1/settlements"), json(502, ""));
        in(HIDDEN, this::payOutAndRefund);
        time.passMs(110_000);

        expectEachOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNewLeaderTestsTheSearchWithTheFeedsLastRow(int stray404s) {
        holdWhereOnlyTheSearchShowsCaptures();
        breach(FAR_BEHIND);
        answer(request -> request.target().equals("/v1/captures"), STORED_ERROR);
        capture();
        time.passMs(1000);
        heal();
        refund(REFUND);
        time.passMs(3000);
        crashLeaders();
        int[] reads = {0};
        answer(request -> request.target().startsWith("/v1/operations/") && reads[0]++ < stray404s, json(404, "{}"));
        time.passMs(80_000);
        assertThat(sent("/v1/captures"))
                .as("while the search misses the refund")
                .isEqualTo(1);

        time.passMs(25_000);
        expectOneCapture();
    }

    @Test
    void aLostReadOfTheFeedDoesNotCostTheMinute() {
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        payOutAndRefund();
        time.passMs(31_000);
        calm();
        time.passMs(15_000);

        expectEachOnce();
    }

    @Test
    void aKeyThatMayBeDroppedIsNotReplayedOnALaggingSearch() {
        time.passMs(100_000);
        breach(FAR_BEHIND + ", \"key_ttl_ms\": 20000");
        in("\"drop_response\": 1", this::payOutAndRefund);
        answer(DoubtWorld::isWrite, Response.NO_ANSWER);
        time.passMs(30_000);
        heal();
        time.passMs(30_000);

        expectEachOnce();
    }

    /** Neither the search nor the feed has it, and nothing else is new enough to show the lag. */
    @Test
    @ExpectedToFail(value = "two-broken-bounds-pay-twice", withExceptions = AssertionError.class)
    void aPendingOperationIsNotMadeAgainWhileTheSearchLagsAndKeysAreDropped() {
        time.passMs(100_000);
        world.client().await("PUT", CHECKOUT, """
                {"shopper": "u", "currency": "USD", "payment_method": "tok_slow_capture", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}, {"seller": "b", "amount": 9000}]}""");
        declare(new GatewayProfile(30_000, 2000, false, true));
        time.passMs(100_000);
        breach(FAR_BEHIND + ", \"key_ttl_ms\": 20000");
        in("\"drop_response\": 1", () -> world.client().await("POST", CHECKOUT + "/legs/a/capture", ""));
        answer(DoubtWorld::isWrite, Response.NO_ANSWER);
        time.passMs(21_000);
        heal();
        time.passMs(60_000);

        assertThat(made(CAPTURE))
                .filteredOn(each -> "order".equals(each.checkout()))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, tok", "false, tok", "true, tok_slow_capture", "false, tok_slow_capture"})
    void aCheckoutIsUndoneOnlyWithTheCapturesThatTheSearchMisses(boolean bounds, String token) {
        declare(new GatewayProfile(30_000, 2000, false, bounds));
        time.passMs(100_000);
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}]}""".formatted(token));
        time.passMs(30_000);
        breach("\"search_lag_ms\": 25000");
        in("\"drop_response\": 1", () -> world.client().await("POST", CHECKOUT + "/capture", ""));
        answer(request -> request.target().equals("/v1/captures"), Response.NO_ANSWER);
        world.client().await("POST", CHECKOUT + "/cancel", "");
        time.passMs(1000);
        crashLeaders();
        heal();
        time.passMs(59_000);

        assertThat(status(CHECKOUT)).isEqualTo("compensated");
        assertThat(made(OperationType.REFUND))
                .extracting(OperationRecord::amount)
                .containsExactly(1000L);
    }

    @Test
    void aLegWhoseCaptureNeverArrivedIsCanceledAndNotDeclined() {
        world.client().await("PUT", CHECKOUT + "?wait=5&until=authorized", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "capture": "manual",
                 "legs": [{"seller": "a", "amount": 1000}]}""");
        answer(request -> request.target().equals("/v1/captures"), Response.NO_ANSWER);
        world.client().await("POST", CHECKOUT + "/capture", "");
        world.client().await("POST", CHECKOUT + "/cancel", "");
        time.passMs(1000);
        crashLeaders();
        time.passMs(20_000);

        assertThat(world.client().get(CHECKOUT).findValuesAsString("status"))
                .containsExactly("compensated", "canceled");
    }

    @Test
    void anOperatorsWordDoesNotFailAPayoutThatTheFeedShows() {
        declare(NO_BOUNDS);
        breach("\"error_completes_ms\": 15000");
        in("\"error_500_before\": 1", this::payOut);
        answer(DoubtWorld::isSearch, json(503, "{}"));

        settleAsFailed("p:a:p:1");
        time.passMs(50_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
    }

    @Test
    void norWhileThatPayoutCannotBeRead() {
        time.passMs(100_000);
        breach("\"search_lag_ms\": 2000000");
        answer(request -> request.target().startsWith("/v1/operations/"), json(502, ""));
        in(HIDDEN, this::payOut);

        settleAsFailed("p:a:p:1");
        time.passMs(700_000);
        heal();
        time.passMs(10_000);

        assertThat(status(PAYOUT)).isEqualTo("paid");
    }

    @Test
    void anOperatorsWordWaitsForASearchThatIsAnswered() {
        declare(NO_BOUNDS);
        in("\"error_500_before\": 1", this::payOut);
        answer(DoubtWorld::isSearch, json(503, "{}"));

        settleAsFailed("p:a:p:1");
        time.passMs(50_000);
        assertThat(status(PAYOUT)).isEqualTo("pending");

        heal();
        time.passMs(10_000);
        assertThat(status(PAYOUT)).isEqualTo("failed");
    }

    @Test
    void aWeakerProfileHoldsForAProofThatIsUnderWayAndOutlastsAnotherNodesRestart() {
        world.machines().forEach(machine -> restart(machine, GatewayProfile.STANDARD));
        breach("\"error_completes_ms\": 70000");
        in("\"error_500_before\": 1", this::payOutAndRefund);

        restart(world.machines().get(0), NO_BOUNDS);
        restart(world.machines().get(1), GatewayProfile.STANDARD);
        time.passMs(80_000);

        expectEachOnce();
    }

    /** The first reversal is made unseen, so the gateway declines every later one, and says so by a callback. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReversalsDeclineByCallbackLooksForAnEarlierAttempt(boolean chargebackBetween) {
        long hiddenUntilMs = time.nowMs() + (chargebackBetween ? 45_000 : 10_000);
        world.gateway().intercept(request -> {
            if (time.nowMs() < hiddenUntilMs
                    && isSearch(request)
                    && request.target().contains(":x:")) {
                return json(200, "{\"operations\": []}");
            }
            if (time.nowMs() < hiddenUntilMs && request.target().matches("/v1/settlements.*limit=(?!1$).*")) {
                return new Response(
                        200, Headers.NONE, "seq,id,type,reference,parent,currency,amount\n".getBytes(UTF_8));
            }
            if (!request.target().equals("/v1/refunds")) {
                return null;
            }
            if (chargebackBetween && sent("/v1/refunds") == 1) {
                chargeBackPartOfCapture(request);
            }
            weather(HIDDEN);
            time.afterMs(50, this::calm);
            return request.headers().get("idempotency-key").endsWith(":1") ? null : declineByCallback(request);
        });
        order(CHECKOUT, "tok_decline_second_capture");
        time.passMs(70_000);

        assertThat(status(CHECKOUT)).isEqualTo("compensated");
    }

    private void chargeBackPartOfCapture(Request reversal) {
        JsonNode body = Json.MAPPER.readTree(reversal.body());
        world.gateway().callBack("""
                {"operation": {"id": "op_dispute", "type": "chargeback", "status": "succeeded", "reference": "%s",
                 "amount": 100, "currency": "USD", "parent": "%s"}}""".formatted(
                        body.path("reference").asString().replace(":x:", ":c:"),
                        body.path("capture").asString()));
    }

    private Response declineByCallback(Request refund) {
        ObjectNode operation = (ObjectNode) Json.MAPPER.readTree(refund.body());
        operation
                .put("id", "op_" + requests.size())
                .put("type", "refund")
                .put("currency", "USD")
                .set("parent", operation.path("capture"));
        time.afterMs(
                300, () -> world.gateway().callBack("{\"operation\": " + operation.put("status", "declined") + '}'));
        return json(202, operation.put("status", "pending").toString());
    }
}
