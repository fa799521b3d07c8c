package pay.tessaly.simulation.finance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.split.Splitter;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;

/** What a gateway still gets, and no longer gets, once checkouts have left it. */
class RetirementTest {
    private static final String ORDER =
            "{'shopper':'u','currency':'USD','legs':[{'platform':'shipping','amount':500}],%s'payment_methods':[{'gateway':'gateway-2','token':'%s'},{'gateway':'gateway-1','token':'tok'}]}";
    private static final String RETIRED = "{'state':'retired'}";

    private final TwoPayers shop = new TwoPayers();

    @ParameterizedTest
    @CsvSource({"tok, true", "tok_3ds, false"})
    void whatAFailoverLeftIsVoided(String token, boolean retires) {
        CardGateway left = shop.gateway(2);
        left.rewriteAnswers((_, answer) -> left.operations().isEmpty() ? answer : Response.NO_ANSWER);
        shop.call(
                "PUT",
                "/v1/checkouts/c",
                ORDER.formatted("'three_d_secure':{'return_url':'https://shop.example/'},", token));
        shop.time.passMs(15_000);
        if (retires) {
            assertThat(shop.call("PUT", "/v1/gateways/gateway-2", RETIRED).status())
                    .isEqualTo(200);
        }
        shop.time.passMs(35_000);
        left.rewriteAnswers((_, answer) -> answer);
        shop.time.passMs(60_000);
        assertThat(left.operations())
                .map(OperationRecord::type)
                .containsExactly(OperationType.AUTHORIZATION, OperationType.VOID);
    }

    @Test
    void aPlatformLegIsNotRefundedThereHoweverItIsNamed() {
        shop.call("PUT", "/v1/checkouts/c?wait=5", ORDER.formatted("", "tok"));
        shop.time.passMs(1000);
        shop.call("PUT", "/v1/gateways/gateway-2", RETIRED);
        assertThat(shop.call("PUT", "/v1/checkouts/c/refunds/r", "{'seller':'shipping','amount':1}")
                        .text("code"))
                .isEqualTo("gateway_retired");
    }

    @Test
    void norDoesAPayoutThatWasOnItsWayStartThere() {
        shop.sell(2, "s", 1000);
        shop.world
                .wires()
                .censorWith(
                        (_, _, packet) -> new String(packet, ISO_8859_1).contains("held-up") ? new byte[0] : packet);
        int shard = shop.world
                .placement()
                .orElseThrow()
                .owner(ShardKinds.LEDGER, "s")
                .id();
        Machine asked = shop.world.machines().stream()
                .filter(each -> !each.leads(shard))
                .findFirst()
                .orElseThrow();
        shop.world
                .client()
                .call(asked, "PUT", "/v1/sellers/s/payouts/held-up", "{\"currency\": \"USD\", \"amount\": 1}", _ -> {});
        shop.time.passMs(200);
        assertThat(shop.call("PUT", "/v1/gateways/gateway-2", RETIRED).status()).isEqualTo(200);
        shop.world.wires().censorWith((_, _, packet) -> packet);
        shop.time.passMs(20_000);
        assertThat(shop.payoutsAt(2)).isEmpty();
    }

    @Test
    void openWorkIsSeenThroughoutASplit() {
        for (int order = 0; order < 4; order++) {
            var split = new TwoPayers();
            split.call("PUT", "/v1/checkouts/c" + order + "?wait=2", ORDER.formatted("'capture':'manual',", "tok"));
            split.world.wires().setDistance((_, _) -> 50);
            List<Integer> answers = new ArrayList<>();
            split.time.repeat(
                    20,
                    () -> true,
                    () -> split.world
                            .client()
                            .call(
                                    "PUT",
                                    "/v1/gateways/gateway-2",
                                    RETIRED.replace('\'', '"'),
                                    reply -> answers.add(reply.status())));
            Splitter splitter = Splitter.onDemand(split.world);
            splitter.askFor(4);
            assertThat(split.time.passUntil(
                            () -> GatewayRoster.of(split.world.placement().orElseThrow())
                                    .isRetired(1),
                            20_000))
                    .isFalse();
            assertThat(answers).contains(409).doesNotContain(200);
        }
    }
}
