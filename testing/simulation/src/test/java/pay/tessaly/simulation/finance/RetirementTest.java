package pay.tessaly.simulation.finance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;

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
}
