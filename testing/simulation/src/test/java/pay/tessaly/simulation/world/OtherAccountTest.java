package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing has settled at the gateway, so its feed can't tell whose account it is. */
class OtherAccountTest {
    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    private void order(String fields) {
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", %s, "legs": [{"seller": "s", "amount": 1000}]}""".formatted(fields));
        time.passMs(20_000);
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
        order(fields);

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
    void anAccountsSecondNameIsUnhealthyFromItsFirstRow() {
        world.addGateway();
        world.found();

        String feed = world.gateway().settlements() + "1,ca_1,capture,shop:c:c:s:1,au_1,USD,5,t\n";
        world.gateways().forEach(each -> each.intercept(request -> DoubtWorld.pageOf(feed, request)));
        time.passMs(10_000);

        assertThat(world.client().get("/v1/gateways").findValuesAsString("problem"))
                .containsExactly("it is the same account as gateway gateway-1; drain and retire it");
    }
}
