package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.DumpPage;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** A gateway on a hand-turned clock. JSON is written here with single quotes. */
final class Rig implements Surroundings {
    static final String SECRET = "whsec_c2VjcmV0";

    final SimulatedGateway gateway = new SimulatedGateway("key", SECRET, 7, 1);
    final List<Request> callbacks = new ArrayList<>();
    int callbackStatus = 200;

    private final Handler handler = gateway.handler(this);
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::atUs).thenComparingLong(Timer::order));
    private long nowUs = 1_800_000_000_000_000L;
    private long count;

    private record Timer(long atUs, long order, Runnable task) {}

    /** A call, whose status is 0 until it is answered. */
    static final class Call {
        Response response = Response.NO_ANSWER;

        int status() {
            return response.status();
        }

        JsonNode json() {
            return ControlJson.MAPPER.readTree(response.body());
        }

        String id() {
            return json().path("id").asString();
        }

        /** The decline code if there is one, or else the status. */
        String outcome() {
            return json().path(json().has("decline_code") ? "decline_code" : "status")
                    .asString();
        }
    }

    Rig() {
        send("PUT", "/sim/schedule", "", "{'timeline': [{}], 'key_ttl_s': 600, 'callbacks': ['http://node']}");
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public void schedule(long delayUs, Runnable task) {
        timers.add(new Timer(nowUs + delayUs, count++, task));
    }

    @Override
    public void post(URI node, Request request, long timeoutMs, Consumer<Response> onResponse) {
        callbacks.add(request);
        schedule(0, () -> onResponse.accept(new Response(callbackStatus, Headers.NONE, new byte[0])));
    }

    void pass(long ms) {
        long untilUs = nowUs + ms * 1000;
        while (!timers.isEmpty() && timers.peek().atUs <= untilUs) {
            nowUs = timers.peek().atUs;
            timers.remove().task.run();
        }
        nowUs = untilUs;
    }

    Call send(String method, String target, String key, String json) {
        return send(method, target, Headers.of("authorization", "Bearer key", "idempotency-key", key), json);
    }

    Call send(String method, String target, Headers headers, String json) {
        var call = new Call();
        var request =
                new Request(method, target, headers, json.replace('\'', '"').getBytes(UTF_8));
        handler.handle(request, response -> call.response = response);
        pass(0);
        return call;
    }

    Call get(String target) {
        return send("GET", target, "", "");
    }

    void weather(String json) {
        assertThat(send("PUT", "/sim/weather", "", json).status()).isEqualTo(200);
    }

    Call authorize(String key, long amount, String paymentMethod) {
        String json =
                "{'reference': '%s', 'amount': %d, 'currency': 'usd', 'payment_method': '%s', 'metadata': {'checkout': 'c1'}}";
        return send("POST", "/v1/authorizations", key, json.formatted(key, amount, paymentMethod));
    }

    Call capture(String authorization, long amount) {
        return fresh(
                "captures",
                "'authorization': '%s', 'amount': %d, 'metadata': {'seller': 's1'}".formatted(authorization, amount));
    }

    Call refund(String capture, long amount) {
        return fresh(
                "refunds", "'capture': '%s', 'amount': %d, 'metadata': {'refund': 'r1'}".formatted(capture, amount));
    }

    Call cancel(String authorization) {
        return fresh("voids", "'authorization': '%s'".formatted(authorization));
    }

    Call payout() {
        return fresh("payouts", "'destination': 's2', 'amount': 9, 'currency': 'EUR', 'metadata': {'payout': 'p1'}");
    }

    List<OperationRecord> record() {
        List<OperationRecord> record = new ArrayList<>();
        for (int number = 0; ; number++) {
            DumpPage page = DumpPage.decode(
                    get("/sim/operations?page=" + number).response.body());
            record.addAll(page.operations());
            if (!page.more()) {
                return record;
            }
        }
    }

    List<String> feed() {
        return get("/v1/settlements").response.bodyText().lines().skip(1).toList();
    }

    private Call fresh(String path, String fields) {
        String key = "k" + count++;
        return send("POST", "/v1/" + path, key, "{'reference': '" + key + "', " + fields + "}");
    }
}
