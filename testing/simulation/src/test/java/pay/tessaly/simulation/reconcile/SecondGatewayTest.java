package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** All trade is at an added gateway, to which no id hashes. */
class SecondGatewayTest {
    private final World world = new World(new Timeline(1, null), new Shape(3, 0, 1, 1, 1, 20_000, 86_400_000, 0));
    private final CardGateway gateway;

    SecondGatewayTest() {
        world.addSpareGateway();
        gateway = world.gateways().getLast();
        world.found();
        put("gateways/b", CardGateway.resourceOf(1));
    }

    @Test
    void aChargebackOfRefundedMoneyIsBookedThere() {
        sell("tok");
        put("checkouts/c/refunds/r?wait=5", "{'seller': 's', 'amount': 400}");
        takeBack("chargebacks", OperationType.CAPTURE);

        assertThat(breaks("cause")).containsExactly("over_refunded");
        assertAllIsThere();
    }

    @Test
    void aReversalThatFailsLateAndIsMadeAgainOpensNoBreak() {
        sell("tok_decline_second_capture");
        takeBack("failures", OperationType.REFUND);

        assertThat(breaks("cause")).doesNotContain("duplicate", "missing_at_gateway");
        assertAllIsThere();
    }

    @Test
    void aFeeNamesItsGatewayAmongTheLateFacts() {
        control("fees", "{\"currency\": \"USD\", \"amount\": 250}");

        assertAllIsThere();
    }

    @Test
    void aSearchFindsTheHoldThatAFailoverLeftBehind() {
        world.gateway()
                .rewriteAnswers((request, answer) -> request.target().startsWith("/v1/settlements")
                                || world.gateway().operations().isEmpty()
                        ? answer
                        : Response.NO_ANSWER);
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}],
                 "payment_methods": [{"gateway": "gateway-1", "token": "t"}, {"gateway": "b", "token": "t"}]}""");
        world.time().passMs(15_000);
        world.gateway().rewriteAnswers((_, answer) -> answer);
        world.time().passMs(70_000);
        List<OperationRecord> left = world.gateway().operations();
        Violation.unless(left.getLast().type() == OperationType.VOID, "no hold was left behind and voided: %s", left);

        for (OperationRecord operation : left) {
            assertThat(world.client()
                            .get("/v1/search/checkouts?gateway_operation=" + operation.id())
                            .path("checkouts"))
                    .hasSize(1);
        }
    }

    @Test
    void andItsVoidWhileThatIsPending() {
        world.gateway()
                .rewriteAnswers((request, answer) -> request.target().startsWith("/v1/settlements")
                                || world.gateway().operations().isEmpty()
                        ? answer
                        : Response.NO_ANSWER);
        world.client().await("PUT", "/v1/checkouts/c", """
                {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}],
                 "payment_methods": [{"gateway": "gateway-1", "token": "t"}, {"gateway": "b", "token": "t"}]}""");
        world.time().passMs(15_000);
        world.gateway()
                .rewriteAnswers((request, answer) -> request.target().equals("/v1/voids")
                        ? new Response(
                                202,
                                answer.headers(),
                                answer.bodyText()
                                        .replace("succeeded", "pending")
                                        .getBytes(UTF_8))
                        : answer);
        world.time().passMs(70_000);
        OperationRecord voiding = world.gateway().operations().getLast();

        assertThat(voiding.type()).isEqualTo(OperationType.VOID);
        assertThat(world.client()
                        .get("/v1/search/checkouts?gateway_operation=" + voiding.id())
                        .path("checkouts"))
                .hasSize(1);
    }

    private void assertAllIsThere() {
        assertThat(breaks("gateway_name")).allMatch("b"::equals);
        assertThat(world.client().get("/v1/journal").findValuesAsString("gateway"))
                .containsOnly("b");
        assertThat(world.client().get("/v1/late-facts").findValuesAsString("gateway"))
                .containsOnly("b");
    }

    private List<String> breaks(String field) {
        return world.client().get("/v1/reconciliation/breaks?status=all").findValuesAsString(field);
    }

    private void sell(String token) {
        put("checkouts/c?wait=5", """
                {'shopper': 'u', 'currency': 'USD', 'payment_methods': [{'gateway': 'b', 'token': '%s'}],
                 'legs': [{'seller': 's', 'amount': 1000}, {'seller': 't', 'amount': 500}]}""".formatted(token));
    }

    private void takeBack(String how, OperationType type) {
        String operation = gateway.operations().stream()
                .filter(each -> each.type() == type && each.status() == OperationStatus.SUCCEEDED)
                .filter(each -> type != OperationType.CAPTURE || "s".equals(each.seller()))
                .findFirst()
                .orElseThrow()
                .id();
        control(how, "{\"operation\": \"" + operation + "\"}");
    }

    private void control(String path, String json) {
        assertThat(gateway.control("POST", "/sim/" + path, json).status()).isEqualTo(200);
        world.time().passMs(15_000);
    }

    private void put(String path, String json) {
        assertThat(world.client()
                        .await("PUT", "/v1/" + path, json.replace('\'', '"'))
                        .status())
                .isEqualTo(200);
        world.time().passMs(2000);
    }
}
