package pay.tessaly.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This process plays node 0, and calls node 1. */
class RelaysTest {
    private static final int PATIENCE_MILLIS = 10_000;
    private static final int SILENCE_MILLIS = 300;

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, false"})
    void holdsBytesWhileEitherEndIsIsolated(int isolated, boolean held) throws IOException {
        Ports ports = Ports.random(3);
        Optional<Long> self = Optional.of(ProcessHandle.current().pid());
        try (Relays relays = new Relays(ports, List.of(() -> self, Optional::empty, Optional::empty));
                ServerSocket listener = new ServerSocket(ports.listen(1), 1, InetAddress.getByName(Ports.HOST));
                Socket caller = new Socket(Ports.HOST, ports.relay(1))) {
            listener.setSoTimeout(PATIENCE_MILLIS);
            try (Socket callee = listener.accept()) {
                relays.isolate(isolated);
                caller.getOutputStream().write(1);
                callee.getOutputStream().write(2);
                if (held) {
                    assertThatThrownBy(() -> read(callee, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
                    assertThatThrownBy(() -> read(caller, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
                    relays.reconnect(isolated);
                }
                assertThat(read(callee, PATIENCE_MILLIS)).isEqualTo(1);
                assertThat(read(caller, PATIENCE_MILLIS)).isEqualTo(2);
            }
        }
    }

    @Test
    void delaysOneDirectionAndKeepsItsOrderWhenTheDelayEnds() throws IOException, InterruptedException {
        Ports ports = Ports.random(3);
        Optional<Long> self = Optional.of(ProcessHandle.current().pid());
        Duration delay = Duration.ofSeconds(2);
        try (Relays relays = new Relays(ports, List.of(() -> self, Optional::empty, Optional::empty));
                ServerSocket listener = new ServerSocket(ports.listen(1), 1, InetAddress.getByName(Ports.HOST));
                Socket caller = new Socket(Ports.HOST, ports.relay(1))) {
            listener.setSoTimeout(PATIENCE_MILLIS);
            try (Socket callee = listener.accept()) {
                relays.addDelay(0, 1, delay);
                long startNanos = System.nanoTime();
                caller.getOutputStream().write(1);
                callee.getOutputStream().write(2);
                assertThat(read(caller, PATIENCE_MILLIS)).isEqualTo(2);
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(delay);

                Thread.sleep(delay.dividedBy(2));
                relays.addDelay(0, 1, delay.negated());
                caller.getOutputStream().write(3);
                assertThat(read(callee, PATIENCE_MILLIS)).isEqualTo(1);
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
                assertThat(read(callee, PATIENCE_MILLIS)).isEqualTo(3);
            }
        }
    }

    private static int read(Socket socket, int timeoutMillis) throws IOException {
        socket.setSoTimeout(timeoutMillis);
        return socket.getInputStream().read();
    }
}
