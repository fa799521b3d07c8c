package pay.tessaly.gatewaysimulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.DumpPage;
import pay.tessaly.gatewaysimulator.model.FeedBreak;
import pay.tessaly.gatewaysimulator.model.GatewayStats;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.http.Proxies;

/** A blocking client of one simulated gateway's control API. Failures are {@link UncheckedIOException}s. */
public final class GatewayControl implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The JDK's timeout ends with an answer's headers. */
    private static final Duration WHOLE_ANSWER_TIMEOUT = Duration.ofMinutes(2);

    /** Each is a connection, so that all the gateway's threads write pages at once. */
    private static final int PAGES_AHEAD = 16;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String base;
    private final String key;
    private final Duration wholeAnswerTimeout;

    public GatewayControl(URI base, String key) {
        this(base, key, WHOLE_ANSWER_TIMEOUT);
    }

    GatewayControl(URI base, String key, Duration wholeAnswerTimeout) {
        this.wholeAnswerTimeout = wholeAnswerTimeout;
        this.base = base.toString().replaceAll("/+$", "");
        this.key = key;
    }

    public void schedule(Schedule schedule) {
        await(send("PUT", "/sim/schedule", schedule));
    }

    /** It must be idle. */
    public void forgetBefore(long epochMs) {
        await(send("POST", "/sim/forget", Map.of("before_epoch_ms", epochMs)));
    }

    /** See {@link pay.tessaly.gatewaysimulator.rules.Provider#abandon}. */
    public boolean abandon(String reference) {
        return read(send("POST", "/sim/provider/abandon", Map.of("reference", reference)), Boolean.class);
    }

    public GatewayStats stats() {
        return read(send("GET", "/sim/stats", null), GatewayStats.class);
    }

    /** With the check off, every call runs as new, whatever its idempotency key. */
    public void checkKeys(boolean enabled) {
        await(send("PUT", "/sim/key-check", Map.of("enabled", enabled)));
    }

    public FeedBreak.Report plantBreaks(List<FeedBreak.Kind> kinds) {
        return read(send("POST", "/sim/breaks", Map.of("kinds", kinds)), FeedBreak.Report.class);
    }

    public FeedBreak.Report breaks() {
        return read(send("GET", "/sim/breaks", null), FeedBreak.Report.class);
    }

    /**
     * Streams every operation in the order of creation, so parents come before their children. It is whole only if no
     * operation is made meanwhile.
     */
    public void dump(Consumer<OperationRecord> each) {
        pages(0, 1).forEach(page -> page.operations().forEach(each));
    }

    /** One of {@code shares} shares of the operations. Pages are fetched as they are iterated, a few ahead. */
    public Iterable<DumpPage> pages(int share, int shares) {
        return () -> new Iterator<>() {
            private final ArrayDeque<CompletableFuture<DumpPage>> coming = new ArrayDeque<>();
            private int nextPage = share;
            private boolean more = true;

            @Override
            public boolean hasNext() {
                return more;
            }

            @Override
            public DumpPage next() {
                for (; coming.size() < PAGES_AHEAD; nextPage += shares) {
                    var call = send("GET", "/sim/operations?page=" + nextPage, null);
                    coming.add(call.handleAsync((_, _) -> DumpPage.decode(await(call))));
                }
                try {
                    DumpPage page = coming.removeFirst().join();
                    more = page.more();
                    return page;
                } catch (CompletionException e) {
                    throw e.getCause() instanceof RuntimeException cause ? cause : e;
                }
            }
        };
    }

    /** Adds up to 64 KiB to a mailbox, unless that is full. */
    public boolean offer(String mailbox, byte[] bytes) {
        return read(
                sendBody("POST", "/sim/mailbox?name=" + mailbox, HttpRequest.BodyPublishers.ofByteArray(bytes)),
                Boolean.class);
    }

    /** Empties a mailbox. */
    public byte[] take(String mailbox) {
        return await(send("DELETE", "/sim/mailbox?name=" + mailbox, null));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private CompletableFuture<HttpResponse<byte[]>> send(String method, String target, @Nullable Object body) {
        return sendBody(
                method,
                target,
                body == null
                        ? HttpRequest.BodyPublishers.noBody()
                        : HttpRequest.BodyPublishers.ofByteArray(ControlJson.MAPPER.writeValueAsBytes(body)));
    }

    private CompletableFuture<HttpResponse<byte[]>> sendBody(
            String method, String target, HttpRequest.BodyPublisher body) {
        var request = Proxies.requestTo(URI.create(base + target))
                .timeout(TIMEOUT)
                .header("authorization", "Bearer " + key)
                .method(method, body);
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(wholeAnswerTimeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(cause -> CompletableFuture.failedFuture(
                        cause instanceof TimeoutException
                                ? new HttpTimeoutException("the answer to " + target + " never ended")
                                : cause));
    }

    private <T> T read(CompletableFuture<HttpResponse<byte[]>> call, Class<T> type) {
        return ControlJson.MAPPER.readValue(await(call), type);
    }

    private byte[] await(CompletableFuture<HttpResponse<byte[]>> call) {
        HttpResponse<byte[]> response;
        try {
            response = call.join();
        } catch (CompletionException e) {
            throw new UncheckedIOException(
                    "Can't reach the simulated gateway at " + base + ": " + e.getCause(), new IOException(e));
        }
        if (response.statusCode() != 200) {
            String message =
                    response.uri() + " answered " + response.statusCode() + ": " + new String(response.body(), UTF_8);
            throw new UncheckedIOException(message, new IOException(message));
        }
        return response.body();
    }
}
