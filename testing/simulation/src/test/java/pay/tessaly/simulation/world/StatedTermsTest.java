package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** A node assumes nothing that the gateway hasn't stated. */
class StatedTermsTest extends AccountWorld {
    private JsonNode first() {
        return world.client().get("/v1/gateways/gateway-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"withheld": true} | it answers 404
            {"key_ttl_ms": 5} | key_ttl_ms must be
            """)
    void aGatewayWithNoProfileGetsNoPayment(String statement, String why) {
        found();

        world.gateway().state(statement);
        time.passMs(15_000);
        Reply refused = order("c", PLAIN);
        restartAllAfter(() -> {});

        assertUnready(why);
        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.text("detail")).contains("serves no profile", "have its adapter serve GET /v1/profile");
        assertThat(world.gateway().operations()).isEmpty();
    }

    @Test
    void norIsItAdded() {
        world.addSpareGateway();
        found();
        CardGateway spare = world.gateways().getLast();

        spare.state("{\"withheld\": true}");
        assertThat(put("b", CardGateway.resourceOf(1)).text("detail")).contains("serves no profile");
        assertThat(world.client().get("/v1/gateways").path("gateways")).hasSize(1);
    }

    @Test
    void oneThatWasAddedInAnOutageGetsNothingUntilItServesOne() {
        world.addSpareGateway();
        found();
        CardGateway spare = world.gateways().getLast();
        spare.state("{\"withheld\": true}");
        spare.intercept(_ -> Response.NO_ANSWER);
        assertThat(put("b", CardGateway.resourceOf(1)).status()).isEqualTo(200);

        spare.intercept(_ -> null);
        order("c", at("b"));
        time.passMs(10_000);
        assertThat(spare.operations()).isEmpty();
        assertThat(text("/v1/gateways/b", "problem")).contains("serves no profile");

        spare.state("{\"withheld\": false}");
        time.passMs(10_000);
        order("d", at("b"));
        time.passMs(5000);
        assertThat(text("/v1/checkouts/d", "status")).isEqualTo("completed");
    }

    @Test
    void oneThatLosesItsProfileStopsNoOther() {
        world.addGateway();
        found();

        world.gateways().getLast().state("{\"withheld\": true}");
        time.passMs(15_000);
        for (int number = 0; number < 8; number++) {
            order("c" + number, PLAIN);
        }
        time.passMs(5000);

        assertThat(world.isReady()).isTrue();
        assertThat(world.gateway().operations()).hasSize(16);
        assertThat(world.gateways().getLast().operations()).isEmpty();
    }

    @Test
    void aStray404StopsNothing() {
        found();
        int[] reads = {0};
        world.gateway()
                .intercept(request ->
                        request.target().equals("/v1/profile") && reads[0]++ < 2 ? DoubtWorld.json(404, "{}") : null);

        for (int number = 0; number < 60; number++) {
            assertThat(order("c" + number, PLAIN).isSuccess()).isTrue();
            time.passMs(250);
        }

        assertThat(reads[0]).isGreaterThan(2);
    }

    @Test
    void nodesThatRestartInAnOutageAreReadyAndKeepTheStatedTerms() {
        world.gateway().state("{\"key_ttl_ms\": 90000, \"promises_bounds\": false}");
        found();

        restartAllAfter(() -> world.gateway().intercept(_ -> DoubtWorld.json(503, "{}")));

        assertThat(world.isReady()).isTrue();
        assertThat(first().path("key_ttl_s").asInt()).isEqualTo(90);
        assertThat(first().at("/profile/promises_bounds").asBoolean()).isFalse();
    }

    @Test
    void aStartNeedsNoFeed() {
        found();
        order("before", PLAIN);
        time.passMs(10_000);
        world.gateway()
                .intercept(request -> request.target().startsWith("/v1/settlements") ? Response.NO_ANSWER : null);

        for (Machine machine : world.machines()) {
            machine.kill();
            machine.start();
            time.passMs(30_000);
        }
        order("after", PLAIN);
        time.passMs(5000);

        assertThat(text("/v1/checkouts/after", "status")).isEqualTo("completed");
    }

    @Test
    void flagsOnlyWeakenIt() {
        world.declare(new GatewayProfile(1000, 9000, true, true, Set.of(GatewayProfile.Feature.CLOSES_KEYS)));
        world.gateway().state("{\"key_ttl_ms\": 600000, \"closes_keys\": false, \"lists_captures\": false}");

        found();

        assertThat(first().path("key_ttl_s").asInt()).isEqualTo(600);
        assertThat(first().path("profile").toString())
                .contains(
                        "\"held_up_ms\":30000",
                        "\"search_lag_ms\":9000",
                        "\"lists_captures\":false",
                        "\"closes_keys\":false");
    }

    @Test
    void soDoesAGatewaysEntry() {
        world.addSpareGateway();
        found();
        world.gateways().getLast().state("{\"key_ttl_ms\": 600000, \"closes_keys\": true, \"rate\": 50}");
        assertThat(put("b", CardGateway.resourceOf(1))
                        .body()
                        .at("/profile/closes_keys")
                        .asBoolean())
                .isTrue();

        JsonNode shown = put("b", """
                {"key_ttl_s": 9000, "rate": 70, "profile":
                 {"held_up_ms": 30000, "search_lag_ms": 2000, "lists_captures": true, "promises_bounds": true}}""").body();

        assertThat(shown.path("key_ttl_s").asInt()).isEqualTo(600);
        assertThat(shown.path("rate").asInt()).isEqualTo(50);
        assertThat(shown.at("/profile/closes_keys").asBoolean()).isFalse();
        assertThat(put("b", "{\"rate\": 20}").body().path("rate").asInt()).isEqualTo(20);
    }

    @Test
    void theNodesKeepToAStatedRate() {
        world.gateway().state("{\"rate\": 6}");
        found();

        assertKeepsToSixCallsASecond();
    }

    @Test
    void aChangedPromiseIsFollowedButAStrongerOneOnlyOnceEveryNodeHasReadIt() {
        found();
        world.gateway().state("{\"promises_bounds\": false}");
        time.passMs(12_000);
        assertThat(first().at("/profile/promises_bounds").asBoolean()).isFalse();

        world.machine("n2").kill();
        world.gateway().state("{\"promises_bounds\": true}");
        time.passMs(30_000);
        assertThat(first().at("/profile/promises_bounds").asBoolean()).isFalse();

        world.machine("n2").start();
        time.passMs(30_000);
        assertThat(first().at("/profile/promises_bounds").asBoolean()).isTrue();
    }
}
