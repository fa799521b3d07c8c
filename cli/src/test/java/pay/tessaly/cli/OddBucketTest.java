package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cli.local.Authority;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.io.BucketStore;
import pay.tessaly.http.Identity;
import pay.tessaly.http.Trust;
import software.amazon.awssdk.utils.Md5Utils;

/** What a bucket's look-alikes, and the proxies before it, may answer. */
class OddBucketTest {
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress("127.0.0.1", 0);

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<html><body>Back soon</body></html>"})
    void aStray200IsNoWriteAndNoEmptyFolder(String page) throws IOException {
        ObjectStore store = serve(HttpServer.create(LOOPBACK, 0), exchange -> answer(exchange, 200, page));
        for (CompletableFuture<?> call :
                List.of(store.put("log/1", new byte[1]), store.putIfAbsent("sealed", new byte[1]), store.list("log"))) {
            assertThatThrownBy(call::join).hasCauseInstanceOf(StoreException.class);
        }
    }

    @Test
    void aDeleteOfWhatIsGoneSucceeds() throws IOException {
        ObjectStore store = serve(
                HttpServer.create(LOOPBACK, 0),
                exchange -> answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>"));
        assertThat(store.delete("log/1")).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aListingGoesOnFromThePageThatFailed() throws IOException {
        AtomicInteger calls = new AtomicInteger();
        ObjectStore store = serve(HttpServer.create(LOOPBACK, 0), exchange -> {
            int call = calls.incrementAndGet();
            if (call % 2 == 0) {
                answer(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
            } else {
                answer(
                        exchange,
                        200,
                        "<ListBucketResult><IsTruncated>%b</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>x/log/%d</Key></Contents></ListBucketResult>"
                                .formatted(call < 5, call));
            }
        });

        assertThat(store.list("log").join()).containsExactly("1", "3", "5");
    }

    @Test
    void uploadsThatHangKeepNoOthersOut() throws IOException {
        Set<String> hung = ConcurrentHashMap.newKeySet();
        AtomicBoolean hangs = new AtomicBoolean(true);
        CompletableFuture<Boolean> mostHang = new CompletableFuture<>();
        ObjectStore store = serve(HttpServer.create(LOOPBACK, 200), exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (hangs.get() && hung.add(exchange.getRequestURI().getPath())) {
                if (hung.size() == 56) {
                    mostHang.complete(true);
                }
            } else {
                exchange.getResponseHeaders().set("etag", HexFormat.of().formatHex(Md5Utils.computeMD5Hash(body)));
                answer(exchange, 200, "");
            }
        });
        for (int each = 0; each < 64; each++) {
            var _ = store.put("base/" + each, new byte[1 << 20]);
        }
        assertThat(mostHang).succeedsWithin(Duration.ofMinutes(1));

        for (String path : List.copyOf(hung)) {
            assertThat(store.put(path.substring(path.indexOf("base/")), new byte[1 << 20]))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
        hangs.set(false);
        assertThat(store.put("history/1", new byte[1 << 20])).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aPrivateAuthorityIsTrusted(@TempDir Path folder) throws Exception {
        Authority authority = new Authority(folder);
        Path issued = authority.issue("bucket", List.of("127.0.0.1"), Duration.ofDays(1));
        HttpsServer server = HttpsServer.create(LOOPBACK, 0);
        var keys = SslContextBuilder.forServer(
                issued.resolve(Identity.CERTIFICATE).toFile(),
                issued.resolve(Identity.KEY).toFile());
        server.setHttpsConfigurator(new HttpsConfigurator(
                ((JdkSslContext) keys.sslProvider(SslProvider.JDK).build()).context()));
        Trust.add(authority.certificateFile());
        assertThat(serve(server, exchange -> answer(exchange, 200, "x"))
                        .get("opened")
                        .join())
                .isPresent();
    }

    private ObjectStore serve(HttpServer server, HttpHandler handler) {
        servers.add(server);
        server.createContext("/", handler);
        server.start();
        String scheme = server instanceof HttpsServer ? "https" : "http";
        return new BucketStore(
                "s3://tpay/x?endpoint=" + scheme + "://127.0.0.1:"
                        + server.getAddress().getPort(),
                Seaweed.CREDENTIALS);
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
