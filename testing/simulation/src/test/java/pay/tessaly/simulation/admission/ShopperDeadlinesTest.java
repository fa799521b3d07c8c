package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;

/** A shopper's checkout ends rightly and within the minute, however busy the gateway or slow the commits. */
class ShopperDeadlinesTest extends ShopWorld {
    @Test
    void deadlinesFireWhileEveryCommitIsSlow() {
        world.wires().setDistance((_, _) -> 90);
        shop.sell(100, 5000);
        String payableAt =
                Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + 10_000).toString();
        world.client()
                .await(
                        "PUT",
                        "/v1/checkouts/deferred",
                        Shop.order(7, 1, "").replace("1000", "1000, \"payable_at\": \"" + payableAt + '"'));
        challenge("gone", 10);
        press(challenge("timely", 600), "pass");
        List<String> seen = new ArrayList<>();
        time.afterMs(40_000, () -> {
            for (String id : List.of("gone", "timely")) {
                world.client().insist("GET", "/v1/checkouts/" + id, "", reply -> seen.add(reply.text("status")));
            }
            world.client()
                    .insist(
                            "GET",
                            "/v1/sellers/s7/pending-funds",
                            "",
                            reply -> seen.addAll(reply.body().findValuesAsString("status")));
        });
        shop.sell(200, 45_000);

        assertThat(seen).containsExactlyInAnyOrder("compensated", "completed");
    }

    @Test
    void challengesAndHoldsEndWhileASaleFillsTheGateway() {
        ageHolds(20);
        front.limit(100);
        List<Reply> waiting = challengeMany(200, 25);
        List<Reply> patient =
                shop.runJob(100, i -> new Shop.Call("PUT", "/v1/checkouts/p" + i + "?wait=9", challenged(1, 600)));
        patient.forEach(each -> press(each, "pass"));
        List<String> seen = new ArrayList<>();
        time.afterMs(58_000, () -> {
            waiting.forEach(each -> read(each.text("id"), seen));
            patient.forEach(each -> read(each.text("id"), seen));
            read("h19", seen);
        });
        assertThat(shop.sell(150, 60_000).acceptedShare()).isBetween(0.1, 0.5);

        assertThat(seen).hasSize(301).containsOnly("w compensated", "p completed", "h compensated");
    }

    private void read(String id, List<String> into) {
        world.client()
                .insist("GET", "/v1/checkouts/" + id, "", reply -> into.add(id.charAt(0) + " " + reply.text("status")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAsManyShoppersAreTakenAsCanAllPassAtOnce(boolean leaderCrashes) {
        front.limit(100);
        if (leaderCrashes) {
            int shard = world.placement()
                    .orElseThrow()
                    .shards(ShardKinds.CHECKOUT)
                    .getFirst()
                    .id();
            time.afterMs(
                    9000,
                    () -> world.machines().stream()
                            .filter(each -> each.leads(shard))
                            .toList()
                            .forEach(Machine::kill));
        }
        List<Reply> waiting = offerShoppers(3000, 6, 4);
        time.passMs(28_000);
        assertThat(waiting).hasSizeGreaterThan(300);
        waiting.forEach(each -> press(each, "pass"));
        time.passMs(60_000);

        assertThat(waiting).extracting(each -> ending(each.text("id"))).containsOnly("completed");
    }

    /** They come too slowly to meet the limit. */
    @ParameterizedTest
    @CsvSource({"20, 200, 6", "100, 50, 10", "100, 200, 30"})
    void aCrowdThatGathersBelowTheLimitEndsInTime(int perS, int everyMs, int legs) {
        front.limit(perS);
        expectASlowCrowdToEndInTime(perS, everyMs, legs);
    }

    @ParameterizedTest
    @CsvSource({"20, 200, 6", "50, 100, 4", "100, 50, 10", "100, 200, 30"})
    void alsoAtAGatewayThatQueuesWithoutRefusing(int perS, int everyMs, int legs) {
        world.gateway().queueBeyond(perS);
        expectASlowCrowdToEndInTime(perS, everyMs, legs);
    }

    @ParameterizedTest
    @CsvSource({"100, 2000", "1500, 4000"})
    void unevenAnswersPassForNoQueue(int p50, int p99) {
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %d}}".formatted(p50, p99)));
        offerShoppers(1200, 50, 10);
        time.passMs(90_000);

        // The client hangs up after 10 s, which the gateway's slowest answers outlast. A refused order would read 404.
        assertThat(IntStream.range(0, 1200))
                .map(i ->
                        world.client().get("/v1/checkouts/w" + i).path("status").asString())
                .containsOnly("requires_action");
    }

    @Test
    void norDoesOnePause() {
        List<Reply> waiting = offerShoppers(1200, 50, 10);
        time.passMs(20_000);
        for (int leftMs = 1000; leftMs > 0; leftMs -= 50) {
            world.gateway()
                    .setWeather(Weather.parse("{\"latency_ms\": {\"p50\": %d, \"p99\": %<d}}".formatted(leftMs)));
            time.passMs(50);
        }
        time.passMs(70_000);

        assertThat(waiting.size()).isEqualTo(1200);
    }

    private void expectASlowCrowdToEndInTime(int perS, int everyMs, int legs) {
        List<Reply> waiting = offerShoppers(60_000 / everyMs, everyMs, legs);
        time.passMs(62_000);
        assertThat(waiting).hasSizeGreaterThan(15 * perS / (1 + legs));
        waiting.forEach(each -> press(each, "pass"));
        time.passMs(60_000);

        assertThat(waiting.stream()
                        .filter(each -> !ending(each.text("id")).equals("completed"))
                        .count())
                .as("late, of %s", waiting.size())
                .isZero();
    }

    @Test
    void aTrialAddsNothingToTheQueueOfAGatewayThatNeverRefuses() {
        List<Request> reads = new ArrayList<>();
        world.gateway().delayIntercepted(30_000);
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/operations/") && reads.add(request)
                        ? Response.NO_ANSWER
                        : null);
        List<Reply> waiting = offerShoppers(100, 200, 30);
        time.passMs(25_000);

        assertThat(waiting).hasSize(100);
        assertThat(reads.size()).isBetween(1, 200);
    }

    /** The list fills with those who are accepted. */
    private List<Reply> offerShoppers(int count, long everyMs, int legs) {
        List<Reply> waiting = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String path = "/v1/checkouts/w" + i + "?wait=30";
            time.afterMs(
                    everyMs * i,
                    () -> world.client().call("PUT", path, challenged(legs, 600), reply -> {
                        if (reply.isSuccess()) {
                            waiting.add(reply);
                        }
                    }));
        }
        return waiting;
    }

    @Test
    void capturesThatAreAskedForBeforeThePassCountWithTheCrowd() {
        String hold = challenged(30, 600).replace("\"legs\"", "\"capture\": \"manual\", \"legs\"");
        List<Reply> waiting = shop.runJob(450, i -> new Shop.Call("PUT", "/v1/checkouts/w" + i + "?wait=9", hold));
        front.limit(100);
        List<Reply> asked = new ArrayList<>();
        for (int i = 0; i < waiting.size(); i++) {
            Reply each = waiting.get(i);
            String path = "/v1/checkouts/" + each.text("id") + "/capture";
            time.afterMs(
                    10_000 + 250L * i,
                    () -> world.client().call("POST", path, "", reply -> {
                        if (reply.isSuccess()) {
                            asked.add(each);
                        }
                    }));
        }
        for (int rush = 0; rush < 8; rush++) {
            shop.sell(150, 3000);
            time.passMs(13_000);
        }
        assertThat(asked).hasSizeGreaterThan(30);
        asked.forEach(each -> press(each, "pass"));
        time.passMs(60_000);

        assertThat(asked).extracting(each -> ending(each.text("id"))).containsOnly("completed");
    }

    @Test
    void aCrowdFromBeforeADeclaredLimitShowedEndsInTime() {
        declare("rate", 20);
        List<Reply> waiting = offerShoppers(1000, 20, 1);
        time.passMs(28_000);
        assertThat(waiting).hasSizeGreaterThan(100);
        expectAllToEndAtASmallGateway(waiting);
    }

    /** The gateway's rate falls once they have been accepted. */
    @Test
    @ExpectedToFail(value = "passed-shoppers-wait-minutes", withExceptions = AssertionError.class)
    void aCrowdFromBeforeTheLimitShowedEndsInTime() {
        expectAllToEndAtASmallGateway(challengeMany(1000, 600));
    }

    private void expectAllToEndAtASmallGateway(List<Reply> waiting) {
        front.limit(20);
        waiting.forEach(each -> press(each, "pass"));
        time.passMs(60_000);

        assertThat(waiting).extracting(each -> ending(each.text("id"))).containsOnly("completed");
    }

    @Test
    void aRefusedCaptureDoesNotWaitBehindTheNextCrowd() {
        List<Reply> waiting =
                shop.runJob(1500, i -> new Shop.Call("PUT", "/v1/checkouts/w" + i + "?wait=9", challenged(4, 600)));
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 50, \"p99\": 100}}"));
        front.limit(100);
        for (int i = 0; i < waiting.size(); i++) {
            Reply each = waiting.get(i);
            time.afterMs(5L * i + (i < 750 ? 0 : 15_000), () -> press(each, "pass"));
        }
        time.passMs(55_000);

        assertThat(waiting.subList(0, 750))
                .extracting(each -> ending(each.text("id")))
                .containsOnly("completed");
    }

    @Test
    void aPassCountsHoweverLongItsReadsFail() {
        press(challenge("order", 20), "pass");
        answer(request -> request.target().startsWith("/v1/operations/"), 502);
        time.passMs(150_000);
        answer(_ -> false, 502);
        time.passMs(10_000);

        assertThat(ending("order")).isEqualTo("completed");
    }

    @Test
    void aChallengeThatTheGatewayDisownsStillEnds() {
        challenge("order", 5);
        answer(request -> request.target().startsWith("/v1/operations/"), 404);
        time.passMs(90_000);

        assertThat(ending("order")).isEqualTo("compensated timed_out");
    }

    private String endingAfter(String button, long beforeDeadlineMs) {
        Reply waiting = challenge("order", 20);
        long expiresMs = Instant.parse(waiting.body().at("/action/expires_at").asString())
                .toEpochMilli();
        time.passMs(expiresMs - beforeDeadlineMs - Timeline.EPOCH_MS - time.nowMs());
        press(waiting, button);
        time.passMs(beforeDeadlineMs + 3000);
        world.gateway().intercept(_ -> null);
        time.passMs(10_000);
        return ending("order");
    }

    private void loseReads() {
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/operations/") ? Response.NO_ANSWER : null);
    }

    @ParameterizedTest
    @ValueSource(longs = {15_000, 1500, 1})
    void anUnreportedFailureBeforeTheDeadlineIsADecline(long beforeDeadlineMs) {
        assertThat(endingAfter("fail", beforeDeadlineMs)).isEqualTo("compensated authorization_declined");
    }

    @ParameterizedTest
    @ValueSource(longs = {1500, 900, 150, 1})
    void anUnreportedPassCountsThoughTheGatewayCannotBeReadAtTheDeadline(long beforeDeadlineMs) {
        loseReads();

        assertThat(endingAfter("pass", beforeDeadlineMs)).isEqualTo("completed");
    }

    @Test
    void aLatePassIsNeverCharged() {
        loseReads();

        assertThat(endingAfter("pass", -100)).isEqualTo("compensated timed_out");
    }

    @Test
    void aShortChallengeIsReadOnlyAtItsDeadline() {
        List<Request> requests = new ArrayList<>();
        challenge("order", 20);
        world.gateway().onCall((_, request) -> requests.add(request));
        time.passMs(30_000);

        assertThat(ending("order")).isEqualTo("compensated timed_out");
        assertThat(requests)
                .filteredOn(each -> each.target().startsWith("/v1/operations/"))
                .hasSize(1);
    }
}
