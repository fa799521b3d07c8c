package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.trace.Tracer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

class TracingTest {
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String CALLER = "00f067aa0ba902b7";
    private static final String SAMPLED = "00-" + TRACE + '-' + CALLER + "-01";
    private static final String SUBMIT = "PUT /v1/checkouts/{id}";
    private static final String ORDER = """
            {"shopper":"u","currency":"USD","payment_method":"t","legs":[{"seller":"ann","amount":500}]}""";

    private ApiWorld api = new ApiWorld();

    private List<Response> send(String key, String traceParent, String method, String target, String body) {
        Headers headers = Headers.of("authorization", "Bearer " + key, "traceparent", traceParent);
        List<Response> answers = new ArrayList<>();
        api.world.exchange(
                api.world.machine("n0")::handle,
                new Request(method, target, headers, body.getBytes(UTF_8)),
                10_000,
                answers::add);
        return answers;
    }

    private int submit(String key, String traceParent) {
        List<Response> answers = send(key, traceParent, "PUT", "/v1/checkouts/c?wait=5", ORDER);
        assertThat(api.time.passUntil(() -> !answers.isEmpty(), 10_000)).isTrue();
        return answers.getFirst().status();
    }

    private List<JsonNode> spans() {
        return api.world.machines().stream()
                .flatMap(node -> api.takes(node, "GET /v1/node/spans?trace=" + TRACE)
                        .body()
                        .required("spans")
                        .valueStream())
                .toList();
    }

    /** Each span as its parent's name and its own. */
    private List<String> tree() {
        List<JsonNode> spans = spans();
        Map<String, String> names = spans.stream()
                .collect(Collectors.toMap(
                        span -> span.required("span_id").asString(),
                        span -> span.required("name").asString()));
        names.put(CALLER, "caller");
        return spans.stream()
                .map(span -> names.get(span.required("parent_id").asString()) + " > "
                        + span.required("name").asString())
                .toList();
    }

    @Test
    void aSampledCheckoutLeavesOneTreeUnderItsCallersSpan() {
        assertThat(submit(Client.ADMIN_KEY, SAMPLED)).isEqualTo(200);

        assertThat(tree())
                .containsExactlyInAnyOrder(
                        "caller > " + SUBMIT,
                        SUBMIT + " > queue",
                        SUBMIT + " > commit",
                        SUBMIT + " > checkout",
                        "checkout > gateway authorization",
                        "checkout > commit capturing",
                        "checkout > gateway capture",
                        "checkout > commit posting",
                        "checkout > post",
                        "post > queue",
                        "post > commit",
                        "checkout > commit completed");
        assertThat(spans())
                .allMatch(span -> span.required("start_us").asLong()
                        <= span.required("end_us").asLong());
    }

    @Test
    void aChangeOfLeaderLeavesNoSpanWithoutItsParent() {
        Machine leader = api.leaderOf(api.world
                .placement()
                .orElseThrow()
                .owner(ShardKinds.CHECKOUT, "c")
                .id());
        api.world
                .gateways()
                .forEach(gateway ->
                        gateway.holdAnswers(request -> request.method().equals("POST") ? 500 : 0));
        send(Client.ADMIN_KEY, SAMPLED, "PUT", "/v1/checkouts/c", ORDER);
        api.time.passMs(300);
        Runnable reconnect = api.cutOff(leader);
        api.time.passMs(20_000);
        reconnect.run();
        api.time.passMs(20_000);

        assertThat(tree())
                .contains("checkout > gateway authorization")
                .doesNotContain("checkout > commit completed")
                .noneMatch(edge -> edge.startsWith("null"));
    }

    /** A repeat and a post are otherwise committed as they were sent. */
    @Test
    void noTraceReachesTheLog() {
        submit(Client.ADMIN_KEY, SAMPLED);
        assertThat(submit(Client.ADMIN_KEY, SAMPLED)).isEqualTo(200);
        assertThat(tree()).filteredOn((SUBMIT + " > commit")::equals).hasSize(2);

        api.upgrade();

        assertThat(api.takes("GET /v1/checkouts/c").text("status")).isEqualTo("completed");
    }

    @Test
    void onlyACallerWithAKeyWhoSamplesIsTraced() {
        assertThat(submit("wrong", SAMPLED)).isEqualTo(401);
        assertThat(submit(Client.ADMIN_KEY, SAMPLED.replace("-01", "-00"))).isEqualTo(200);
        assertThat(submit(Client.ADMIN_KEY, SAMPLED.replace(CALLER, "0".repeat(16))))
                .isEqualTo(200);

        assertThat(spans()).isEmpty();
    }

    @Test
    void aCallerWhoSamplesEverythingIsHeldToTheLimit() {
        for (int each = 0; each < 5 * Tracer.MAX_REQUESTS_PER_S; each++) {
            send(Client.ADMIN_KEY, SAMPLED, "GET", "/v1/era", "");
        }
        api.time.passMs(2000);

        // They may arrive on either side of a full second.
        assertThat(spans()).hasSizeBetween(Tracer.MAX_REQUESTS_PER_S, 2 * Tracer.MAX_REQUESTS_PER_S);
    }

    @Test
    void noContextGoesToANodeOfAnEarlierRelease() {
        api = new ApiWorld(3, FeatureLevel.V0_6);

        assertThat(submit(Client.ADMIN_KEY, SAMPLED)).isEqualTo(200);

        assertThat(tree()).containsExactly("caller > " + SUBMIT);
    }

    @Test
    void aBadPositionIsRefused() {
        assertThat(api.call("GET /v1/node/spans?after=-1").text("detail")).startsWith("after");
        assertThat(api.call("GET /v1/node/spans?trace=XY").text("detail")).startsWith("trace");
    }
}
