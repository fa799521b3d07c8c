package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpClientTest {
    private static final byte[] BODY = {1, 2, 3};

    @AutoClose
    private final Fixture fixture = new Fixture();

    @Test
    void reachesAServerThatHasOnlyHttp1() throws IOException {
        var plain = com.sun.net.httpserver.HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 500);
        var paid = new AtomicInteger();
        plain.createContext("/pay", exchange -> {
            paid.incrementAndGet();
            exchange.sendResponseHeaders(201, -1);
            exchange.close();
        });
        plain.start();
        try {
            URI base = URI.create("http://127.0.0.1:" + plain.getAddress().getPort());
            var client = new HttpClient(fixture.clientLoop, base, null, Protocol.NEGOTIATED);
            assertThat(sendMany(client, 20, "/pay", 20_000))
                    .allMatch(call -> call.join().status() == 201);
            assertThat(paid).hasValue(20);
        } finally {
            plain.stop(0);
        }
    }

    @Test
    void aRequestThatAFrozenLoopHasYetToWriteNeverLeaves() {
        HttpClient client = fixture.client(Protocol.NEGOTIATED);
        fixture.post(client, "/", BODY);
        fixture.post(client, "/", BODY);
        var late = new CompletableFuture<Response>();

        var _ = fixture.clientLoop.submit(() -> {
            client.send(new Request("POST", "/", Headers.NONE, BODY), 20_000, late::complete);
            Thread.sleep(HttpClient.UNWRITTEN_MS_MAX + 100);
            return true;
        });

        assertThat(late.join().status()).isZero();
        assertThat(fixture.post(client, "/", BODY).status()).isEqualTo(200);
        assertThat(fixture.handled).hasValue(3);
    }

    /** The name is in this module's own hosts file, and nothing listens at its first address. */
    @Test
    void triesEveryAddressOfAName() {
        URI base = URI.create("http://two-addresses.test:" + fixture.server.port());
        assertThat(fixture.post(new HttpClient(fixture.clientLoop, base, null), "/", BODY)
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource
    void namesItsProgram(Protocol protocol) {
        try (var fixture = new Fixture()) {
            Response answer = fixture.post(fixture.client(protocol), "/agent", new byte[0]);
            assertThat(answer.headers().get("x-seen")).isEqualTo("Tessaly-Pay");
        }
    }

    @ParameterizedTest
    @EnumSource
    void callsUnderThePathPrefix(Protocol protocol) {
        var client = new HttpClient(fixture.clientLoop, fixture.url("/base/"), null, protocol);
        Response response = fixture.post(client, "/a%20b?c=d", BODY);
        assertThat(response.status()).isEqualTo(200);
        assertThat(response.headers().get("x-seen")).isEqualTo("POST /base/a%20b?c=d hi");
        assertThat(response.body()).isEqualTo(BODY);
    }

    @ParameterizedTest
    @EnumSource
    void bodyLimitsDependOnTheTarget(Protocol protocol) {
        HttpClient client = fixture.client(protocol);
        byte[] upload = new byte[5 << 20];
        new Random(1).nextBytes(upload);
        assertThat(fixture.post(client, "/", new byte[65_536]).status()).isEqualTo(200);
        assertThat(fixture.post(client, "/", new byte[65_537]).status()).isEqualTo(413);
        assertThat(fixture.post(client, "/", upload).bodyText()).contains("\"body_too_large\",\"retriable\":false");
        assertThat(fixture.post(client, "/upload", upload).body()).isEqualTo(upload);
    }

    @Test
    void curlEndsAtOnceWhenItsUploadIsRefused() throws IOException, InterruptedException {
        Process curl = new ProcessBuilder(
                        "curl",
                        "-s",
                        "-m",
                        "30",
                        "--noproxy",
                        "*",
                        "--http2-prior-knowledge",
                        "--data-binary",
                        "@-",
                        fixture.url("/").toString())
                .start();
        try (var upload = curl.getOutputStream()) {
            upload.write(new byte[20 << 20]);
        }

        assertThat(curl.getInputStream()).asString(StandardCharsets.UTF_8).contains("body_too_large");
        assertThat(curl.waitFor()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void failuresGetProblemAnswers(Protocol protocol) {
        HttpClient client = fixture.client(protocol);
        assertThat(fixture.post(client, "/throw", BODY).status()).isEqualTo(500);
        assertThat(fixture.post(client, "/" + "a".repeat(20_000), BODY).status())
                .isEqualTo(431);
        assertThat(fixture.post(client, "/", BODY).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @EnumSource
    void timesOutOnceAndNeverRetries(Protocol protocol) {
        HttpClient client = fixture.client(protocol);
        assertThat(fixture.post(client, "/", BODY).status()).isEqualTo(200);
        assertThat(sendMany(client, 1, "/never", 100))
                .allMatch(call -> call.join().status() == 0);
        assertThat(fixture.post(client, "/slow", BODY).status()).isEqualTo(200);
        assertThat(fixture.handled).hasValue(3);
    }

    @ParameterizedTest
    @EnumSource
    void aCallbackThatThrowsLeavesOtherCallsAlone(Protocol protocol) {
        HttpClient client = fixture.client(protocol);
        var slow = fixture.send(client, Request.get("/slow", Headers.NONE), 20_000);
        fixture.clientLoop.execute(() -> client.send(Request.get("/", Headers.NONE), 20_000, _ -> {
            throw new IllegalStateException("planted");
        }));
        assertThat(slow.join().status()).isEqualTo(200);
        assertThat(fixture.handled).hasValue(2);
    }

    @ParameterizedTest
    @EnumSource
    void theGuardSeesACallbacksException(Protocol protocol) {
        var caught = new CompletableFuture<Throwable>();
        var client = new HttpClient(
                fixture.clientLoop,
                fixture.url(""),
                null,
                protocol,
                callback -> caught.complete(catchThrowable(callback::run)));
        fixture.clientLoop.execute(() -> client.send(Request.get("/", Headers.NONE), 20_000, answer -> {
            throw new IllegalStateException("planted at " + answer.status());
        }));
        assertThat(caught.join()).hasMessage("planted at 200");
    }

    @Test
    void aHeaderThatWouldSplitTheRequestFailsTheCall() {
        var request = Request.get("/", Headers.of("x-note", "a\r\nb: c"));
        assertThat(fixture.send(fixture.client(Protocol.HTTP_1_1), request, 20_000)
                        .join()
                        .status())
                .isZero();
        assertThat(fixture.handled).hasValue(0);
    }

    @Test
    void holdsSixtyThousandCallsOpen() {
        HttpClient client = fixture.client(Protocol.HTTP_2);
        var calls = IntStream.rangeClosed(1, 20)
                .mapToObj(round -> {
                    var sent = sendMany(client, 3000, "/hold", 50_000);
                    while (fixture.handled.get() < round * 3000 && sent.stream().noneMatch(CompletableFuture::isDone)) {
                        Thread.onSpinWait();
                    }
                    return sent;
                })
                .flatMap(List::stream)
                .toList();
        fixture.releaseHeld();
        assertThat(calls).hasSize(60_000).allMatch(call -> call.join().status() == 200);
    }

    @Test
    void manyResetsLeaveOtherCallsAlone() {
        HttpClient client = fixture.client(Protocol.HTTP_2);
        var survivor = sendMany(client, 1, "/hold", 50_000).getFirst();
        fixture.post(client, "/", BODY);
        for (int round = 0; round < 10; round++) {
            assertThat(sendMany(client, 900, "/never", 1))
                    .allMatch(call -> call.join().status() == 0);
        }
        fixture.releaseHeld();
        assertThat(survivor.join().status()).isEqualTo(200);
        assertThat(fixture.handled).hasValue(9002);
    }

    @Test
    void failsOpenAndLaterCallsWhenTheServerStops() {
        HttpClient client = fixture.client(Protocol.HTTP_2);
        var open = sendMany(client, 5, "/never", 600_000);
        fixture.post(client, "/", BODY);
        fixture.server.close();
        assertThat(open).allMatch(call -> call.join().status() == 0);
        assertThat(sendMany(client, 5, "/", 600_000))
                .allMatch(call -> call.join().status() == 0);
    }

    @Test
    void givesUpOnUnwrittenCallsAndOnSilentConnections() throws Exception {
        try (var silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            var client =
                    new HttpClient(fixture.clientLoop, URI.create("http://127.0.0.1:" + silent.getLocalPort()), null);
            long startNs = System.nanoTime();
            assertThat(sendMany(client, 1, "/", 600_000).getFirst().join().status())
                    .isZero();
            assertThat((System.nanoTime() - startNs) / 1_000_000).isBetween(1000L, 4000L);
            try (Socket accepted = silent.accept()) {
                byte[] emptySettings = {0, 0, 0, 4, 0, 0, 0, 0, 0};
                accepted.getOutputStream().write(emptySettings);
                assertThat(sendMany(client, 1, "/", 600_000).getFirst().join().status())
                        .isZero();
                assertThat((System.nanoTime() - startNs) / 1_000_000).isGreaterThan(5000L);
            }
        }
    }

    @Test
    void staysWithHttp2WhenAServerIsOnlySlow() throws Exception {
        try (var busy = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            URI base = URI.create("http://127.0.0.1:" + busy.getLocalPort());
            var client = new HttpClient(fixture.clientLoop, base, null, Protocol.NEGOTIATED);
            sendMany(client, 1, "/", 20_000);
            try (Socket ignored = busy.accept()) {
                assertThat(catchThrowable(ignored.getInputStream()::readAllBytes))
                        .hasMessage("Connection reset");
            }
            // A call that comes before the client has seen its own close fails unsent, so they keep coming.
            fixture.clientLoop.scheduleWithFixedDelay(
                    () -> sendMany(client, 1, "/", 20_000), 0, 200, TimeUnit.MILLISECONDS);
            try (Socket next = busy.accept()) {
                assertThat(next.getInputStream().readNBytes(3)).asString().isEqualTo("PRI");
            }
        }
    }

    private List<CompletableFuture<Response>> sendMany(HttpClient client, int count, String target, long timeoutMs) {
        return IntStream.range(0, count)
                .mapToObj(_ -> fixture.send(client, Request.get(target, Headers.NONE), timeoutMs))
                .toList();
    }
}
