package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller that repeats its call gets through. The name is in this module's own hosts file, and the server is at its second address. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DialerTest {
    private static boolean getsThrough(Fixture fixture, HttpClient client) throws InterruptedException {
        for (long endNs = System.nanoTime() + 20_000_000_000L; System.nanoTime() < endNs; Thread.sleep(100)) {
            if (fixture.send(client, Request.get("/", Headers.NONE), 1000)
                            .join()
                            .status()
                    == 200) {
                return true;
            }
        }
        return false;
    }

    private static ServerSocket atFirstAddress(Fixture fixture) throws IOException {
        return new ServerSocket(fixture.server.port(), 100, InetAddress.getAllByName("two-addresses.test")[0]);
    }

    private static HttpClient byName(Fixture fixture, Protocol protocol) {
        URI base = URI.create("http://two-addresses.test:" + fixture.server.port());
        return new HttpClient(fixture.clientLoop, base, null, protocol);
    }

    @ParameterizedTest
    @EnumSource(names = {"NEGOTIATED", "HTTP_1_1"})
    void passesOverAnAddressThatAcceptsAndHangs(Protocol protocol) throws Exception {
        try (var fixture = new Fixture();
                ServerSocket _ = atFirstAddress(fixture)) {
            assertThat(getsThrough(fixture, byName(fixture, protocol))).isTrue();
        }
    }

    @Test
    void andOneThatAcceptsAndHangsUp() throws Exception {
        try (var fixture = new Fixture();
                ServerSocket broken = atFirstAddress(fixture)) {
            serve(broken, socket -> socket.getInputStream().read());

            assertThat(getsThrough(fixture, byName(fixture, Protocol.NEGOTIATED)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1500, 3500})
    void reachesAServerWhoseHandshakesAreSlow(long delayMs, @TempDir Path folder) throws Exception {
        var tlsEnds = SelfSigned.ends(folder);
        try (var fixture = new Fixture(Fixture.STANDARD, Tls.forServer(SslContextBuilder.forServer(tlsEnds.keys())));
                var proxy = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            serve(proxy, near -> {
                Thread.sleep(delayMs);
                try (Socket far = fixture.socket("")) {
                    inBackground(far, _ -> far.getInputStream().transferTo(near.getOutputStream()));
                    near.getInputStream().transferTo(far.getOutputStream());
                }
            });
            var client = new HttpClient(
                    fixture.clientLoop,
                    URI.create("https://127.0.0.1:" + proxy.getLocalPort()),
                    Tls.forClient(SslContextBuilder.forClient().trustManager(tlsEnds.trust()), Protocol.NEGOTIATED),
                    Protocol.NEGOTIATED);

            assertThat(getsThrough(fixture, client)).isTrue();
        }
    }

    private interface Work<T> {
        void on(T socket) throws IOException, InterruptedException;
    }

    private static void serve(ServerSocket listener, Work<Socket> work) {
        inBackground(listener, _ -> {
            while (!listener.isClosed()) {
                inBackground(listener.accept(), work);
            }
        });
    }

    private static <T extends Closeable> void inBackground(T socket, Work<T> work) {
        Thread.startVirtualThread(() -> {
            try (socket) {
                work.on(socket);
            } catch (IOException | InterruptedException _) {
                // The client has given up, or the test is over.
            }
        });
    }
}
