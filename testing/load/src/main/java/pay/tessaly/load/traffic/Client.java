package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Promise;

/** How one worker's clients behave: which node they ask, and when they try again. It runs on the worker's event loop. */
final class Client {
    static final int ANY_NODE = Nodes.NONE;

    private static final int MIN_RETRY_MS = 1000;
    private static final int MAX_RETRY_MS = 3000;
    private static final int MAX_QUOTED_BYTES = 300;

    /** A write, which may take several attempts. */
    interface Write {
        default String method() {
            return "PUT";
        }

        String target();

        default @Nullable String traceParent() {
            return null;
        }

        byte[] body();

        void sending();

        /** Called for every attempt. */
        void answered(Response response, boolean isLast);
    }

    private final Stage stage;
    private final EventLoop loop;
    private final Connections connections;
    private final SplittableRandom random;
    private final CompletableFuture<Void> failure;
    private int unfinished;
    private int givenUp;

    /** {@code failure} is told of a bug in a callback, which an event loop would only log. */
    Client(
            Stage stage,
            EventLoop loop,
            Connections connections,
            SplittableRandom random,
            CompletableFuture<Void> failure) {
        this.stage = stage;
        this.loop = loop;
        this.connections = connections;
        this.random = random;
        this.failure = failure;
    }

    SplittableRandom random() {
        return random;
    }

    /** No request is open, and none is waiting to be sent again. */
    boolean isIdle() {
        return unfinished == 0;
    }

    /** How many requests are open, or waiting to be sent. */
    int unfinished() {
        return unfinished;
    }

    void countGivenUp() {
        givenUp++;
    }

    /** How many calls about marketplace orders were repeated until they were overdue. */
    int givenUp() {
        return givenUp;
    }

    private int nodeFor(String target) {
        return stage.nodes().pickFor(target, random, Nodes.NONE);
    }

    void later(long delayMs, Runnable action) {
        unfinished++;
        loop.schedule(() -> finish(action), delayMs, TimeUnit.MILLISECONDS);
    }

    void get(int node, String target, long timeoutMs, Consumer<Response> then) {
        get(node, target, null, timeoutMs, then);
    }

    void get(int node, String target, @Nullable String traceParent, long timeoutMs, Consumer<Response> then) {
        unfinished++;
        connections.get(
                node == ANY_NODE ? nodeFor(target) : node,
                target,
                traceParent,
                timeoutMs,
                response -> finish(() -> {
                    inspect(target, response);
                    then.accept(response);
                }));
    }

    /** One attempt, at any node. */
    void send(String method, String target, byte[] body, Consumer<Response> then) {
        unfinished++;
        connections.write(
                nodeFor(target),
                method,
                target,
                null,
                body,
                response -> finish(() -> {
                    inspect(target, response);
                    then.accept(response);
                }));
    }

    /** One attempt, with this key in place of the run's. */
    void sendAs(@Nullable String key, String method, String target, byte[] body, Consumer<Response> then) {
        unfinished++;
        connections.sendAs(key, nodeFor(target), method, target, body, response -> finish(() -> then.accept(response)));
    }

    void administer(String method, String target, byte[] body, Consumer<Response> then) {
        unfinished++;
        connections.administer(
                nodeFor(target), method, target, body, "0", response -> finish(() -> then.accept(response)));
    }

    /** Sends a write until it has a definite answer, and once more if that is a refusal. */
    void write(Write write) {
        attempt(write, Nodes.NONE, true);
    }

    private void attempt(Write write, int avoided, boolean mayRetryRefusal) {
        String target = write.target();
        int node = stage.nodes().pickFor(target, random, avoided);
        write.sending();
        long sentUs = stage.nowUs();
        unfinished++;
        connections.write(
                node,
                write.method(),
                target,
                write.traceParent(),
                write.body(),
                response -> finish(() -> {
                    inspect(target, response);
                    stage.history().writes().add(sentUs, stage.nowUs(), Connections.isDefinite(response));
                    boolean refused = Connections.isRefused(response);
                    boolean again =
                            refused ? mayRetryRefusal : !Connections.isDefinite(response) && !stage.isPastHope();
                    write.answered(response, !again);
                    if (again) {
                        later(
                                random.nextInt(MIN_RETRY_MS, MAX_RETRY_MS),
                                () -> attempt(write, node, mayRetryRefusal && !refused));
                    }
                }));
    }

    private void finish(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException e) {
            failure.completeExceptionally(e);
        }
        unfinished--;
    }

    private void inspect(String target, Response response) {
        if (!Connections.isDefinite(response)) {
            stage.progress().countError();
        } else if (Connections.isRefused(response) && response.headers().get("retry-after") == null) {
            stage.history().findings().broken(Promise.PROTOCOL, target + " was refused without Retry-After");
        }
    }

    /** Reports an answer unless it is a refusal, a 504 or silence, which any request may get. */
    void expectNoOther(String target, Response response) {
        if (response.status() != 0 && response.status() != 504 && !Connections.isRefused(response)) {
            stage.history().findings().broken(Promise.PROTOCOL, target + " got " + quote(response));
        }
    }

    static String quote(Response response) {
        int length = Math.min(response.body().length, MAX_QUOTED_BYTES);
        return response.status() + " "
                + new String(response.body(), 0, length, StandardCharsets.UTF_8).replaceAll("\\p{Cntrl}", " ");
    }
}
