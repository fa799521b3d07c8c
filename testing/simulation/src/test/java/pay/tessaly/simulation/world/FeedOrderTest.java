package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.Weather;
import tools.jackson.databind.JsonNode;

class FeedOrderTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok",
             "legs": [{"seller": "s", "amount": 900, "payable_on_release": true}]}""";

    private static final List<String> AROUND_RELEASE =
            List.of("checkout.completed c", "refund.succeeded c", "funds.released c", "refund.succeeded c");

    private final Timeline time = new Timeline(1, null);
    private World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(2, 1));

    @BeforeEach
    void found() {
        world.found();
        world.gateway().setWeather(Weather.INSTANT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100})
    void aReleaseComesAfterItsSale(int limit) {
        for (int sale = 0; sale < 200; sale++) {
            call("PUT", "c" + sale + "?wait=9", ORDER);
        }
        for (int sale = 199; sale >= 0; sale--) {
            call("POST", "c" + sale + "/legs/s/release", "");
        }
        List<String> events = readAll(limit);
        assertThat(events).hasSize(400);
        for (int sale = 0; sale < 200; sale++) {
            assertThat(events).containsSubsequence("checkout.completed c" + sale, "funds.released c" + sale);
        }
    }

    @Test
    void aRefundComesAfterAMuchEarlierRelease() {
        refundAroundRelease(11_000);
        assertThat(readAll(100)).containsExactlyElementsOf(AROUND_RELEASE);
    }

    @Test
    void alsoIfItIsSoonAfter() {
        refundAroundRelease(0);
        assertThat(readAll(100)).containsExactlyElementsOf(AROUND_RELEASE);
    }

    @Test
    void alsoIfAPageEndsBetweenThem() {
        refundAroundRelease(11_000);
        for (int limit = 1; limit < AROUND_RELEASE.size(); limit++) {
            assertThat(readAll(limit)).containsExactlyElementsOf(AROUND_RELEASE);
        }
    }

    @Test
    void aReleaseComesAfterAnEarlierRefundWhicheverClockIsAhead() {
        for (Machine ahead : world.machines()) {
            ahead.setWallErrorMs(1000);
            time.passMs(5000);
            for (int sale = 0; sale < 10; sale++) {
                String id = ahead.name() + '-' + sale;
                call("PUT", id + "?wait=9", ORDER);
                call("PUT", id + "/refunds/r?wait=9", "{\"seller\": \"s\", \"amount\": 5}");
                call("POST", id + "/legs/s/release", "");
                assertThat(readAll(100)).containsSubsequence("refund.succeeded " + id, "funds.released " + id);
            }
            ahead.setWallErrorMs(0);
        }
    }

    /** The shop sees the balance, and the refund is quicker than the release's own way to its checkout's shard. */
    @Test
    void aRefundComesAfterAReleaseByTime() {
        for (int sale = 0; sale < 10; sale++) {
            String id = "c" + sale;
            String due = Instant.ofEpochMilli(world.machines()
                                    .getFirst()
                                    .node()
                                    .reactors()
                                    .getFirst()
                                    .loop()
                                    .wallMs()
                            + 1000)
                    .toString();
            call(
                    "PUT",
                    id + "?wait=9",
                    ORDER.replace("\"payable_on_release\": true", "\"payable_at\": \"" + due + '"'));
            while (!world.client()
                    .get("/v1/sellers/s/pending-funds")
                    .path("funds")
                    .isEmpty()) {
                time.passMs(1);
            }
            call("PUT", id + "/refunds/r?wait=9", "{\"seller\": \"s\", \"amount\": 5}");

            assertThat(readAll(1))
                    .filteredOn(event -> event.endsWith(' ' + id))
                    .containsExactly("checkout.completed " + id, "funds.released " + id, "refund.succeeded " + id);
        }
    }

    @Test
    @ExpectedToFail(value = "refund-comes-before-earlier-release", withExceptions = AssertionError.class)
    void aReleaseFromBefore05ComesBeforeARefundSoonAfter() {
        world = new World(time, world.shape(), FeatureLevel.V0_4);
        found();
        alsoIfItIsSoonAfter();
    }

    /** Those are in the ledger's history, and keep their place and their id. */
    @Test
    void aReleaseOfTheLastReleaseStillComesOnceAndAfterItsSale() {
        world = new World(time, world.shape(), FeatureLevel.V0_4);
        found();
        aReleaseComesAfterItsSale(7);
        JsonNode before = world.client().get("/v1/events?limit=1000").path("events");
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::upgrade);
        world.machines().forEach(Machine::start);
        time.passMs(20_000);

        call("POST", "c0/legs/s/release", "");

        assertThat(world.client().get("/v1/events?limit=1000" + outcomesOnly()).path("events"))
                .containsExactlyInAnyOrderElementsOf(before);
    }

    private void refundAroundRelease(long gapMs) {
        String refund = "{\"seller\": \"s\", \"amount\": 5}";
        call("PUT", "c?wait=9", ORDER);
        call("PUT", "c/refunds/before?wait=9", refund);
        call("POST", "c/legs/s/release", "");
        time.passMs(gapMs);
        call("PUT", "c/refunds/after?wait=9", refund);
    }

    @Test
    void aReleaseThatIsDueAtOnceComesAfterItsSale() {
        String due = ORDER.replace("\"payable_on_release\": true", "\"payable_at\": \"2020-01-01T00:00:00Z\"");
        List<String> events = new ArrayList<>();
        String cursor = "";
        for (int sale = 0; sale < 200; sale++) {
            world.client().insist("PUT", "/v1/checkouts/c" + sale, due, _ -> {});
            for (int polls = 0; polls < 5; polls++) {
                cursor = readPage(cursor, 100, events).path("next").asString();
            }
        }
        time.passMs(5000);
        readPage(cursor, 1000, events);

        for (int sale = 0; sale < 200; sale++) {
            assertThat(events).containsSubsequence("checkout.completed c" + sale, "funds.released c" + sale);
        }
    }

    private String outcomesOnly() {
        return world.placement().orElseThrow().featureLevel().atLeast(FeatureLevel.V0_7)
                ? "&types=" + String.join(",", EventTypes.BEFORE_0_7)
                : "";
    }

    private JsonNode readPage(String cursor, int limit, List<String> events) {
        JsonNode page = world.client().get("/v1/events?limit=" + limit + "&after=" + cursor + outcomesOnly());
        for (JsonNode event : page.path("events")) {
            JsonNode data = event.path("data");
            events.add(event.path("type").asString()
                    + ' '
                    + data.path(data.has("checkout") ? "checkout" : "id").asString());
        }
        return page;
    }

    private List<String> readAll(int limit) {
        List<String> events = new ArrayList<>();
        String cursor = "";
        for (int left = 2000; left > 0; left--) {
            JsonNode page = readPage(cursor, limit, events);
            if (!page.path("more").asBoolean()) {
                return events;
            }
            cursor = page.path("next").asString();
        }
        throw new IllegalStateException("the feed has no end");
    }

    private void call(String method, String path, String json) {
        assertThat(world.client().await(method, "/v1/checkouts/" + path, json).status())
                .isEqualTo(200);
    }
}
