package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** A gateway is known by the account that it states, whether or not anything has settled there. */
class OtherAccountTest extends AccountWorld {
    @Test
    void everyRequestButThoseForTheProfileNamesTheAccount() {
        found();
        List<Request> requests = new ArrayList<>();
        world.gateway().onCall((_, request) -> requests.add(request));

        order("c", PLAIN);
        time.passMs(20_000);

        assertThat(requests)
                .anyMatch(DoubtWorld::isWrite)
                .anyMatch(each -> each.target().contains("settlements"));
        assertThat(requests)
                .allSatisfy(request -> assertThat(request.headers().get("tpay-account"))
                        .isEqualTo(
                                request.target().equals("/v1/profile")
                                        ? null
                                        : world.gateway().account()));
        assertThat(text("/v1/gateways/gateway-1", "account"))
                .isEqualTo(world.gateway().account());
    }

    @ParameterizedTest
    @ValueSource(strings = {PLAIN, PLAIN + ", \"capture\": \"manual\""})
    void anUnusedAccountBehindTheSameAddressAndKeyIsRefused(String fields) {
        found();
        String own = world.gateway().account();
        world.gateway().intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        order("c", fields);

        restartAllAfter(() -> {
            world.gateway().intercept(_ -> null);
            setAccount(world.gateway(), "unused");
        });

        assertThat(world.gateway().operations()).isEmpty();
        assertUnready("serves the account unused, and the cluster's is " + own);
        setAccount(world.gateway(), own);
        assertThat(time.passUntil(world::isReady, 5000)).isTrue();
    }

    @Test
    void aRunningNodeThatMeetsAnotherAccountRefusesOrdersAndSaysWhy() {
        found();
        setAccount(world.gateway(), "another");
        order("first", PLAIN);
        time.passMs(12_000);

        Reply refused = order("second", PLAIN);

        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.text("detail")).contains("serves the account another");
        assertThat(world.gateway().operations()).isEmpty();
    }

    @Test
    void aKeyThatReplacesARevokedOneMustLeadToTheSameAccount() {
        found();
        world.gateway()
                .intercept(request -> "Bearer another".equals(request.headers().get("authorization"))
                        ? DoubtWorld.json(200, """
                                {"account": "another", "key_ttl_ms": 86400000, "held_up_ms": 30000,
                                 "search_lag_ms": 2000, "lists_captures": true, "promises_bounds": true}""")
                        : DoubtWorld.json(401, "{}"));

        assertThat(put("gateway-1", "{\"key\": \"another\"}").text("code")).isEqualTo("other_account");
    }

    @Test
    void aLostFirstPayoutAtAnUnusedGatewayEndsAfterARestart() {
        world.addGateway();
        found();
        order("c", at("gateway-1"));
        time.passMs(10_000);
        CardGateway unused = world.gateways().getLast();
        unused.intercept(request -> DoubtWorld.isWrite(request) ? Response.NO_ANSWER : null);
        world.client()
                .await(
                        "PUT",
                        "/v1/sellers/s/payouts/p",
                        "{\"currency\": \"USD\", \"amount\": 500, \"gateway\": \"gateway-2\"}");
        time.passMs(1000);

        restartAllAfter(() -> unused.intercept(_ -> null));
        order("later", at("gateway-1"));
        time.passMs(30_000);

        assertThat(text("/v1/checkouts/later", "status")).isEqualTo("completed");
        assertThat(text("/v1/sellers/s/payouts/p", "status")).isEqualTo("paid");
    }

    @Test
    void anAccountIsNotAddedUnderASecondNameEvenIfTheFirstIsRetired() {
        world.addSpareGateway();
        world.addSpareGateway();
        found();
        setAccount(world.gateways().get(2), world.gateways().get(1).account());
        assertThat(put("b", CardGateway.resourceOf(1)).status()).isEqualTo(200);
        assertThat(put("c", CardGateway.resourceOf(2)).text("code")).isEqualTo("same_account");

        retire("b");

        assertThat(put("c", CardGateway.resourceOf(2)).text("code")).isEqualTo("same_account");
    }

    @Test
    void ofTwoNamesThatAreAddedAtOnceOneIsRefused() {
        world.addSpareGateway();
        world.addSpareGateway();
        found();
        setAccount(world.gateways().get(2), world.gateways().get(1).account());
        List<Integer> statuses = new ArrayList<>();

        for (int place = 1; place <= 2; place++) {
            world.client()
                    .insist(
                            "PUT",
                            "/v1/gateways/g" + place,
                            CardGateway.resourceOf(place),
                            reply -> statuses.add(reply.status()));
        }
        time.passMs(20_000);

        assertThat(statuses).containsExactlyInAnyOrder(200, 409);
    }

    @Test
    void aSecondNameInTheFlagsGetsNoCallAndItsRowsAreNotBooked() {
        world.addGateway();
        CardGateway second = world.gateways().getLast();
        setAccount(second, world.gateway().account());
        found();

        world.gateways()
                .forEach(each ->
                        each.control("POST", "/sim/bank-transfers", "{\"currency\": \"USD\", \"amount\": 500}"));
        for (int number = 0; number < 8; number++) {
            assertThat(order("c" + number, PLAIN).isSuccess()).isTrue();
        }
        time.passMs(30_000);

        assertThat(world.client().get("/v1/late-facts").path("late_facts")).hasSize(1);
        assertThat(second.operations()).noneMatch(each -> each.type() == OperationType.AUTHORIZATION);
        assertThat(text("/v1/gateways/gateway-2", "problem")).contains("same account as gateway gateway-1");

        retire("gateway-2");
        assertThat(put("gateway-2", "{\"state\": \"closed\"}").status()).isEqualTo(200);
        time.passMs(30_000);
        assertThat(world.client().get("/v1/reconciliation").path("objections")).isEmpty();
    }
}
