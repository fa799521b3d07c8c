package pay.tessaly.cli.local;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.http.Proxies;

class AdminClientTest {
    private final ProxySelector standard = ProxySelector.getDefault();
    private final ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final String address = "127.0.0.1:" + socket.getLocalPort();

    AdminClientTest() throws IOException {}

    /** A client keeps the selector that it was made under. */
    @BeforeEach
    @AfterEach
    void restore() {
        AdminClient.closeAll();
        ProxySelector.setDefault(standard);
    }

    @Test
    void theProxyGetsItsPassword() throws Exception {
        Proxies.install(Map.of("HTTP_PROXY", "http://shop:p%40ss@" + address));
        var head = new FutureTask<List<String>>(() -> {
            try (socket;
                    Socket caller = socket.accept()) {
                return new BufferedReader(new InputStreamReader(caller.getInputStream(), US_ASCII))
                        .lines()
                        .takeWhile(line -> !line.isEmpty())
                        .toList();
            }
        });
        Thread.startVirtualThread(head);

        new AdminClient(URI.create("http://node.test"), "key").get("/readyz");

        assertThat(head.get()).contains("Proxy-Authorization: Basic c2hvcDpwQHNz");
    }

    @Test
    void anUnusableProxyIsNamed() throws IOException {
        socket.close();
        Proxies.install(Map.of("HTTP_PROXY", "socks5://" + address));

        assertThatThrownBy(() -> new AdminClient(URI.create("http://node.test"), "key").get("/readyz"))
                .hasMessageContaining("HTTP_PROXY must be");
    }

    @Test
    void aNodeThatHasYetToListenIsDescribedInWords() throws Exception {
        socket.close();

        assertThat(new AdminClient(URI.create("http://" + address), "key")
                        .get("/readyz")
                        .detail())
                .endsWith("(it takes no connections)");
    }
}
