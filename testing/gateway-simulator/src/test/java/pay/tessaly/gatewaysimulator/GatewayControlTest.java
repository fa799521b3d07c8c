package pay.tessaly.gatewaysimulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GatewayControlTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anAnswerThatStopsHalfwayFailsTheCall() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var control = new GatewayControl(
                        URI.create("http://127.0.0.1:" + server.getLocalPort()), "key", Duration.ofSeconds(2))) {
            var halfAnswered = new FutureTask<>(() -> {
                Socket socket = server.accept();
                socket.getInputStream().readNBytes(1);
                socket.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(UTF_8));
                return socket;
            });
            Thread.startVirtualThread(halfAnswered);
            assertThatThrownBy(control::stats)
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("the answer to /sim/stats never ended");
            halfAnswered.get().close();
        }
    }
}
