package pay.tessaly.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.client.Connection;
import pay.tessaly.http.Proxies;

class NodeAccessTest {
    private final ProxySelector standard = ProxySelector.getDefault();

    @AfterEach
    void restore() {
        ProxySelector.setDefault(standard);
    }

    private static void callThrough(String proxy) throws InterruptedException {
        Proxies.install(Map.of("HTTP_PROXY", proxy));
        try (Connection connection = NodeAccess.open(List.of(URI.create("http://node.test")), "key")) {
            new Remote(connection).get("/v1/keys");
        }
    }

    @Test
    void theProxyGetsItsPassword() throws Exception {
        List<String> logins = new CopyOnWriteArrayList<>();
        HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        proxy.createContext("/", exchange -> {
            logins.add(exchange.getRequestHeaders().getFirst("Proxy-Authorization"));
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
        });
        proxy.start();
        try {
            assertThatThrownBy(() -> callThrough(
                            "http://shop:p%40ss@127.0.0.1:" + proxy.getAddress().getPort()))
                    .isInstanceOf(CommandFailure.class);
        } finally {
            proxy.stop(0);
        }

        assertThat(logins).containsOnly("Basic c2hvcDpwQHNz");
    }

    @Test
    void anUnusableProxyIsNamed() {
        assertThatThrownBy(() -> callThrough("socks5://127.0.0.1:1080"))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining("HTTP_PROXY must be");
    }
}
