package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against answers that are written byte by byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http1AnswersTest {
    private static final String OK = "HTTP/1.1 200 OK\r\n";
    private static final String BODY = "Content-Length: 2\r\n\r\nok";

    @AutoClose
    private final Fixture fixture = new Fixture();

    @AutoClose
    private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());

    private final URI base = URI.create("http://127.0.0.1:" + server.getLocalPort());
    private final HttpClient calls = new HttpClient(fixture.clientLoop, base, null, Protocol.HTTP_1_1);
    private final HttpClient notices = HttpClient.forNotices(fixture.clientLoop, base, Runnable::run);

    Http1AnswersTest() throws IOException {}

    static Stream<String> allowed() {
        return Stream.of(
                OK + "\r\nok",
                "HTTP/1.0 200 OK\r\n\r\nok",
                "HTTP/1.1 200 \r\n" + BODY,
                "HTTP/1.1 200 " + "x".repeat(9000) + "\r\n" + BODY,
                "HTTP/1.1 200 OK\nContent-Length: 2\n\nok",
                "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + OK + BODY,
                OK + "Policy: " + "x".repeat(200_000) + "\r\n" + BODY,
                OK + "Folded: a\r\n b\r\nEmpty:\r\nLatin: \u00e9\r\n" + BODY,
                OK + "Content-Length: 2\r\n" + BODY,
                OK + "Transfer-Encoding: Chunked\r\n\r\n1;a=\"b\"\r\no\r\n01\r\nk\r\n0\r\nSum: 1\r\n\r\n");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("allowed")
    void takesWhatHttpAllows(String answer) throws IOException {
        var call = send(calls, 20_000);
        answerWith(answer).close();
        assertThat(call.join().status()).isEqualTo(200);
        assertThat(call.join().bodyText()).isEqualTo("ok");
        assertThat(call.join().mayBeCut()).isEqualTo(answer.endsWith("OK\r\n\r\nok"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Content-Le", "Content-Length: 3\r\n\r\nok", "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"})
    void anAnswerThatIsCutShortIsNone(String rest) throws IOException {
        var call = send(calls, 20_000);
        answerWith(OK + rest).close();
        assertThat(call.join()).isSameAs(Response.NO_ANSWER);
    }

    @Test
    void neitherAResetNorATimeoutEndsABody() throws IOException {
        var reset = send(calls, 20_000);
        try (Socket socket = answerWith(OK + "\r\no")) {
            socket.setSoLinger(true, 0);
        }
        assertThat(reset.join()).isSameAs(Response.NO_ANSWER);

        var late = send(calls, 2000);
        try (Socket _ = answerWith(OK + "\r\no")) {
            assertThat(late.join()).isSameAs(Response.NO_ANSWER);
        }
    }

    @Test
    void aNoticeNeedsOnlyTheStatusOfALongAnswer() throws IOException {
        var call = send(notices, 600_000);
        try (Socket _ = answerWith(OK + "Content-Length: 100000000\r\n\r\n" + "x".repeat(66_000))) {
            assertThat(call.join().status()).isEqualTo(200);
            assertThat(call.join().body()).isEmpty();
        }
    }

    @ParameterizedTest(name = "{index}")
    @ValueSource(
            strings = {
                "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                OK + "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                OK + "Content-Length: two\r\n\r\nok",
                OK + "Server: old\r\n"
            })
    void onlyANoticeTakesAnAnswerThatIsFramedWrongly(String answer) throws IOException {
        var notice = send(notices, 20_000);
        answerWith(answer).close();
        assertThat(notice.join().status()).isEqualTo(200);

        var call = send(calls, 20_000);
        answerWith(answer).close();
        assertThat(call.join()).isEqualTo(Response.NO_ANSWER);
    }

    @Test
    void aNoticeDoesNotWaitForABodyThatHasNoEnd() throws IOException {
        var notice = send(notices, 60_000);
        try (Socket _ = answerWith(OK + "\r\n")) {
            assertThat(notice)
                    .succeedsWithin(Duration.ofSeconds(20))
                    .extracting(Response::status)
                    .isEqualTo(200);
        }
    }

    @Test
    void aNoticeNeedsAStatusLine() throws IOException {
        var notice = send(notices, 20_000);
        answerWith("ok, thanks\r\n\r\n").close();
        assertThat(notice.join()).isEqualTo(Response.NO_ANSWER);
    }

    @Test
    void aNoticeWaitsForASlowHandshake() throws Exception {
        var secure = HttpClient.forNotices(
                fixture.clientLoop, URI.create("https://127.0.0.1:" + server.getLocalPort()), Runnable::run);
        var call = send(secure, 20_000);
        try (Socket _ = server.accept()) {
            Thread.sleep(3500);
            assertThat(call).isNotDone();
        }
    }

    private CompletableFuture<Response> send(HttpClient client, long timeoutMs) {
        return fixture.send(client, Request.get("/", Headers.NONE), timeoutMs);
    }

    private Socket answerWith(String answer) throws IOException {
        Socket socket = server.accept();
        var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        assertThat(request.lines().takeWhile(line -> !line.isEmpty())).contains("GET / HTTP/1.1");
        socket.getOutputStream().write(answer.getBytes(ISO_8859_1));
        return socket;
    }
}
