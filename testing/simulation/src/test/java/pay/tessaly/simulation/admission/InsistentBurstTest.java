package pay.tessaly.simulation.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Reply;

/** Many requests come at once for a small service, and each that is refused is repeated for half a minute. */
class InsistentBurstTest extends ShopWorld {
    private static final int REQUESTS = 200;
    private static final String REFUND = "{\"seller\": \"s0\", \"amount\": 10}";
    private static final Pattern REFERENCE = Pattern.compile("\"reference\": ?\"([^\"]+)\"");

    private final List<String> inTime = new ArrayList<>();
    private final List<String> late = new ArrayList<>();
    private final Map<String, Long> turnsMs = new HashMap<>();
    private long nextTurnMs;

    InsistentBurstTest() {
        super(6, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {333, 750, 2000})
    void refundsEndInTimeAtAnAdapterThatQueuesThemAndShowsThemAsPending(int everyMs) {
        shop.sell(100, 6000);
        answer(request -> isRefund(request) && isQueued(new String(request.body(), UTF_8)), 409);
        world.gateway().holdAnswers(request -> isRefund(request) ? takeTurn(request, everyMs) - time.nowMs() : 0);
        world.gateway().rewriteAnswers(this::pendingUntilItsTurn);

        insist(i -> new Shop.Call("PUT", refundOf(i), REFUND), ShopWorld::refundOf, "succeeded");
    }

    @ParameterizedTest
    @ValueSource(ints = {6000, 14_000})
    void aFewSlowAnswersOfABankThatKeepsRefundsPendingPassForNoQueue(int slowMs) {
        shop.sell(100, 6000);
        time.passMs(2000);
        answer(request -> isRefund(request) && isQueued(new String(request.body(), UTF_8)), 409);
        world.gateway().holdAnswers(request -> isRefund(request) ? slowOneInTen(request, slowMs) - time.nowMs() : 0);
        world.gateway()
                .rewriteAnswers((request, answer) ->
                        isRefund(request) || request.target().startsWith("/v1/operations") ? pending(answer) : answer);
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            world.client().call("PUT", refundOf(i), REFUND, replies::add);
            time.passMs(75);
        }
        time.passMs(5000);

        assertThat(replies).hasSize(600).filteredOn(reply -> !reply.isSuccess()).hasSizeLessThan(30);
    }

    @Test
    void singlePayoutsKeepAShareBesideARunAtSuchABank() {
        shop.creditSellers(6000);
        Predicate<Request> isPayout = request -> request.target().equals("/v1/payouts");
        answer(request -> isPayout.test(request) && isQueued(new String(request.body(), UTF_8)), 409);
        world.gateway().holdAnswers(request -> isPayout.test(request) ? slowOneInTen(request, 6000) - time.nowMs() : 0);
        world.gateway().rewriteAnswers((_, answer) -> pending(answer));
        assertSinglePayoutsKeepAShare();
    }

    @Test
    void andAtAnAdapterThatQueuesPayouts() {
        shop.creditSellers(6000);
        Predicate<Request> isPayout = request -> request.target().equals("/v1/payouts");
        answer(request -> isPayout.test(request) && isQueued(new String(request.body(), UTF_8)), 409);
        world.gateway().holdAnswers(request -> isPayout.test(request) ? takeTurn(request, 200) - time.nowMs() : 0);
        assertSinglePayoutsKeepAShare();
    }

    @Test
    void andUnderADeclaredRateOfPayouts() {
        shop.creditSellers(6000);
        declare("payout_rate", 5);
        assertSinglePayoutsKeepAShare();
    }

    @Test
    void checkoutsEndInTimeBesideARunAtAnAdapterThatQueuesAllCalls() {
        shop.creditSellers(6000);
        world.gateway().queueBeyond(20);
        world.client().await("PUT", "/v1/payout-runs/r", "{\"currency\": \"USD\"}");
        time.passMs(60_000);

        for (int i = 0; i < 100; i++) {
            String path = "/v1/checkouts/beside" + i;
            send(new Shop.Call("PUT", path, Shop.order(0, 1, "")), path, "completed", time.nowMs());
            time.passMs(500);
        }
        time.passMs(62_000);

        assertThat(inTime).hasSize(100);
    }

    private void assertSinglePayoutsKeepAShare() {
        world.client().await("PUT", "/v1/payout-runs/r", "{\"currency\": \"USD\"}");
        time.passMs(5000);

        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            String path = "/v1/sellers/s5999/payouts/p" + i;
            world.client().call("PUT", path, "{\"currency\": \"USD\", \"amount\": 1}", replies::add);
            time.passMs(400);
        }
        time.passMs(5000);

        assertThat(replies.stream().filter(reply -> reply.status() == 429).count())
                .isLessThan(25);
    }

    private long slowOneInTen(Request request, long slowMs) {
        return turnsMs.computeIfAbsent(
                referenceIn(new String(request.body(), UTF_8)), _ -> time.nowMs() + (time.chance(0.1) ? slowMs : 0));
    }

    @Test
    void aSilentGatewayStillGetsTheBacklogOfAnOutage() {
        shop.sell(100, 3000);
        time.passMs(2000);
        weather("\"silent\": true");
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            world.client().call("PUT", refundOf(i), REFUND, replies::add);
            time.passMs(100);
        }
        time.passMs(5000);

        assertThat(replies).hasSize(100).allMatch(Reply::isSuccess);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 500, 2000})
    void capturesEndInTimeAtAGatewayThatLimitsOnlyThem(int everyMs) {
        String hold = Shop.order(0, 1, "\"capture\": \"manual\",");
        shop.runJob(REQUESTS, i -> new Shop.Call("PUT", "/v1/checkouts/h" + i + "?wait=9&until=authorized", hold));
        takeOneEvery("/v1/captures", everyMs, _ -> true);

        insist(
                i -> new Shop.Call("POST", "/v1/checkouts/h" + i + "/capture", ""),
                i -> "/v1/checkouts/h" + i,
                "completed");
    }

    @Test
    @ExpectedToFail(value = "queued-refunds-outrun-the-slow-start", withExceptions = AssertionError.class)
    void evenIfItTakesOneRefundInFiveSeconds() {
        refundsEndInTimeAtAnAdapterThatQueuesThemAndShowsThemAsPending(5000);
    }

    private static boolean isRefund(Request request) {
        return request.target().equals("/v1/refunds");
    }

    private long takeTurn(Request request, long everyMs) {
        return turnsMs.computeIfAbsent(referenceIn(new String(request.body(), UTF_8)), _ -> {
            nextTurnMs = Math.max(time.nowMs(), nextTurnMs + everyMs);
            return nextTurnMs;
        });
    }

    private boolean isQueued(String json) {
        return time.nowMs() < turnsMs.getOrDefault(referenceIn(json), 0L);
    }

    private static String referenceIn(String json) {
        Matcher reference = REFERENCE.matcher(json);
        return reference.find() ? reference.group(1) : "";
    }

    private Response pendingUntilItsTurn(Request request, Response answer) {
        return request.target().startsWith("/v1/operations") && isQueued(answer.bodyText()) ? pending(answer) : answer;
    }

    private static Response pending(Response answer) {
        byte[] body = answer.bodyText().replace("\"succeeded\"", "\"pending\"").getBytes(UTF_8);
        return new Response(answer.status(), answer.headers(), body);
    }

    private void insist(IntFunction<Shop.Call> calls, IntFunction<String> paths, String finalStatus) {
        time.passMs(3000);
        for (int i = 0; i < REQUESTS; i++) {
            send(calls.apply(i), paths.apply(i), finalStatus, time.nowMs() + 30_000);
        }
        time.passMs(100_000);

        assertThat(late.size()).as("late, beside %s in time", inTime.size()).isZero();
        assertThat(inTime.size()).isGreaterThanOrEqualTo(33);
    }

    private void send(Shop.Call call, String path, String finalStatus, long untilMs) {
        Runnable check = () -> world.client()
                .call("GET", path, "", read -> (read.text("status").equals(finalStatus) ? inTime : late).add(path));
        world.client().call(call.method(), call.target(), call.json(), reply -> {
            if (reply.isSuccess()) {
                time.afterMs(60_000, check);
            } else if (time.nowMs() < untilMs) {
                time.afterMs(1000, () -> send(call, path, finalStatus, untilMs));
            }
        });
    }
}
