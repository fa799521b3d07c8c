package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Response;

/** Nothing has settled at the gateway, so its feed can't tell whose account it is. */
class OtherAccountTest {
    private static final String AT_FIRST = "\"payment_methods\": [{\"gateway\": \"gateway-1\", \"token\": \"tok\"}]";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    private void order(String id, String fields) {
        world.client().await("PUT", "/v1/checkouts/" + id, """
                {"shopper": "u", "currency": "USD", %s, "legs": [{"seller": "s", "amount": 1000}]}""".formatted(fields));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"payment_method\": \"tok\", \"capture\": \"manual\"",
                "\"payment_method\": \"tok_3ds\", \"three_d_secure\": {\"return_url\": \"https://shop.example/\"}"
            })
    void nodesWaitForTheAccountThatHasTheirHold(String fields) {
        world.watchGateway();
        world.found();
        order("c", fields);
        time.passMs(120_000);
        world.gateway().intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        IntStream.range(0, 12).forEach(number -> order("unanswered" + number, fields));

        world.machines().forEach(Machine::kill);
        world.gateway()
                .intercept(
                        request -> request.target().startsWith("/v1/operations/") ? DoubtWorld.json(404, "{}") : null);
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
        assertThat(world.machines())
                .allMatch(machine -> machine.node().whyNotReady().toString().contains("may be another account"));

        world.gateway().intercept(_ -> null);
        assertThat(time.passUntil(world::isReady, 5000)).isTrue();
    }

    @Test
    void aKeyThatReplacesARevokedOneMustShowTheHold() {
        world.found();
        order("c", "\"payment_method\": \"tok\", \"capture\": \"manual\"");
        time.passMs(10_000);
        String feed = world.gateway().settlements();
        world.gateway()
                .intercept(request -> "Bearer another".equals(request.headers().get("authorization"))
                        ? requireNonNullElse(
                                DoubtWorld.pageOf(feed, request), DoubtWorld.json(200, "{\"operations\": []}"))
                        : DoubtWorld.json(401, "{}"));

        assertThat(world.client()
                        .await("PUT", "/v1/gateways/gateway-1", "{\"key\": \"another\"}")
                        .text("code"))
                .isEqualTo("other_account");
    }

    @Test
    void aLostPayoutAtAnUnusedGatewayStopsNoOther() {
        restartBesideALostFirstPayout();

        order("later", AT_FIRST);
        time.passMs(5000);

        assertThat(world.client().get("/v1/checkouts/later").path("status").asString())
                .isEqualTo("completed");
        assertThat(world.gateways().getLast().operations()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "lost-first-call-stops-the-cluster", withExceptions = AssertionError.class)
    void andEndsInTime() {
        restartBesideALostFirstPayout();
        time.passMs(30_000);

        assertThat(world.client().get("/v1/sellers/s/payouts/p").path("status").asString())
                .isEqualTo("paid");
    }

    private void restartBesideALostFirstPayout() {

        world.addGateway();
        world.watchGateway();
        world.found();
        order("c", AT_FIRST);
        time.passMs(10_000);
        CardGateway unused = world.gateways().getLast();
        unused.intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        world.client()
                .await(
                        "PUT",
                        "/v1/sellers/s/payouts/p",
                        "{\"currency\": \"USD\", \"amount\": 500, \"gateway\": \"gateway-2\"}");
        time.passMs(1000);
        world.machines().forEach(Machine::kill);
        unused.intercept(_ -> null);
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
    }

    private void sellAtTheSecondOfTwoNames(String... statesOfFirst) {
        world.addGateway();
        world.found();
        for (String state : statesOfFirst) {
            world.client().await("PUT", "/v1/gateways/gateway-1", "{\"state\": \"" + state + "\"}");
            time.passMs(10_000);
        }
        order("c", "\"payment_methods\": [{\"gateway\": \"gateway-2\", \"token\": \"tok\"}]");
        time.passMs(5000);
        String feed = world.gateways().getLast().settlements();
        world.gateway().intercept(request -> DoubtWorld.pageOf(feed, request));
        time.passMs(20_000);
    }

    @Test
    void anAccountsOnlyNameInUseStaysHealthy() {
        sellAtTheSecondOfTwoNames("draining", "retired");

        assertThat(world.client().get("/v1/gateways").at("/gateways/1/healthy").asBoolean())
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "retired-twin-disables-the-live-gateway", withExceptions = AssertionError.class)
    void aTransferFromBeforeTheFirstSaleIsBookedOnce() {
        world.addGateway();
        world.found();
        payInUnderBothNames();

        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(1);
    }

    @Test
    void soIsALaterOne() {
        sellAtTheSecondOfTwoNames();
        payInUnderBothNames();

        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(1);
        assertThat(world.client().get("/v1/reconciliation").path("objections")).isEmpty();
    }

    private void payInUnderBothNames() {
        CardGateway account = world.gateways().getLast();
        account.control("POST", "/sim/bank-transfers", "{\"currency\": \"USD\", \"amount\": 500}");
        world.gateway().intercept(request -> DoubtWorld.pageOf(account.settlements(), request));
        time.passMs(30_000);
    }

    @Test
    void andItsRowsAreNoBreaksUnderTheOther() {
        sellAtTheSecondOfTwoNames("draining", "retired");

        assertThat(world.client().get("/v1/reconciliation").path("open_breaks").asInt())
                .isZero();
    }

    @Test
    void anAccountsSecondNameIsUnhealthyFromItsFirstRow() {
        sellAtTheSecondOfTwoNames();

        assertThat(world.client().get("/v1/gateways").findValuesAsString("problem"))
                .containsExactly("it is the same account as gateway gateway-1; drain and retire it");
    }
}
