package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http2.Http2CodecUtil;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StreamForecastTest {
    private final StreamForecast forecast = new StreamForecast();

    private int[] shortfalls(int... open) {
        return IntStream.of(open)
                .map(calls -> forecast.shortfall(new StreamForecast.Streams(calls, 1000 - calls, 1000)))
                .toArray();
    }

    @Test
    void aSteadyRiseIsForeseen() {
        assertThat(shortfalls(100, 200, 300, 400)).containsExactly(0, 0, 100, 200);
    }

    @Test
    void oneBatchOrASteadyLoadNeedsNoMore() {
        assertThat(shortfalls(0, 900, 900, 910, 890, 905)).containsOnly(0);
    }

    @Test
    void aSteadyLoadThatNearlyFillsTheStreamsGetsSpareOnes() {
        assertThat(shortfalls(950, 950, 950)).containsOnly(29);
    }

    @Test
    void aBurstKeepsItsStreamsOnlyWhileItIsRecent() {
        shortfalls(800, 100);
        assertThat(forecast.suffices(850)).isFalse();
        assertThat(forecast.suffices(1000)).isTrue();

        shortfalls(IntStream.generate(() -> 100).limit(200).toArray());
        assertThat(forecast.suffices(200)).isTrue();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void waitingCallsGetConnectionsByTheServersOwnLimit() throws Exception {
        byte[] tenStreams = {0, (byte) Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS, 0, 0, 0, 10};
        List<Socket> unanswered = new ArrayList<>();
        try (var fixture = new Fixture();
                var listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            var client =
                    new HttpClient(fixture.clientLoop, URI.create("http://127.0.0.1:" + listener.getLocalPort()), null);
            Request request = Request.get("/", Headers.NONE);
            fixture.send(client, request, 60_000);
            try (var first = Http2Peer.serverOn(listener.accept(), tenStreams)) {
                first.nextHeaders();
                fixture.clientLoop.execute(
                        () -> IntStream.range(0, 99).forEach(_ -> client.send(request, 60_000, _ -> {})));
                listener.setSoTimeout(3000);
                assertThatThrownBy(() -> {
                            while (true) {
                                unanswered.add(listener.accept());
                            }
                        })
                        .isInstanceOf(SocketTimeoutException.class);
                assertThat(unanswered).hasSize(9);
            }
        } finally {
            for (Socket each : unanswered) {
                each.close();
            }
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aClientOpensTheNextConnectionWhileTheLastHasRoom() throws Exception {
        try (var fixture = new Fixture();
                var counter = new Middlebox(fixture.server.port(), null)) {
            var client = new HttpClient(fixture.clientLoop, URI.create("http://127.0.0.1:" + counter.port()), null);
            Request request = Request.get("/never", Headers.NONE);
            fixture.send(client, Request.get("/", Headers.NONE), 60_000).join();
            int steps = 90;
            for (int step = 0; step < steps; step++) {
                fixture.clientLoop.schedule(
                        () -> IntStream.range(0, 10).forEach(_ -> client.send(request, 60_000, _ -> {})),
                        10L * step,
                        TimeUnit.MILLISECONDS);
            }
            while (fixture.handled.get() <= 10 * steps || counter.accepted.get() < 2) {
                Thread.sleep(10);
            }

            assertThat(counter.accepted).hasValue(2);
        }
    }
}
