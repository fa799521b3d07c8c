package pay.tessaly.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;

class BackupTest {
    @Test
    void itMovesOnFromANodeThatDoesNotAnswer(@TempDir Path folder) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (exchange.getRequestHeaders().getFirst("Authorization").endsWith("second")) {
                byte[] body = "{\"detail\": \"the second node's answer\"}".getBytes(UTF_8);
                exchange.sendResponseHeaders(403, body.length);
                exchange.getResponseBody().write(body);
            }
            exchange.close();
        });
        server.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            var backup = new Backup(List.of(new AdminClient(url, "first"), new AdminClient(url, "second")));
            assertThatThrownBy(() -> backup.into(folder)).hasMessage("the second node's answer");
        } finally {
            server.stop(0);
        }
    }
}
