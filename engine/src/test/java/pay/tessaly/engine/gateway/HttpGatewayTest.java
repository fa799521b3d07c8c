package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.KEY_SPOILED;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.MISMATCH;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NOT_FOUND;
import static pay.tessaly.engine.gateway.GatewayResult.Nothing.NO_ANSWER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.SteppedLoop;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;

/** What the adapter makes of each answer. */
class HttpGatewayTest {
    private static final GatewayCall CALL = new GatewayCall(
            new OperationRef(OperationRef.Kind.CAPTURE, "c", "s", 1),
            GatewayNumber.BY_HASH,
            0,
            500,
            "USD",
            "op_hold",
            GatewayCall.PLAIN);
    private static final String OWN = """
            {"id": "op 1", "type": "capture", "reference": "t:c:c:s:1", "status": "succeeded", "amount": 500,
             "currency": "usd", "parent": "op_hold"}""";
    private static final GatewayResult CAPTURED = new GatewayResult.Decided(true, "op 1");

    private final List<String> targets = new ArrayList<>();

    private GatewayResult ask(Response answer, BiConsumer<Gateway, Consumer<GatewayResult>> request) {
        HttpGateway.Endpoint endpoint = (asked, _, then) -> {
            targets.add(asked.target());
            then.accept(answer);
        };
        List<GatewayResult> seen = new ArrayList<>();
        request.accept(
                new HttpGateway(endpoint, "key", new References("t"), new CallTimeouts(new SteppedLoop())), seen::add);
        return seen.getFirst();
    }

    private static Response answer(int status, String body) {
        return new Response(status, Headers.NONE, body.getBytes(UTF_8));
    }

    private GatewayResult send(Response answer) {
        return ask(answer, (gateway, then) -> gateway.send(CALL, 5000, then));
    }

    private GatewayResult read(String body) {
        return ask(answer(200, body), (gateway, then) -> gateway.read(CALL, "op 1", then));
    }

    private GatewayResult search(String... operations) {
        return ask(
                answer(200, "{\"operations\": [" + String.join(",", operations) + "]}"),
                (gateway, then) -> gateway.search(CALL, then));
    }

    private GatewayResult lookUp(String hold, String captures) {
        return ask(
                answer(200, "{\"id\": \"" + hold + "\", \"captures\": [" + captures + "]}"),
                (gateway, then) -> gateway.lookUp(CALL, then));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            200 | {"closed": "t:c:c:s:1", "operations": []}   | NOT_FOUND
            200 | {"closed": "t:c:c:s:1:2", "operations": []} | MISMATCH
            200 | {"operations": []}                          | MISMATCH
            200 | {"closed": "t:c:c:s:1"}                     | NO_ANSWER
            500 | {"code": "internal_error"}                  | NO_ANSWER
            422 | {"code": "outcome_unknown"}                 | REJECTED
            """)
    void onlyAWholeAnswerAboutItsOwnKeyClosesIt(int status, String body, GatewayResult.Nothing expected) {
        assertThat(ask(
                        answer(status, body),
                        (gateway, then) -> gateway.closeKey(CALL, (found, _) -> then.accept(found))))
                .isEqualTo(expected);
    }

    @Test
    void capturesAreSearchedForOnceAnAuthorizationLacksTheirListTwice() {
        Response unlisted = answer(200, "{\"id\": \"op_hold\", \"operations\": []}");

        ask(unlisted, (gateway, then) -> {
            gateway.lookUp(CALL, first -> assertThat(first).isEqualTo(NO_ANSWER));
            assertThat(gateway.profile().listsCaptures()).isTrue();
            gateway.lookUp(CALL, second -> assertThat(second).isEqualTo(NO_ANSWER));
            assertThat(gateway.profile().listsCaptures()).isFalse();
            gateway.lookUp(CALL, then);
        });

        assertThat(targets)
                .containsExactly(
                        "/v1/operations/op_hold", "/v1/operations/op_hold", "/v1/operations?reference=t:c:c:s:1");
    }

    @Test
    void itsOwnOperationCountsHoweverItIsFound() {
        assertThat(List.of(send(answer(200, OWN)), read(OWN), search(OWN), lookUp("op_hold", OWN)))
                .containsOnly(CAPTURED);
        assertThat(targets)
                .containsExactly(
                        "/v1/captures",
                        "/v1/operations/op%201",
                        "/v1/operations?reference=t:c:c:s:1",
                        "/v1/operations/op_hold");
    }

    @ParameterizedTest
    @CsvSource({"capture,refund", "c:s:1,c:z:1", "500,501", "usd,eur", "op_hold,op_other", "amount,total"})
    void oneThatDiffersNeverDoes(String own, String other) {
        String wrong = OWN.replace(own, other);
        assertThat(List.of(send(answer(200, wrong)), read(wrong))).containsOnly(MISMATCH);
        assertThat(search(wrong)).isIn(MISMATCH, GatewayResult.Nothing.REFERENCE_TAKEN);
        assertThat(lookUp("op_hold", wrong).isOperation()).isFalse();
    }

    @Test
    void aReadMustShowTheIdThatWasAskedFor() {
        assertThat(read(OWN.replace("op 1", "op 2"))).isEqualTo(MISMATCH);
        assertThat(lookUp("op_other", "")).isEqualTo(MISMATCH);
        assertThat(lookUp("op_hold", "")).isEqualTo(NOT_FOUND);
    }

    @Test
    void aSuccessCountsBeforeADeclineAndALateFactLeadsToItsParent() {
        assertThat(search(OWN, OWN.replace("succeeded", "declined").replace("op 1", "op 2")))
                .isEqualTo(CAPTURED);
        assertThat(search(OWN.replace("op 1", "op 3").replace("op_hold", "op 1").replace("capture", "chargeback")))
                .isEqualTo(new GatewayResult.Pending("op 1"));
    }

    @Test
    void onlyTheGatewaysOwn500SpoilsAKey() {
        assertThat(send(answer(500, "{\"code\": \"internal_error\"}"))).isEqualTo(KEY_SPOILED);
        assertThat(List.of(send(answer(500, "<html>")), send(answer(500, "")), send(answer(500, "{\"code\": 7}"))))
                .containsOnly(NO_ANSWER);
    }

    @Test
    void retryAfterIsRead() {
        assertThat(send(new Response(429, Headers.of("retry-after", "3"), new byte[0])))
                .isEqualTo(new GatewayResult.Throttled(3000));
        assertThat(send(answer(503, ""))).isEqualTo(new GatewayResult.Throttled(0));
    }
}
