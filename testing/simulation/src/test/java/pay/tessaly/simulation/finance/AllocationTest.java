package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Wires;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class AllocationTest {
    @Test
    void aWinThatOvertakesItsChargebackUndoesNoOther() {
        var shop = new TwoPayers();
        shop.sell(1, "s", 10_000);
        String chargeback =
                "{\"operation\": \"" + shop.gateway(1).operations().getLast().id() + "\", \"amount\": 3000}";
        Response made = shop.gateway(1).control("POST", "/sim/chargebacks", chargeback);
        ObjectNode win = ((ObjectNode) JsonMapper.shared().readTree(made.body()).at("/operations/0"))
                .put("id", "win")
                .put("type", "chargeback_reversal")
                .put("amount", 700);
        shop.time.passMs(15_000);
        String first =
                shop.world.client().get("/v1/late-facts").at("/late_facts/0/id").asString();
        shop.call("PUT", "/v1/late-facts/" + first + "/allocation", "{'platform_share':3000}");
        // The simulated gateway has one dispute for each capture, so this win has no row.
        shop.gateway(1).callBack("{\"operation\": " + win + '}');
        shop.time.passMs(2000);
        assertThat(shop.world
                        .client()
                        .get("/v1/accounts/platform:goodwill?currency=USD")
                        .path("balance")
                        .asLong())
                .isEqualTo(-3000);
    }

    @Test
    void aChargebackMayHaveTheNameOfAChallengesStep() {
        var shop = new TwoPayers();
        String page = shop.call("PUT", "/v1/checkouts/c?wait=5", """
                {'shopper':'u','currency':'USD','payment_methods':[{'gateway':'gateway-1','token':'tok_3ds'}],
                 'three_d_secure':{'return_url':'https://shop.example/'},'legs':[{'seller':'s','amount':1000}]}""")
                .body()
                .at("/action/url")
                .asString();
        shop.gateway(1).control("POST", page.substring(page.indexOf("/challenges/")) + "/pass", "");
        shop.time.passMs(5000);
        shop.gateway(1).callBack("""
                {"operation": {"id": "authenticated", "type": "chargeback", "status": "succeeded", "reference": "%s:c:c:s:1",
                 "amount": 100, "currency": "USD", "parent": "%s"}}""".formatted(
                        shop.world.placement().orElseThrow().clusterName(),
                        shop.gateway(1).operations().getLast().id()));
        shop.time.passMs(1000);
        String fact =
                shop.world.client().get("/v1/late-facts").at("/late_facts/0/id").asString();

        assertThat(shop.call("PUT", "/v1/late-facts/" + fact + "/allocation", "{'platform_share':100}")
                        .isSuccess())
                .isTrue();
    }

    @Test
    void aBalanceThatIsReadAfterItsAnswerHasItsCredit() {
        var shop = new TwoPayers();
        for (int seller = 0; seller < 12; seller++) {
            shop.sell(1, "s" + seller, 1000);
            shop.tell("chargebacks", OperationType.CAPTURE);
        }
        Set<Machine> apart = Set.copyOf(shop.world.machines().subList(0, 2));
        shop.world.wires().add(new Wires.Trouble(apart, apart, 0, 300, false));
        Client client = shop.world.client();
        List<Long> balances = new ArrayList<>();
        for (JsonNode fact : client.get("/v1/late-facts").path("late_facts")) {
            String account = "/v1/accounts/seller:" + fact.path("seller").asString() + ":payable?currency=USD";
            client.insist(
                    "PUT",
                    "/v1/late-facts/" + fact.path("id").asString() + "/allocation",
                    "{\"platform_share\": 1000}",
                    _ -> IntStream.range(0, 5)
                            .forEach(_ -> client.insist(
                                    "GET",
                                    account,
                                    "",
                                    read -> balances.add(
                                            read.body().path("balance").asLong()))));
        }
        shop.time.passMs(30_000);
        assertThat(balances).hasSize(60).containsOnly(1000L);
    }
}
