package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.connector.Errand;
import pay.tessaly.engine.connector.ProviderClock;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Gives the connector's requests these answers, in order and at once. JSON is written here with single quotes. */
final class ScriptedStripe implements Loop {
    final List<Request> requests = new ArrayList<>();

    private final ArrayDeque<Response> answers = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom(1);

    ScriptedStripe then(int status, String json, String... headers) {
        answers.add(new Response(
                status, Headers.of(headers), json.replace('\'', '"').getBytes(UTF_8)));
        return this;
    }

    ScriptedStripe thenReplays(int status, String json) {
        return then(status, json, "idempotent-replayed", "true");
    }

    /** Gives the call's answer, or why it failed. */
    <T> Object run(BiConsumer<Errand, Consumer<T>> call) {
        List<Object> endings = new ArrayList<>();
        var errand = new Errand(
                this,
                (request, _, then) -> {
                    requests.add(request);
                    then.accept(answers.remove());
                },
                new ProviderClock(),
                "sk_test_1",
                1000,
                endings::add);
        call.accept(errand, endings::add);
        if (endings.size() != 1 || !answers.isEmpty()) {
            throw new AssertionError("it ended with " + endings + ", and left " + answers.size() + " answers");
        }
        return endings.getFirst();
    }

    List<String> paths() {
        return requests.stream()
                .map(request -> request.method() + ' ' + request.target().split("\\?")[0])
                .toList();
    }

    List<String> keys() {
        return requests.stream()
                .map(request -> String.valueOf(request.headers().get("idempotency-key")))
                .toList();
    }

    String body(int request) {
        return URLDecoder.decode(new String(requests.get(request).body(), UTF_8), UTF_8);
    }

    @Override
    public long nowMs() {
        return 0;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public long cpuUs() {
        return 0;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        task.run();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
