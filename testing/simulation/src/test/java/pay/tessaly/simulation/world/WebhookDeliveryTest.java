package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class WebhookDeliveryTest {
    private static final int HANG = -1;

    /** A new cluster hands some shards to other leaders, which may send an event again. */
    private static final long LEADERS_SETTLE_MS = 30_000;

    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s", "amount": 900}]}""";

    private final List<JsonNode> taken = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();
    private Timeline time;
    private World world;
    private int requests;
    private int status = 204;
    private int refusal = 500;
    private Headers headers = Headers.NONE;

    @BeforeEach
    void found() {
        foundWith(1);
    }

    private void foundWith(long seed) {
        time = new Timeline(seed, null);
        world = new World(time, Shape.small(time).withNodes(3, 0));
        taken.clear();
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
        world.receiveWebhooks((request, respond) -> {
            requests++;
            JsonNode event = JsonMapper.shared().readTree(request.body());
            int answer = refused.contains(event.at("/data/id").asString()) ? refusal : status;
            if (answer == HANG) {
                return;
            }
            if (answer == 204) {
                taken.add(event);
            }
            respond.accept(new Response(answer, headers, new byte[0]));
        });
        sendTo("hooks");
    }

    @Test
    void anEventSaysWhenItHappened() {
        sell("c");
        put("/v1/checkouts/c/refunds/r?wait=9", "{\"seller\": \"s\", \"amount\": 5}");
        put("/v1/sellers/s/payouts/p?wait=9", "{\"currency\": \"USD\", \"amount\": 5}");
        put("/v1/sellers/s/payouts/too-much?wait=9", "{\"currency\": \"USD\", \"amount\": 9999}");
        time.passMs(3000);

        // A new leader may send one again, but must not change it.
        assertThat(outcomes().distinct())
                .hasSize(4)
                .allSatisfy(event -> assertThat(event.get("timestamp")).isEqualTo(event.at("/data/finished_at")));
    }

    @Test
    void aReturnIsDatedByItsOwnTime() {
        sell("c");
        put("/v1/sellers/s/payouts/p?wait=9", "{\"currency\": \"USD\", \"amount\": 5}");
        time.passMs(20_000);
        String payout = world.gateway().operations().getLast().id();
        world.gateway().control("POST", "/sim/payout-returns", "{\"operation\": \"" + payout + "\"}");
        time.passMs(10_000);

        JsonNode returned = taken.getLast();
        assertThat(returned.path("type").asString()).isEqualTo("payout.returned");
        assertThat(returned.get("timestamp"))
                .isEqualTo(world.client().get("/v1/late-facts").at("/late_facts/0/booked_at"));
    }

    @Test
    void aReceiverThatIsGoneIsLeftAloneAndMissesNothingOnceItIsReinstated() {
        goAway();
        world.client().await("POST", "/v1/webhooks/shop/reinstate", "");
        expectBothSales();
    }

    @Test
    void anotherAddressEndsTheSuspensionToo() {
        goAway();
        sendTo("moved");
        expectBothSales();
    }

    @Test
    void itMayGoBackToTheAddressThatWasGone() {
        goAway();
        sendTo("moved");
        expectBothSales();
        sendTo("hooks");
        sell("c3");
        time.passMs(3000);

        assertThat(taken.getLast().at("/data/id").asString()).isEqualTo("c3");
    }

    @Test
    void theLagOutlastsItsLeaderAndFallsAsTheBacklogIsTaken() {
        status = 500;
        sell("c");
        time.passMs(100_000);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(world::isReady, 30_000)).isTrue();
        time.passMs(3000);
        assertThat(lagS()).isBetween(103.0, 135.0);

        status = 204;
        time.passMs(35_000);
        assertThat(lagS()).isZero();
    }

    @Test
    void theLagIsThatOfTheOldestEventThatIsLeft() {
        refused.addAll(List.of("old", "new"));
        sell("old");
        time.passMs(100_000);
        sell("new");
        time.passMs(10_000);
        assertThat(lagS()).isBetween(109.0, 113.0);

        refused.remove("old");
        time.passMs(60_000);
        assertThat(lagS()).isBetween(69.0, 73.0);
    }

    @Test
    void aBusyReceiverThatKeepsUpHasNoLag() {
        for (int sale = 0; sale < 300; sale++) {
            sell("c" + sale);
            time.passMs(100);
        }
        assertThat(lagS()).isLessThan(2.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {HANG, 0, 302, 404, 500, 503})
    void eventsThatFailHoldUpNoNewOne(int answer) {
        refusal = answer;
        sellRefused(200);
        time.passMs(60_000);
        sell("good");
        time.passMs(2000);
        assertThat(taken).hasSize(1);
    }

    @Test
    void retriesThatHangTakeNoRoomFromNewEvents() {
        refusal = HANG;
        for (int sale = 0; sale < 600; sale++) {
            refused.add("bad" + sale);
            sell("bad" + sale);
            sell("good" + sale);
            time.passMs(500);
            assertThat(taken).map(event -> event.at("/data/id").asString()).contains("good" + sale);
        }
    }

    @Test
    @ExpectedToFail(value = "hanging-events-hold-up-the-rest", withExceptions = AssertionError.class)
    void moreEventsThatHangThanThereAreConnectionsHoldUpNoNewOne() {
        refusal = HANG;
        sellRefused(1000);
        sell("good");
        time.passMs(2000);
        assertThat(taken).hasSize(1);
    }

    @Test
    void eventsThatHangAmongPromptFailuresHoldUpNoNewOne() {
        for (int seed = 1; seed <= 30; seed++) {
            foundWith(seed);
            expectANewEventBehindHangsAndFailures();
        }
    }

    private void expectANewEventBehindHangsAndFailures() {
        refusal = HANG;
        status = 500;
        for (int sale = 0; sale < 120; sale++) {
            refused.add("hangs" + sale);
            sell("hangs" + sale);
            sell("fails" + sale);
        }
        status = 204;
        sell("good");
        time.passMs(2000);
        assertThat(taken).map(event -> event.at("/data/id").asString()).contains("good");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void promptFailuresWidenNoWindow(int failures) {
        List<Long> failedAtMs = new ArrayList<>();
        world.receiveWebhooks((_, respond) -> {
            // Requests that leave together arrive in any order, and one that a later one has overtaken rightly takes no
            // room.
            if (++requests <= failures || time.nowMs() < failedAtMs.getFirst() + 10) {
                failedAtMs.add(time.nowMs());
                respond.accept(new Response(500, headers, new byte[0]));
            }
        });
        time.passMs(LEADERS_SETTLE_MS);
        for (int sale = 0; sale < 500; sale++) {
            world.client().insist("PUT", "/v1/checkouts/c" + sale, ORDER, _ -> {});
            time.passMs(20);
        }
        int shards = world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).size();
        assertThat(requests).isBetween(failedAtMs.size() + shards, 32 * shards + failedAtMs.size());
    }

    @Test
    void eventsThatFailSlowlyHoldUpNoNewOne() {
        world.receiveWebhooks((request, respond) -> {
            JsonNode event = JsonMapper.shared().readTree(request.body());
            if (refused.contains(event.at("/data/id").asString())) {
                time.afterMs(2000, () -> respond.accept(new Response(500, headers, new byte[0])));
            } else {
                taken.add(event);
                respond.accept(new Response(204, headers, new byte[0]));
            }
        });
        sellRefused(200);
        sell("good");
        time.passMs(30_000);
        assertThat(taken).isNotEmpty();
    }

    @Test
    void aFewEventsThatHangAmongRetriesThatFailHoldUpNoNewOne() {
        sellRefused(30);
        time.passMs(30_000);
        status = HANG;
        for (int sale = 0; sale < 30; sale++) {
            sell("hangs" + sale);
        }
        time.passMs(1000);
        status = 204;
        sell("good");
        time.passMs(2000);
        assertThat(taken).map(event -> event.at("/data/id").asString()).containsExactly("good");
    }

    @Test
    void aFirstRetryComesAfterASecondWhateverElseFails() {
        sellRefused(200);
        for (int sale = 1; sale <= 5; sale++) {
            time.passMs(47_000);
            status = 500;
            sell("good" + sale);
            time.passMs(700);
            status = 204;
            time.passMs(2000);
            assertThat(taken).hasSize(sale);
        }
    }

    @Test
    void anUnavailableReceiverGetsFewRetriesAndMissesNothing() {
        status = 503;
        for (int sale = 0; sale < 1500; sale++) {
            sell("c" + sale);
        }
        time.passMs(120_000);
        int before = requests;
        time.passMs(120_000);
        assertThat(requests - before).isBetween(1, 60);

        status = 204;
        time.passMs(65_000);
        assertThat(taken.stream().map(event -> event.get("id")).distinct()).hasSize(1500);
    }

    @Test
    void aRetryAfterMayBeADate() {
        Instant now = Instant.parse("2027-01-07T09:30:00Z");
        DateTimeFormatter format = DateTimeFormatter.RFC_1123_DATE_TIME.withZone(ZoneOffset.UTC);
        headers = Headers.of("date", format.format(now), "retry-after", format.format(now.plusSeconds(20)));
        // A new cluster still moves its leaders, and a new leader knows of no pause.
        time.passMs(30_000);
        status = 429;
        sell("c");
        time.passMs(19_000);
        assertThat(requests).isOne();
        time.passMs(3000);
        assertThat(requests).isEqualTo(2);
    }

    @Test
    void deliveriesGoOnWhileCommitsAreSlow() {
        world.machines().forEach(machine -> machine.delayLogWrites(300));
        int before = 0;
        for (int sale = 0; sale < 2000; sale++) {
            world.client().call("PUT", "/v1/checkouts/c" + sale, ORDER, _ -> {});
            time.passMs(10);
            before = sale == 1000 ? taken.size() : before;
        }
        assertThat(taken.size() - before).isGreaterThan(800);
    }

    private void sellRefused(int count) {
        for (int sale = 0; sale < count; sale++) {
            refused.add("bad" + sale);
            sell("bad" + sale);
        }
    }

    private void goAway() {
        status = 410;
        sell("c1");
        time.passMs(3000);
        int before = requests;
        sell("c2");
        time.passMs(60_000);
        assertThat(requests).isEqualTo(before);
        assertThat(world.client()
                        .get("/v1/webhooks")
                        .at("/webhooks/0/suspended")
                        .asBoolean())
                .isTrue();
        status = 204;
    }

    private void expectBothSales() {
        time.passMs(35_000);
        assertThat(outcomes()).map(event -> event.at("/data/id").asString()).containsOnly("c1", "c2");
    }

    private Stream<JsonNode> outcomes() {
        return taken.stream().filter(event -> !event.path("type").asString().equals(EventTypes.AUDITED));
    }

    private double lagS() {
        String series = "tpay_webhook_lag_seconds{webhook=\"shop\"} ";
        Request scrape =
                new Request("GET", "/metrics", Headers.of("authorization", "Bearer " + Client.ADMIN_KEY), new byte[0]);
        List<Response> answers = new ArrayList<>();
        world.machines().forEach(machine -> machine.handle(scrape, answers::add));
        time.passUntil(() -> answers.size() == world.machines().size(), 5000);
        return answers.stream()
                .flatMap(answer -> new String(answer.body(), UTF_8).lines())
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .max()
                .orElseThrow();
    }

    private void sendTo(String path) {
        put("/v1/webhooks/shop", "{\"url\": \"http://shop/" + path + "\"}");
    }

    private void sell(String id) {
        put("/v1/checkouts/" + id + "?wait=9", ORDER);
    }

    private void put(String target, String json) {
        assertThat(world.client().await("PUT", target, json).status()).isEqualTo(200);
    }
}
