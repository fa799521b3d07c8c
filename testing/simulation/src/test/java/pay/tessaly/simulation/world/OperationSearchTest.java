package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Response;
import tools.jackson.databind.json.JsonMapper;

/** A search finds every operation whose id the gateway has told, though the checkout's record doesn't name it. */
class OperationSearchTest {
    @ParameterizedTest
    @ValueSource(strings = {"/v1/authorizations", "/v1/voids"})
    void aSpareHoldAndItsVoidAreFoundByTheirCallbacksAlone(String call) {
        ApiWorld api = new ApiWorld();
        CardGateway first = api.world.gateway();
        api.takes("PUT /v1/gateways/b " + CardGateway.resourceOf(1));
        List<String> lost = new ArrayList<>();
        boolean[] isSilent = {true};
        first.rewriteAnswers((request, answer) -> {
            if (request.target().equals(call)) {
                lost.add(answer.bodyText());
            }
            boolean isOfOrder = !request.target().startsWith("/v1/settlements")
                    && !first.operations().isEmpty();
            return request.target().equals(call) || (isSilent[0] && isOfOrder) ? Response.NO_ANSWER : answer;
        });
        api.takes(ApiWorld.order(
                "c", 1000, "'payment_methods':[{'gateway':'gateway-1','token':'t'},{'gateway':'b','token':'t'}]"));
        api.time.passMs(15_000);
        assertThat(api.takes("GET /v1/checkouts/c").text("gateway")).isEqualTo("b");
        isSilent[0] = call.equals("/v1/authorizations");
        assertThat(api.time.passUntil(() -> !lost.isEmpty(), 70_000)).isTrue();

        first.callBack("{\"operation\": " + lost.getFirst() + '}');
        api.time.passMs(500);

        String operation = new JsonMapper().readTree(lost.getFirst()).path("id").asString();
        assertThat(api.takes("GET /v1/search/checkouts?gateway_operation=" + operation)
                        .body()
                        .at("/checkouts/0/id")
                        .asString(""))
                .isEqualTo("c");
    }
}
