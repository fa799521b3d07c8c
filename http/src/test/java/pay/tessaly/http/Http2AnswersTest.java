package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against answers that are written frame by frame. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2AnswersTest {
    @AutoClose
    private final Fixture fixture = new Fixture();

    @AutoClose
    private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());

    private final HttpClient client =
            new HttpClient(fixture.clientLoop, URI.create("http://127.0.0.1:" + server.getLocalPort()), null);

    Http2AnswersTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(textBlock = """
            # method, status, content-length, body, trailers, the status that the caller gets
            GET,  200, 2,    ok, false, 200
            GET,  200, 02,   ok, true,  200
            GET,  200, 3,    ok, false, 0
            GET,  200, 3,    ok, true,  0
            GET,  200, 1,    ok, false, 0
            GET,  200, many, ok, false, 0
            POST, 402, 3,    '', false, 0
            GET,  304, 3,    '', false, 304
            HEAD, 200, 3,    '', false, 200
            """)
    void takesOnlyABodyOfTheDeclaredLength(
            String method, String status, String length, String body, boolean trailers, int expected) throws Exception {
        var call = send(method, 0);
        try (var peer = Http2Peer.serverOn(server.accept())) {
            peer.nextHeaders();
            peer.headers(1, false, ":status", status, "content-length", length);
            if (trailers) {
                peer.send(Http2FrameTypes.DATA, 0, 1, body.getBytes(StandardCharsets.UTF_8));
                peer.headers(1, true, "sum", "1");
            } else {
                peer.lastData(1, body);
            }
            assertThat(call.join().status()).isEqualTo(expected);
        }
    }

    @Test
    void aMalformedAnswerFailsOnlyItsOwnCall() throws Exception {
        var first = send("GET", 0);
        var second = send("GET", 0);
        try (var peer = Http2Peer.serverOn(server.accept())) {
            peer.nextHeaders();
            peer.nextHeaders();
            peer.headers(1, true, ":status", "200", "Upper-Case", "1");
            peer.headers(3, true, ":status", "200");
            assertThat(first.join().status()).isZero();
            assertThat(second.join().status()).isEqualTo(200);
        }
    }

    @Test
    void aRequestNamesItsProgramAndItsLength() throws Exception {
        send("POST", 7);
        try (var peer = Http2Peer.serverOn(server.accept())) {
            Http2Headers request = peer.nextHeaders();
            assertThat(request.get("content-length")).hasToString("7");
            assertThat(request.get("user-agent")).hasToString("Tessaly-Pay");
        }
    }

    private CompletableFuture<Response> send(String method, int bodyBytes) {
        return fixture.send(client, new Request(method, "/", Headers.NONE, new byte[bodyBytes]), 20_000);
    }
}
