package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.json.JsonMapper;

/** What a leader knows of one card's authorization says nothing of the next card's. Callbacks are lost, unless a test sends one. */
class SecondCardTest {
    private static final String RETRIES =
            "'retry_until':'" + Instant.ofEpochMilli(Timeline.EPOCH_MS + 3_600_000) + "',";
    private static final String CHALLENGES = "'three_d_secure':{'return_url':'https://shop/','timeout_s':40},";
    private static final String BOTH =
            "'payment_methods':[{'gateway':'gateway-1','token':'tok'},{'gateway':'b','token':'%s'}]";

    private final ApiWorld api = new ApiWorld();
    private final CardGateway first = api.world.gateway();

    /** The first gateway's answers to authorizations. */
    private final List<String> answers = new ArrayList<>();

    private boolean isSilent;

    SecondCardTest() {
        first.setWeather(Weather.parse("{\"lose_callback\": 1}"));
        first.rewriteAnswers((request, answer) -> {
            if (request.target().equals("/v1/authorizations")) {
                answers.add(answer.bodyText());
            }
            boolean isOfOrder =
                    request.method().equals("POST") || request.target().startsWith("/v1/operations");
            return isSilent && isOfOrder ? Response.NO_ANSWER : answer;
        });
    }

    private Reply order(String fields) {
        api.takes(ApiWorld.order("c", 1000, RETRIES + fields));
        return api.takes("GET /v1/checkouts/c?wait=15&until=action");
    }

    private Reply secondCard(String fields) {
        return api.takes("PUT /v1/checkouts/c/attempts/2?wait=15 {" + fields + '}');
    }

    private void end(Reply challenged, String how) {
        first.control(
                "POST",
                URI.create(challenged.body().at("/action/url").asString()).getPath() + how,
                "");
    }

    private String status() {
        return api.takes("GET /v1/checkouts/c").text("status");
    }

    @Test
    void itsPassIsReadAfterTheFirstCardFailedAtItsDeadline() {
        Reply challenged = order(CHALLENGES + "'payment_method':'tok_3ds'");
        api.time.passMs(35_000);
        end(challenged, "/fail");
        api.time.passMs(10_000);
        end(secondCard("'payment_method':'tok_3ds'"), "/pass");
        api.time.passMs(45_000);
        assertThat(status()).isEqualTo("completed");
    }

    @Test
    void aLastReadThatIsRepeatedGivesUpNoLaterCard() {
        Reply challenged = order(CHALLENGES + "'payment_method':'tok_3ds'");
        isSilent = true;
        api.time.passMs(60_000);
        isSilent = false;
        first.setWeather(Weather.INSTANT);
        end(challenged, "/fail");
        api.time.passMs(100);
        first.setWeather(Weather.parse("{\"lose_callback\": 1}"));
        Reply second = secondCard("'payment_method':'tok_3ds'");
        api.time.passMs(20_000);
        end(second, "/pass");
        api.time.passMs(30_000);
        assertThat(status()).isEqualTo("completed");
    }

    @Test
    void aResumeEndsAtTheDecline() {
        end(order(CHALLENGES + "'payment_method':'tok_3ds'"), "/fail");
        long askedMs = api.time.nowMs();
        assertThat(api.takes("POST /v1/checkouts/c/resume?wait=10").text("status"))
                .isEqualTo("requires_payment_method");
        assertThat(api.time.nowMs() - askedMs).isLessThan(1000);
    }

    @Test
    void theFirstCardsCallbackIsNoMismatch() {
        order(CHALLENGES + "'payment_method':'tok_decline'");
        secondCard("'payment_method':'tok_3ds'");
        first.callBack("{\"operation\": " + answers.getFirst() + '}');
        api.time.passMs(500);
        List<Response> scraped = new ArrayList<>();
        Request scrape = Request.get("/metrics", Headers.of("authorization", "Bearer " + Client.ADMIN_KEY));
        api.world.machines().forEach(machine -> machine.handle(scrape, scraped::add));
        api.time.passMs(50);
        assertThat(scraped)
                .hasSameSizeAs(api.world.machines())
                .allSatisfy(each -> assertThat(each.bodyText()).doesNotContainPattern("result=\"mismatch\"} [1-9]"));
    }

    /** The first gateway makes the hold, and the order moves on to the second, whose callbacks have another secret. */
    private void failOverAndDecline() {
        api.takes("PUT /v1/gateways/b "
                + CardGateway.resourceOf(1).replaceFirst("whsec_[^\"]+", "whsec_" + "b".repeat(32)));
        isSilent = true;
        api.takes(ApiWorld.order("c", 1000, RETRIES + BOTH.formatted("tok_decline")));
        api.time.passMs(15_000);
        assertThat(status()).isEqualTo("requires_payment_method");
    }

    @Test
    void itsSpareHoldIsVoidedWithoutWaitingForTheFirstCardsNextSearch() {
        failOverAndDecline();
        isSilent = false;
        api.time.passMs(200_000);
        isSilent = true;
        secondCard(BOTH.formatted("tok"));
        isSilent = false;
        assertThat(status()).isEqualTo("completed");
        api.time.passMs(40_000);
        assertThat(first.operations())
                .map(OperationRecord::type)
                .containsExactly(
                        OperationType.AUTHORIZATION,
                        OperationType.VOID,
                        OperationType.AUTHORIZATION,
                        OperationType.VOID);
    }

    @Test
    void theFirstCardsSpareHoldIsFoundByItsCallback() {
        failOverAndDecline();
        secondCard("'payment_methods':[{'gateway':'b','token':'tok'}]");
        first.callBack("{\"operation\": " + answers.getFirst() + '}');
        api.time.passMs(500);
        String hold = new JsonMapper().readTree(answers.getFirst()).path("id").asString();
        assertThat(api.takes("GET /v1/search/checkouts?gateway_operation=" + hold)
                        .body()
                        .path("checkouts"))
                .hasSize(1);
    }
}
