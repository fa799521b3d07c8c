package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Reply;

/** Payments that can't move take nothing from those that can. */
class StuckPaymentsTest extends ShopWorld {
    private void expectDeadlinesToWork() {
        press(challenge("timely", 600), "pass");
        challenge("gone", 5);
        time.passMs(45_000);

        assertThat(ending("timely")).isEqualTo("completed");
        assertThat(ending("gone")).isEqualTo("compensated timed_out");
    }

    private void keepVoidsRunning(String ofIds) {
        answer(
                request ->
                        String.valueOf(request.headers().get("idempotency-key")).contains(":v:" + ofIds),
                409);
    }

    @Test
    void voidsThatDoNotEndStopNoDeadline() {
        keepVoidsRunning("w");
        challengeMany(1100, 5);
        time.passMs(45_000);
        assertThat(ending("w0")).startsWith("compensating");

        expectDeadlinesToWork();
    }

    @Test
    void lastReadsThatFailStopNoDeadline() {
        List<String> reads = challengeMany(1100, 20).stream()
                .map(waiting -> waiting.body().at("/action/url").asString().replaceFirst(".*/", "/v1/operations/"))
                .toList();
        answer(request -> reads.contains(request.target()), 502);
        time.passMs(25_000);

        expectDeadlinesToWork();
    }

    @Test
    void declinedReversalsStopNoTimeoutOrExpiry() {
        ageHolds(1);
        weather("\"decline_refund\": 1");
        String order = Shop.order(0, 2, "").replace("\"tok\"", "\"tok_decline_second_capture\"");
        shop.runJob(400, i -> new Shop.Call("PUT", "/v1/checkouts/closed" + i, order));
        time.passMs(20_000);
        assertThat(ending("closed0")).startsWith("compensating");

        expectDeadlinesToWork();
        assertThat(ending("h0")).startsWith("compensated");
        assertThat(refund("timely").isSuccess()).isTrue();
    }

    private Reply refund(String checkout) {
        return world.client()
                .await(
                        "PUT",
                        "/v1/checkouts/" + checkout + "/refunds/r?wait=9",
                        "{\"seller\": \"s0\", \"amount\": 10}");
    }

    @ParameterizedTest
    @ValueSource(ints = {503, 502})
    void anOutageOfPayoutsStopsNothingElse(int status) {
        shop.creditSellers(600);
        answer(request -> request.target().equals("/v1/payouts"), status);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");
        shop.expectAccepted(0.99, 20, 90_000, "while payouts are down");
        assertThat(refund("c0").text("status")).isEqualTo("succeeded");
        assertThat(world.client()
                        .await("PUT", "/v1/checkouts/next?wait=2", Shop.order(0, 1, ""))
                        .text("status"))
                .isEqualTo("completed");

        answer(_ -> false, status);
        time.passMs(60_000);
        shop.expectAllCompleted();
        assertThat(world.client().get("/v1/payout-runs/daily").path("status").asString())
                .isEqualTo("completed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/payouts", "/v1/operations/"})
    void aServiceThatRefusesMostCallsStopsNoCheckout(String service) {
        shop.creditSellers(1500);
        front.keepPayoutsPending(true);
        answer(request -> request.target().startsWith(service) && time.chance(0.8), 503);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");

        shop.expectAccepted(0.99, 30, 50_000, "while most of " + service + " is refused");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.02, 0.05, 0.1})
    void straysDoNotLetAHalfDownServiceStopCheckouts(double strays) {
        shop.creditSellers(3000);
        answer(request -> time.chance(request.target().equals("/v1/payouts") ? 0.7 : strays), 503);
        shop.sell(10, 15_000);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");

        shop.expectAccepted(0.97, 10, 90_000, "among strays, while most payouts are refused");
    }

    @Test
    void errorsAmongTheRefusalsOfPayoutsStopNoCheckout() {
        shop.creditSellers(500);
        world.gateway()
                .intercept(request -> request.target().equals("/v1/payouts")
                        ? new Response(time.chance(0.1) ? 400 : 503, Headers.NONE, new byte[0])
                        : null);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");

        shop.expectAccepted(0.99, 10, 60_000, "while payouts are down");
    }

    @Test
    void aLimitOnRefundsAloneSlowsOnlyRefunds() {
        shop.sell(100, 10_000);
        takeOneRefundEvery(125);
        List<Reply> refunds =
                shop.startJob(900, 20, i -> new Shop.Call("PUT", refundOf(i), "{\"seller\": \"s0\", \"amount\": 10}"));
        shop.expectAccepted(0.99, 60, 30_000, "while refunds are at their limit");
        assertThat(refunds.size()).isBetween(150, 899);

        shop.expectAccepted(0.99, 10, 110_000, "while refunds drain");
        shop.expectAll(900, StuckPaymentsTest::refundOf, "succeeded");
    }

    @ParameterizedTest
    @ValueSource(ints = {333, 1000})
    void refundsAreAcceptedOnlyAsFastAsTheirOwnLimitTakesThem(int everyMs) {
        shop.sell(100, 20_000);
        takeOneRefundEvery(everyMs);
        Refunds refunds = askForRefunds(1800, 50);
        shop.expectAccepted(0.99, 5, 160_000, "while refunds are at their limit");

        refunds.expectNoneLate();
        assertThat(refunds.made()).hasSizeGreaterThan(60_000 / everyMs);
    }

    @Test
    void theirLimitShowsThoughNewRefundsTakeEachTurnAtFirst() {
        shop.sell(100, 6000);
        Set<String> tried = new HashSet<>();
        long newOnlyUntilMs = time.nowMs() + 14_000;
        takeOneRefundEvery(500, request -> tried.add(keyOf(request)) || time.nowMs() > newOnlyUntilMs);
        Refunds refunds = askForRefunds(600, 50);
        shop.sell(5, 100_000);

        refunds.expectNoneLate();
    }

    @Test
    void theirLimitShowsAtANodeWithoutCheckouts() {
        shop.sell(100, 20_000);
        time.passMs(20_000);
        takeOneRefundEvery(345);
        Refunds refunds = askForRefunds(1800, 50);
        time.passMs(160_000);

        refunds.expectNoneLate();
    }

    @Test
    void refundsThatComeBeforeTheirDeclaredLimitShowsEndInTime() {
        declare("refund_rate", 1);
        refundsThatComeBeforeTheirLimitShowsEndInTime();
    }

    @Test
    void refundsThatComeBeforeTheirLimitShowsEndInTime() {
        shop.sell(100, 6000);
        takeOneRefundEvery(1000);
        Refunds refunds = askForRefunds(200, 0);
        shop.sell(5, 70_000);

        refunds.expectNoneLate();
    }

    @Test
    void aBurstOfRefundsEndsInTimeThoughCommitsAreSlow() {
        world.wires().setDistance((_, _) -> 110);
        refundsThatComeBeforeTheirLimitShowsEndInTime();
    }

    @Test
    void aBurstOfRefundsIsTakenWholeAtAGatewayWithRoom() {
        shop.sell(100, 6000);
        Refunds refunds = askForRefunds(200, 0);
        time.passMs(70_000);

        assertThat(refunds.made()).hasSize(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000})
    void alsoIfItsAnswersAreSlow(int latencyMs) {
        shop.sell(100, 6000);
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(latencyMs)));
        Refunds refunds = askForRefunds(200, 0);
        time.passMs(70_000);

        assertThat(refunds.made().size()).isEqualTo(200);
    }

    @Test
    void aBurstOfRefundsEndsInTimeThoughItsRefusalsAreSlow() {
        shop.sell(100, 6000);
        takeOneRefundEvery(1000);
        world.gateway().delayIntercepted(1500);
        Refunds refunds = askForRefunds(300, 10);
        shop.sell(5, 75_000);

        refunds.expectNoneLate();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 20})
    void andAtAGatewayThatQueuesThem(int perS) {
        shop.sell(100, 6000);
        time.passMs(2000);
        world.gateway().queueBeyond(perS);
        Refunds refunds = askForRefunds(300, 10);
        time.passMs(75_000);

        refunds.expectNoneLate();
    }

    @Test
    void andAtAnAdapterThatSaysTheyAreStillRunningUntilTheirTurn() {
        shop.sell(100, 6000);
        Map<String, Long> turnsMs = new HashMap<>();
        long firstMs = time.nowMs() + 5000;
        answer(
                request -> request.target().equals("/v1/refunds")
                        && time.nowMs()
                                < turnsMs.computeIfAbsent(keyOf(request), _ -> firstMs + 1000L * turnsMs.size()),
                409);
        Refunds refunds = askForRefunds(300, 100);
        time.passMs(100_000);

        refunds.expectNoneLate();
    }

    @Test
    void requestsThatOpenNoCallHoldNoRoom() {
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            world.client()
                    .call("PUT", "/v1/sellers/s/payouts/p" + i, "{\"currency\": \"USD\", \"amount\": 5}", replies::add);
            time.passMs(7);
        }
        time.passMs(5000);

        assertThat(replies).hasSize(300).map(Reply::status).containsOnly(200);
    }

    private static String keyOf(Request request) {
        return String.valueOf(request.headers().get("idempotency-key"));
    }

    @Test
    void refundsThatAreAlwaysRefusedKeepNoOthersOutAmongStrays() {
        shop.sell(100, 4000);
        time.passMs(2000);
        answer(
                request -> request.target().equals("/v1/refunds")
                        && (String.valueOf(request.headers().get("idempotency-key"))
                                        .contains(":stuck")
                                || time.chance(0.1)),
                503);
        String terms = "{\"seller\": \"s0\", \"amount\": 10}";
        shop.startJob(45, 20, i -> new Shop.Call("PUT", "/v1/checkouts/c" + i + "/refunds/stuck", terms));
        time.passMs(10_000);
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 180; i++) {
            world.client().call("PUT", refundOf(100 + i), terms, replies::add);
            time.passMs(333);
        }

        assertThat(replies).filteredOn(reply -> reply.status() == 429).isEmpty();
    }

    @Test
    void aBurstOfThemKeepsAFlowOfOthersOutOnlyUntilTheLaneStandsStill() {
        shop.sell(100, 4000);
        time.passMs(2000);
        answer(
                request -> request.target().equals("/v1/refunds")
                        && (keyOf(request).contains(":stuck") || time.chance(0.1)),
                503);
        String terms = "{\"seller\": \"s0\", \"amount\": 10}";
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 180; i++) {
            world.client().call("PUT", refundOf(100 + i), terms, replies::add);
            for (int stuck = 0; i == 30 && stuck < 45; stuck++) {
                world.client().call("PUT", "/v1/checkouts/c" + stuck + "/refunds/stuck", terms, _ -> {});
            }
            time.passMs(333);
        }

        assertThat(replies.stream().filter(reply -> reply.status() == 429).count())
                .as("three come in a second")
                .isLessThanOrEqualTo(18);
    }

    @Test
    void anOutageOfRefundsStopsNoCheckout() {
        shop.sell(100, 3000);
        time.passMs(2000);
        answer(request -> request.target().equals("/v1/refunds"), 503);
        List<Reply> refunds = shop.startJob(
                300,
                20,
                i -> new Shop.Call(
                        "PUT", "/v1/checkouts/c" + i + "/refunds/r", "{\"seller\": \"s0\", \"amount\": 10}"));
        shop.expectAccepted(0.99, 20, 60_000, "while refunds are down");
        assertThat(refunds).hasSize(300);

        answer(_ -> false, 503);
        time.passMs(20_000);
        shop.expectAll(300, i -> "/v1/checkouts/c" + i + "/refunds/r", "succeeded");
    }

    @Test
    void refusedReadsStopNoCheckout() {
        shop.creditSellers(300);
        front.keepPayoutsPending(true);
        world.client().await("PUT", "/v1/payout-runs/daily", "{\"currency\": \"USD\"}");
        challengeMany(500, 20);
        time.passMs(10_000);
        answer(request -> request.target().startsWith("/v1/operations/"), 503);
        shop.expectAccepted(0.99, 20, 60_000, "while reads are down");

        answer(_ -> false, 503);
        time.passMs(10_000);
        shop.expectAll(500, i -> "/v1/checkouts/w" + i, "compensated");
    }

    @Test
    void holdsThatWaitForTheirVoidsStopNoDeadline() {
        expireHoldsAtASmallGateway(3000);
    }

    @Test
    void overTenThousandHoldsThatWaitForTheirVoidsStopNoDeadline() {
        expireHoldsAtASmallGateway(12_000);
    }

    private void expireHoldsAtASmallGateway(int holds) {
        ageHolds(holds);
        front.limit(20);
        time.passMs(50_000);

        expectDeadlinesToWork();
    }
}
