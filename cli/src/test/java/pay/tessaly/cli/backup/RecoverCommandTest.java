package pay.tessaly.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import pay.tessaly.cli.Main;

class RecoverCommandTest {
    @Test
    void nothingIsBookedUntilTheClusterHasCaughtUp() throws IOException, InterruptedException {
        AtomicInteger reads = new AtomicInteger();
        List<Boolean> caughtUpAtBooking = new CopyOnWriteArrayList<>();
        HttpServer cluster = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        cluster.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            boolean isCaughtUp = reads.addAndGet(path.endsWith("/restore") ? 1 : 0) > 2;
            if (path.endsWith("/book")) {
                caughtUpAtBooking.add(isCaughtUp);
            }
            byte[] body = "{\"stage\": \"replaying\", \"caught_up\": %s, \"unsent\": []}"
                    .formatted(isCaughtUp)
                    .getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        cluster.start();
        try {
            String url = "--url=http://127.0.0.1:" + cluster.getAddress().getPort();
            String java = ProcessHandle.current().info().command().orElseThrow();
            var command = new ProcessBuilder(
                    java, "-cp", System.getProperty("java.class.path"), Main.class.getName(), "recover", url);
            command.environment().put("TPAY_KEY", "key");
            Process recover = command.redirectErrorStream(true).start();
            String said = new String(recover.getInputStream().readAllBytes(), UTF_8);
            assertThat(recover.waitFor()).as(said).isZero();
        } finally {
            cluster.stop(0);
        }

        assertThat(caughtUpAtBooking).containsExactly(true);
    }
}
