package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Starts a cluster on the data folders that each release wrote. Those before 0.5 lack their indexes, which are rebuilt. */
class DataFolderTest {
    private static final Path RELEASES = Path.of("src/test/resources/data-folders");
    private static final Shape SHAPE = new Shape(3, 0, 1, 2, 2, 600, 86_400_000, 0);
    private static final int COMPLETED = 40;
    private static final int OPEN = 4;
    private static final String SALE = """
            {"shopper": "u", "currency": "USD", "payment_method": "%s", "capture": "%s", "timeout_s": 600, "legs": [
             {"seller": "ann", "amount": 1000, "fee": 100, "tax": 80}, {"seller": "bo", "amount": 500}]}""";
    private static final String PLAIN_SALE = SALE.formatted("tok", "automatic");

    static List<Path> releases() throws IOException {
        return StoredFiles.releasesIn(RELEASES);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void stillReadsTheFoldersOf(Path release) throws IOException {
        World world = startOn(release);
        for (int number = 0; number < COMPLETED; number++) {
            JsonNode checkout = world.client().get("/v1/checkouts/done-" + number);
            assertThat(checkout.path("status").asString()).isEqualTo("completed");
            assertThat(checkout.at("/legs/0/tax").asLong()).isEqualTo(80);
            assertThat(checkout.at("/legs/1/seller").asString()).isEqualTo("bo");
        }
        assertThat(status(world, "/v1/checkouts/undone")).isEqualTo("compensated");
        assertThat(status(world, "/v1/checkouts/held")).isEqualTo("authorized");
        assertThat(status(world, "/v1/checkouts/done-0/refunds/r")).isEqualTo("succeeded");
        assertThat(status(world, "/v1/sellers/ann/payouts/p")).isEqualTo("paid");
        assertThat(status(world, "/v1/tax-remittances/t")).isEqualTo("posted");
        for (int number = 0; number < OPEN; number++) {
            assertThat(status(world, "/v1/checkouts/open-" + number)).isEqualTo("pending");
        }
        assertBalances(world, COMPLETED);
        assertSearchesFindOldOrders(world);

        assertThat(put(world, "/v1/checkouts/done-1", PLAIN_SALE)).isEqualTo("completed");
        assertThat(world.client()
                        .await("PUT", "/v1/checkouts/done-1", SALE.formatted("other", "automatic"))
                        .status())
                .isEqualTo(409);

        world.gateway().intercept(_ -> null);
        world.time().passMs(30_000);
        for (int number = 0; number < OPEN; number++) {
            assertThat(status(world, "/v1/checkouts/open-" + number)).isEqualTo("completed");
        }
        assertBalances(world, COMPLETED + OPEN);
        put(world, "/v1/verifications/v", "{}");
        world.time().passMs(5000);
        assertThat(put(world, "/v1/verifications/v", "{}")).isEqualTo("passed");
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aFurtherRefundRaisesTheVersionOfAnOrderOf(Path release) throws IOException {
        World world = startOn(release);
        world.time().passMs(10_000);
        JsonNode before = world.client().get("/v1/checkouts/done-0");

        put(world, "/v1/checkouts/done-0/refunds/further", "{\"seller\": \"bo\", \"amount\": 5}");

        JsonNode after = world.client().get("/v1/checkouts/done-0");
        assertThat(after.path("refunded").asLong()).isEqualTo(205);
        assertThat(after.path("version").asInt())
                .isGreaterThan(before.path("version").asInt());
    }

    private static void assertSearchesFindOldOrders(World world) {
        assertThat(world.client()
                        .get("/v1/checkouts/done-0/refunds")
                        .at("/refunds/0/id")
                        .asString())
                .isEqualTo("r");
        assertThat(world.client()
                        .get("/v1/checkouts/done-0")
                        .at("/legs/1/refunded")
                        .asLong())
                .isEqualTo(200);
        // While the old history is being indexed, an answer may say that it isn't complete.
        List<JsonNode> pages = new ArrayList<>();
        for (int left = 10; left > 0; left--) {
            world.time().passMs(200);
            pages.add(world.client().get("/v1/search/checkouts?shopper=u&limit=100"));
        }
        assertThat(pages)
                .filteredOn(page -> page.path("complete").asBoolean())
                .contains(pages.getLast())
                .allSatisfy(page -> assertThat(page.path("checkouts")).hasSize(COMPLETED + OPEN + 2));
        String capture = world.client()
                .get("/v1/checkouts/done-7/timeline")
                .at("/operations/1/gateway_operation")
                .asString();
        assertThat(world.client()
                        .get("/v1/search/checkouts?gateway_operation=" + capture)
                        .at("/checkouts/0/id")
                        .asString())
                .isEqualTo("done-7");
    }

    private static void assertBalances(World world, int sales) {
        assertThat(balance(world, "seller:ann:payable")).isEqualTo(820L * sales - 700);
        assertThat(balance(world, "seller:bo:payable")).isEqualTo(500L * sales - 200);
        assertThat(balance(world, "platform:fees")).isEqualTo(100L * sales);
        assertThat(balance(world, "platform:tax")).isEqualTo(80L * sales - 50);
    }

    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void write() throws IOException {
        World world = new World(new Timeline(1, null), SHAPE);
        world.found();
        for (int number = 0; number < COMPLETED; number++) {
            put(world, "/v1/checkouts/done-" + number + "?wait=5", PLAIN_SALE);
        }
        put(world, "/v1/checkouts/undone?wait=5", SALE.formatted("tok_decline_second_capture", "automatic"));
        put(world, "/v1/checkouts/held?wait=5&until=authorized", SALE.formatted("tok", "manual"));
        put(world, "/v1/checkouts/done-0/refunds/r?wait=5", "{\"seller\": \"bo\", \"amount\": 200}");
        put(world, "/v1/sellers/ann/payouts/p?wait=5", "{\"currency\": \"USD\", \"amount\": 700}");
        put(world, "/v1/tax-remittances/t", "{\"currency\": \"USD\", \"amount\": 50}");
        world.time().passMs(5000);
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        for (int number = 0; number < OPEN; number++) {
            put(world, "/v1/checkouts/open-" + number, PLAIN_SALE);
        }
        world.time().passMs(100);
        world.machines().forEach(Machine::kill);
        StoredFiles stored = new StoredFiles();
        stored.addDataFolders(world);
        stored.writeInto(RELEASES);
    }

    /**
     * The gateway is a new one, and no write reaches it. No request of the open checkouts had reached the old one. At first it
     * answers only 502, and without its feed nobody can vouch that the folders are the newest.
     */
    private static World startOn(Path release) throws IOException {
        World world = new World(new Timeline(2, null), SHAPE);
        world.gateway().intercept(_ -> new Response(502, Headers.NONE, new byte[0]));
        world.time().passMs(60_000);
        StoredFiles.read(release).startOnDataFolders(world);
        for (Machine asked : world.machines()) {
            List<Reply> replies = new ArrayList<>();
            world.client().call(asked, "GET", "/v1/checkouts/done-0", "", replies::add);
            world.client().call(asked, "GET", "/v1/accounts/platform:fees?currency=USD", "", replies::add);
            world.time().passMs(5000);
            assertThat(replies).map(Reply::status).containsExactly(503, 503);
        }

        world.gateway().setWeather(Weather.INSTANT);
        world.gateway().intercept(request -> request.method().equals("GET") ? null : Response.NO_ANSWER);
        return world;
    }

    private static String put(World world, String target, String json) {
        Reply reply = world.client().await("PUT", target, json);
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply.text("status");
    }

    private static String status(World world, String target) {
        return world.client().get(target).path("status").asString();
    }

    private static long balance(World world, String account) {
        return world.client()
                .get("/v1/accounts/" + account + "?currency=USD")
                .path("balance")
                .asLong();
    }
}
