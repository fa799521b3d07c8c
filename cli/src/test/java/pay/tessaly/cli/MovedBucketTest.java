package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import pay.tessaly.cluster.io.BucketStore;
import pay.tessaly.http.Proxies;

/** How a bucket's client finds its store. */
class MovedBucketTest {
    private final ProxySelector standard = ProxySelector.getDefault();
    private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

    MovedBucketTest() throws IOException {}

    @AfterEach
    void stop() {
        server.stop(0);
        ProxySelector.setDefault(standard);
    }

    /** The limit is below a connection's greatest age, which would also end it. */
    @Test
    @Timeout(25)
    void aConnectionThatGetsOnlyErrorsIsReplaced() throws InterruptedException {
        List<InetSocketAddress> callers = new CopyOnWriteArrayList<>();
        String address = serve(exchange -> {
            callers.add(exchange.getRemoteAddress());
            return callers.getFirst().equals(callers.getLast()) ? 503 : 204;
        });
        BucketStore store = storeAt("http://" + address);

        while (store.delete("log/1").handle((_, failure) -> failure != null).join()) {
            Thread.sleep(100);
        }
        assertThat(callers.getLast()).isNotEqualTo(callers.getFirst());
    }

    @Test
    void aStoreThatOnlyTheProxyKnowsIsReached() {
        List<String> asked = new CopyOnWriteArrayList<>();
        String proxy = serve(exchange -> {
            asked.add(exchange.getRequestURI() + " "
                    + exchange.getRequestHeaders().getFirst("Proxy-Authorization"));
            return 204;
        });
        Proxies.install(Map.of("HTTP_PROXY", "http://shop:p%40ss@" + proxy));

        storeAt("http://store.test:9000").delete("log/1").join();

        assertThat(asked).containsExactly("http://store.test:9000/books/log/1 Basic c2hvcDpwQHNz");
    }

    private String serve(ToIntFunction<HttpExchange> status) {
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(status.applyAsInt(exchange), -1);
            exchange.close();
        });
        server.start();
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private static BucketStore storeAt(String endpoint) {
        return new BucketStore(
                "s3://books?endpoint=" + endpoint,
                Map.of(BucketStore.KEY_ID_VARIABLE, "id", BucketStore.SECRET_VARIABLE, "secret"));
    }
}
