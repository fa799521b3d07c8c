package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
    private static final String LAST = "GET /last HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        try (var fixture = new Fixture();
                Socket socket = fixture.socket("GET /slow HTTP/1.1\r\nhost: a\r\n\r\n"
                        + "HEAD /quick HTTP/1.1\r\nhost: a\r\n\r\n".repeat(500) + LAST)) {
            String answers = readToEnd(socket);
            assertThat(answers).containsSubsequence("/slow", "/quick", "/last");
            assertThat(answers.split("200 OK")).hasSize(503);
        }
    }

    @Test
    void takesAnAbsoluteTargetAndDatesItsAnswers() throws IOException {
        String head = "GET %s HTTP/1.1\r\nhost: a\r\n\r\n";
        try (var fixture = new Fixture();
                Socket socket =
                        fixture.socket(head.formatted("HTTP://a:1/b?c=/d") + head.formatted("https://a?e") + LAST)) {
            assertThat(readToEnd(socket))
                    .containsSubsequence("GET /b?c=/d ", "GET /?e ")
                    .containsPattern("date: \\w{3}, .* GMT");
        }
    }

    @Test
    void wantsExactlyOneHostFromHttp11() throws IOException {
        try (var fixture = new Fixture();
                Socket none = fixture.socket("GET / HTTP/1.1\r\n\r\n");
                Socket two = fixture.socket("GET / HTTP/1.1\r\nhost: a\r\nhost: b\r\n\r\n");
                Socket old = fixture.socket("GET / HTTP/1.0\r\n\r\n")) {
            assertThat(readToEnd(none)).startsWith("HTTP/1.1 400").contains("one Host");
            assertThat(readToEnd(two)).startsWith("HTTP/1.1 400");
            assertThat(readToEnd(old)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void answersExpectContinue() throws IOException {
        String head = "PUT / HTTP/1.1\r\nhost: a\r\nexpect: 100-continue\r\ncontent-length: %d\r\n\r\n";
        try (var fixture = new Fixture();
                Socket small = fixture.socket(head.formatted(2));
                Socket large = fixture.socket(head.formatted(70_000))) {
            assertThat(small.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            small.getOutputStream().write(("ok" + LAST).getBytes(UTF_8));
            assertThat(readToEnd(small)).containsSubsequence("200 OK", "ok", "/last");
            assertThat(readToEnd(large)).startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void refusesLongChunkedBodiesAndNonsense() throws IOException {
        String chunks = ("8000\r\n" + "x".repeat(0x8000) + "\r\n").repeat(3) + "0\r\n\r\n";
        try (var fixture = new Fixture();
                Socket chunked = fixture.socket(
                        "PUT / HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n" + chunks + LAST);
                Socket nonsense = fixture.socket("PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: many\r\n\r\n")) {
            assertThat(readToEnd(chunked)).containsSubsequence("413", "application/problem+json", "/last");
            assertThat(readToEnd(nonsense)).startsWith("HTTP/1.1 400");
        }
    }

    @Test
    void closesUnfinishedAndIdleConnections() throws IOException {
        try (var impatient = new Fixture(new ServerLimits(10, 1 << 20, 100, 600_000, _ -> 100), null);
                var tidy = new Fixture(new ServerLimits(10, 1 << 20, 600_000, 100, _ -> 100), null);
                Socket unfinished = impatient.socket("PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\nx");
                Socket idle = tidy.socket("")) {
            assertThat(readToEnd(unfinished)).isEmpty();
            assertThat(readToEnd(idle)).isEmpty();
        }
    }

    @Test
    void anIdleConnectionMakesWayForANewOne() throws IOException {
        try (var fixture = new Fixture(new ServerLimits(1, 1 << 20, 600_000, 600_000, _ -> 100), null);
                Socket idle = fixture.socket("");
                Socket fresh = fixture.socket(LAST)) {
            assertThat(readToEnd(fresh)).contains("200 OK");
            assertThat(readToEnd(idle)).isEmpty();
        }
    }

    @Test
    void closesTheConnectionThatHoldsMost() throws IOException {
        String unfinished = "PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: 50000\r\n\r\n";
        try (var fixture = new Fixture(new ServerLimits(10, 100_000, 600_000, 600_000, _ -> 50_000), null);
                Socket largest = fixture.socket(unfinished + "x".repeat(45_000));
                Socket second = fixture.socket(unfinished + "x".repeat(30_000));
                Socket third = fixture.socket(unfinished + "x".repeat(30_000))) {
            assertThat(readToEnd(largest)).isEmpty();
            for (Socket kept : new Socket[] {second, third}) {
                kept.getOutputStream().write(("x".repeat(20_000) + LAST).getBytes(UTF_8));
                assertThat(readToEnd(kept)).contains("/last");
            }
        }
    }

    @Test
    void stopsServingAClientThatDoesNotRead() throws Exception {
        try (var fixture = new Fixture();
                Socket socket = fixture.socket("GET /large HTTP/1.1\r\nhost: a\r\n\r\n".repeat(100) + LAST)) {
            Thread.sleep(500);
            assertThat(fixture.handled).hasValueLessThan(20);
            socket.getInputStream().skipNBytes(100L * (3 << 20));
            assertThat(readToEnd(socket)).contains("/last");
        }
    }

    @Test
    void aLongPipelineWaitsInTheSocket() throws IOException {
        // As objects, these requests would be far over the limit, and the connection would be closed.
        try (var fixture = new Fixture(new ServerLimits(10, 200_000, 600_000, 600_000, _ -> 100), null);
                Socket socket = fixture.socket("GET /slow HTTP/1.1\r\nhost: a\r\n\r\n"
                        + "GET / HTTP/1.1\r\nhost: a\r\n\r\n".repeat(2000) + LAST)) {
            assertThat(readToEnd(socket).split("200 OK")).hasSize(2003);
        }
    }

    @Test
    void unreadAnswersCountAgainstTheLimit() throws Exception {
        try (var fixture = new Fixture(new ServerLimits(10, 1 << 20, 600_000, 600_000, _ -> 100), null);
                Socket deaf = fixture.socket("GET /large HTTP/1.1\r\nhost: a\r\n\r\n".repeat(10) + LAST)) {
            Thread.sleep(500);
            assertThat(readToEnd(deaf)).doesNotContain("/last");
        }
    }

    @Test
    void aClientThatHalfClosesGetsEveryAnswer() throws IOException {
        try (var fixture = new Fixture();
                Socket socket = fixture.socket(
                        "GET /slow HTTP/1.1\r\nhost: a\r\n\r\n" + "GET /wait HTTP/1.1\r\nhost: a\r\n\r\n".repeat(40))) {
            socket.shutdownOutput();
            assertThat(readToEnd(socket).split("200 OK")).hasSize(42);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aWaitEndsWhenItsClientGoes(Protocol protocol) throws InterruptedException {
        try (var fixture = new Fixture()) {
            HttpClient client = fixture.client(protocol);
            assertThat(fixture.post(client, "/", new byte[1]).status()).isEqualTo(200);
            assertThat(fixture.send(client, Request.get("/wait", Headers.NONE), 200)
                            .join()
                            .status())
                    .isZero();
            while (fixture.hurried.get() == 0) {
                Thread.sleep(10);
            }
            assertThat(fixture.hurried).hasValue(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void drainingAnswersWhatWasTakenAndTakesNoMore(Protocol protocol) throws InterruptedException {
        try (var fixture = new Fixture()) {
            HttpClient client = fixture.client(protocol);
            var waiting = fixture.send(client, Request.get("/wait", Headers.NONE), 20_000);
            var slow = fixture.send(client, Request.get("/slow", Headers.NONE), 20_000);
            while (fixture.handled.get() < 2) {
                Thread.sleep(10);
            }
            fixture.server.drain(Duration.ofMinutes(5));

            assertThat(waiting.join().status()).isEqualTo(200);
            assertThat(slow.join().status()).isEqualTo(200);
            assertThat(fixture.post(client, "/", new byte[1]).status()).isZero();
            assertThat(fixture.handled).hasValue(2);
        }
    }

    @Test
    void namesAnAddressThatIsTaken() {
        try (var fixture = new Fixture()) {
            var taken = new InetSocketAddress(InetAddress.getLoopbackAddress(), fixture.server.port());
            assertThatThrownBy(() -> HttpServer.start(fixture.serverLoops, taken, null, _ -> (_, _) -> {}))
                    .hasMessageContaining(":" + taken.getPort());
        }
    }

    @Test
    void negotiatesBothVersionsOverTls(@TempDir Path folder) throws Exception {
        var tlsEnds = SelfSigned.ends(folder);
        var jdkTls = SSLContext.getInstance("TLS");
        jdkTls.init(null, tlsEnds.trust().getTrustManagers(), null);
        try (var fixture = new Fixture(Fixture.STANDARD, Tls.forServer(SslContextBuilder.forServer(tlsEnds.keys())))) {
            URI base = URI.create("https://127.0.0.1:" + fixture.server.port());
            for (Protocol protocol : Protocol.values()) {
                var tls = Tls.forClient(SslContextBuilder.forClient().trustManager(tlsEnds.trust()), protocol);
                var client = new HttpClient(fixture.clientLoop, base, tls, protocol);
                checkWithJdkClient(jdkTls, base, protocol == Protocol.HTTP_1_1 ? Version.HTTP_1_1 : Version.HTTP_2);
                assertThat(fixture.post(client, "/large", new byte[9]).body()).hasSize(3 << 20);
                URI otherName = URI.create("https://localhost:" + fixture.server.port());
                var misled = new HttpClient(fixture.clientLoop, otherName, tls, protocol);
                assertThat(fixture.post(misled, "/", new byte[1]).status())
                        .as("a name that the certificate lacks")
                        .isZero();
            }
            var untrusting = new HttpClient(fixture.clientLoop, base, null);
            assertThat(fixture.post(untrusting, "/", new byte[1]).status()).isZero();
        }
    }

    private static void checkWithJdkClient(SSLContext tls, URI base, Version version) throws Exception {
        try (var client = java.net.http.HttpClient.newBuilder()
                .sslContext(tls)
                .version(version)
                .build()) {
            var large =
                    client.send(HttpRequest.newBuilder(base.resolve("/large")).build(), BodyHandlers.ofByteArray());
            assertThat(large.version()).isEqualTo(version);
            assertThat(large.body()).hasSize(3 << 20);
            var tooLarge = HttpRequest.newBuilder(base).PUT(BodyPublishers.ofByteArray(new byte[2 << 20]));
            assertThat(client.send(tooLarge.build(), BodyHandlers.ofString()).body())
                    .contains("body_too_large");
        }
    }

    private static String readToEnd(Socket socket) throws IOException {
        try {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException reset) {
            return "";
        }
    }
}
