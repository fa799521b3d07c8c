package pay.tessaly.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cluster.host.Disk;

class BackupTest {
    /** The link comes after the folder is opened, which sets the permissions of all that is in it. */
    @Test
    void aWriteToAFullVolumeFails(@TempDir Path folder) throws IOException {
        Disk disk = Backup.create(folder);
        Files.createSymbolicLink(folder.resolve("history"), Path.of("/dev/full"));
        Disk.File file = disk.open("history");

        assertThat(CompletableFuture.runAsync(() -> file.write(0, new byte[1], 1)))
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(UncheckedIOException.class);
    }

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
