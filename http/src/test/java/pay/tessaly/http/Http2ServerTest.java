package pay.tessaly.http;

import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server against requests that are written frame by frame. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2ServerTest {
    @Test
    void aMalformedStreamLeavesItsConnectionOpen() throws Exception {
        try (var fixture = new Fixture();
                var peer = Http2Peer.clientOf(fixture)) {
            peer.headers(1, false, ":method", "PUT", ":scheme", "http", ":path", "/", "Upper-Case", "1");
            peer.lastData(1, "ok");
            assertThat(peer.next(RST_STREAM).stream()).isEqualTo(1);
            peer.get(3, "/");
            Http2Headers answer = peer.nextHeaders();
            assertThat(answer.status()).hasToString("200");
            assertThat(answer.get("date")).endsWith("GMT");
            assertThat(fixture.handled).hasValue(1);
        }
    }

    @Test
    void aBodyShorterThanItsLengthIsRefused() throws Exception {
        try (var fixture = new Fixture();
                var peer = Http2Peer.clientOf(fixture)) {
            peer.headers(1, false, ":method", "PUT", ":scheme", "http", ":path", "/", "content-length", "3");
            peer.lastData(1, "ok");
            assertThat(peer.nextHeaders().status()).hasToString("400");
            assertThat(fixture.handled).hasValue(0);
        }
    }

    @Test
    void anIdleConnectionIsToldBeforeItCloses() throws IOException {
        try (var fixture = new Fixture(new ServerLimits(10, 1 << 20, 600_000, 100, _ -> 100), null);
                var peer = Http2Peer.clientOf(fixture)) {
            assertThat(peer.next(GO_AWAY).firstInt()).isZero();
        }
    }

    @Test
    void aStopFirstWarnsAndThenNamesTheLastRequest() throws Exception {
        try (var fixture = new Fixture();
                var peer = Http2Peer.clientOf(fixture)) {
            peer.get(1, "/");
            peer.nextHeaders();
            Thread stop = Thread.startVirtualThread(() -> fixture.server.drain(Duration.ofSeconds(30)));
            assertThat(peer.next(GO_AWAY).firstInt()).isEqualTo(Integer.MAX_VALUE);
            peer.send(PING, Http2Flags.ACK, 0, peer.next(PING).payload());
            assertThat(peer.next(GO_AWAY).firstInt()).isEqualTo(1);
            stop.join();
        }
    }

    @Test
    void theHeaderTableShrinksToTheSmallestSizeThatWasNamed() throws IOException {
        byte[] noTableAndThen4096 = HexFormat.of().parseHex("000100000000" + "000100001000");
        try (var fixture = new Fixture();
                var peer = Http2Peer.clientOf(fixture, noTableAndThen4096)) {
            peer.get(1, "/");
            assertThat(HexFormat.of().formatHex(peer.next(HEADERS).payload())).startsWith("203f");
        }
    }
}
