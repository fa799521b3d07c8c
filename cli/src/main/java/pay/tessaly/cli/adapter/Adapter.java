package pay.tessaly.cli.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Blocking calls to the adapter under test. Those that promise a result outlast whatever the protocol allows, such as lost
 * answers and stored errors, and throw a {@link Breach} for anything else.
 *
 * @param endpoint may be called on any thread
 * @param timeoutMs how long one request waits for its answer
 */
record Adapter(HttpGateway.Endpoint endpoint, String key, GatewayProfile profile, long timeoutMs) {
    private static final long PATIENCE_MS = 60_000;
    private static final long PAUSE_MS = 200;

    /** The answers that say nothing, and are no error of the caller's. */
    private static final Set<Integer> TRY_AGAIN = Set.of(0, 409, 429);

    Adapter withKey(String other) {
        return new Adapter(endpoint, other, profile, timeoutMs);
    }

    Response sendOnce(Order order) {
        Headers headers = Headers.of(
                "authorization", "Bearer " + key, "content-type", "application/json", "idempotency-key", order.key());
        return exchange(new Request("POST", order.path(), headers, Json.MAPPER.writeValueAsBytes(order.body())));
    }

    /** Repeats it under its key until the answer says something, if only the stored error. */
    Response send(Order order) {
        return eventually(
                "an answer to POST " + order.path(),
                () -> Optional.of(sendOnce(order)).filter(answer -> isStoredError(answer) || !saysNothing(answer)));
    }

    Response get(String target) {
        return eventually(
                "an answer to GET " + target,
                () -> Optional.of(exchange(Request.get(target, Headers.of("authorization", "Bearer " + key))))
                        .filter(answer -> !saysNothing(answer)));
    }

    /** The order's operation, which may be undecided. */
    JsonNode make(Order order) {
        return eventually("an operation from POST " + order.path(), new Supplier<>() {
            private Order attempt = order;

            @Override
            public Optional<JsonNode> get() {
                Response answer = send(attempt);
                if (!isStoredError(answer)) {
                    return Optional.of(operationIn(answer, order));
                }
                attempt = order.underNewKey();
                sleepUntil(nowMs() + profile.searchLagMs());
                return search(order).stream().findFirst();
            }
        });
    }

    /** Makes the operation, waits for its outcome, and requires this one. */
    JsonNode expect(String status, Order order, String what) {
        JsonNode made = make(order);
        JsonNode decided = !statusOf(made).equals("pending")
                ? made
                : eventually(
                        "the outcome of " + what,
                        () -> Optional.of(read(order, made))
                                .filter(now -> !statusOf(now).equals("pending")));
        Breach.unless(
                statusOf(decided).equals(status), () -> "%s must be %s, but is %s".formatted(what, status, decided));
        return decided;
    }

    JsonNode read(Order order, JsonNode operation) {
        JsonNode now = order.own(read(operation));
        Breach.unless(
                now.path("id").equals(operation.path("id")),
                () -> "a read of %s gave %s".formatted(operation.path("id"), now));
        return now;
    }

    List<JsonNode> search(Order order) {
        JsonNode found = body(get("/v1/operations?reference=" + order.reference()), "a search")
                .path("operations");
        Breach.unless(found.isArray(), () -> "a search's answer lacks the list `operations`");
        return found.valueStream().map(order::own).toList();
    }

    /** What a read of the authorization lists for this capture. */
    List<JsonNode> listed(Order capture, JsonNode authorization) {
        JsonNode captures = read(authorization).path("captures");
        Breach.unless(
                captures.isArray(),
                () -> "a read of an authorization lacks the list `captures`, which it needs even if that is empty");
        return captures.valueStream()
                .filter(each -> each.path("reference").asString("").equals(capture.reference()))
                .map(capture::own)
                .toList();
    }

    private JsonNode read(JsonNode operation) {
        return read(operation.path("id").asString());
    }

    JsonNode read(String id) {
        return body(get(pathOf(id)), "a read of " + id);
    }

    static String pathOf(String operation) {
        return "/v1/operations/" + URLEncoder.encode(operation, UTF_8).replace("+", "%20");
    }

    static JsonNode operationIn(Response answer, Order order) {
        JsonNode operation = order.own(body(answer, "POST " + order.path()));
        boolean decided = statusOf(operation).matches("succeeded|declined");
        Breach.unless(
                decided == (answer.status() == 200),
                () -> "an operation that is %s came with status %d".formatted(statusOf(operation), answer.status()));
        return operation;
    }

    private static JsonNode body(Response answer, String call) {
        Breach.unless(isSuccess(answer), () -> call + " got status " + answer.status());
        return json(answer.body());
    }

    static boolean isSuccess(Response answer) {
        return answer.status() == 200 || answer.status() == 202;
    }

    static boolean isStoredError(Response answer) {
        return answer.status() == 500
                && json(answer.body()).path("code").asString("").equals("internal_error");
    }

    static boolean saysNothing(Response answer) {
        return TRY_AGAIN.contains(answer.status()) || answer.status() >= 500;
    }

    static JsonNode json(byte[] body) {
        try {
            return Json.MAPPER.readTree(body);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    static String statusOf(JsonNode operation) {
        return operation.path("status").asString("");
    }

    Response exchange(Request request) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        endpoint.send(request, timeoutMs, answer::complete);
        return answer.join();
    }

    static <T> T eventually(String what, Supplier<Optional<T>> attempt) {
        return within(PATIENCE_MS, attempt).orElseThrow(() -> new Breach("a minute passed without " + what));
    }

    static <T> Optional<T> within(long limitMs, Supplier<Optional<T>> attempt) {
        long endMs = nowMs() + limitMs;
        Optional<T> result = attempt.get();
        for (long pauseMs = PAUSE_MS; result.isEmpty() && nowMs() < endMs; pauseMs += PAUSE_MS) {
            sleepUntil(Math.min(endMs, nowMs() + pauseMs));
            result = attempt.get();
        }
        return result;
    }

    static long nowMs() {
        return Duration.ofNanos(System.nanoTime()).toMillis();
    }

    static void sleepUntil(long thenMs) {
        try {
            Thread.sleep(Math.max(0, thenMs + 1 - nowMs()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("another sample has failed the check");
        }
    }

    @Override
    public String toString() {
        return "Adapter[" + profile + ", and a key]";
    }
}
