package pay.tessaly.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.StubNode;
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
        try (StubNode node = new StubNode(exchange -> {
            if (exchange.getRequestHeaders().getFirst("Authorization").endsWith("second")) {
                StubNode.answer(exchange, 403, "{\"detail\": \"the second node's answer\"}");
            }
        })) {
            URI url = node.url();
            var backup = new Backup(List.of(new AdminClient(url, "first"), new AdminClient(url, "second")));
            assertThatThrownBy(() -> backup.into(folder)).hasMessage("the second node's answer");
        }
    }
}
