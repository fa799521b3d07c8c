package pay.tessaly.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;

/** Uses two backups that release 0.2.2 took of one cluster. Their manifests list no files. */
class RestoreTest {
    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    @BeforeEach
    void unpack() throws IOException {
        Path stored = Path.of("../testing/simulation/src/test/resources/backups/0.2.2.zip");
        try (var zip = new ZipInputStream(Files.newInputStream(stored))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.write(file, zip.readAllBytes());
            }
        }
    }

    @Test
    void aWholeOneIsRestored() throws IOException {
        restore();
        assertThat(folder.resolve("restored/n1/shards/3/history")).isNotEmptyFile();
    }

    @Test
    void anInterruptedOneCanBeRepeated() throws IOException {
        Files.createDirectories(folder.resolve("restored.partial/draft/n1"));
        assertThatThrownBy(this::restore)
                .as("a folder that is no restore's is kept")
                .hasMessageContaining("restored.partial");

        Files.createFile(folder.resolve("restored.partial/unfinished-restore"));
        restore();

        assertThat(folder.resolve("restored.partial")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoint", "history", "checkpoint history"})
    void filesOfAnEarlierBackupAreRefused(String names) throws IOException {
        for (String name : names.split(" ", -1)) {
            Files.copy(
                    folder.resolve("earlier/shards/3").resolve(name),
                    folder.resolve("latest/shards/3").resolve(name),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        assertThatThrownBy(this::restore).hasMessageFindingMatch("shards?.3");
        assertThat(folder.resolve("restored")).doesNotExist();
    }

    @Test
    void aLinkToAnEmptyFolderIsFilled() throws IOException {
        Path volume = Files.createDirectory(folder.resolve("volume"));
        Files.createSymbolicLink(folder.resolve("restored"), volume);
        restore();
        assertThat(volume).isNotEmptyDirectory();
    }

    @Test
    void nodesWithOneAddressAreRefused() throws IOException {
        var folders = new NodeFolders(folder.resolve("restored"), Map.of("a", "h:1", "b", "h:1", "c", "h:2"), false);

        assertThatThrownBy(() -> new Restore(folder.resolve("latest")).into(folders))
                .hasMessageContaining("same address");
    }

    @Test
    void fiveReplicasBecomeThreeOnlyIfThatIsAccepted() throws IOException {
        List<Member> five = IntStream.range(0, 5)
                .mapToObj(each -> new Member("n" + each, "h:" + (each + 1), "", ShardKinds.ALL, 1, Member.State.ACTIVE))
                .toList();
        Placement old = new Founding(
                        5, new Founding.Replicas(5, 5), List.of(new Founding.Kind(ShardKinds.LEDGER, 1, 0)))
                .place(1, five);
        Map<String, String> three = Map.of("a", "h:1", "b", "h:2", "c", "h:3");

        assertThatThrownBy(() -> new NodeFolders(folder.resolve("restored"), three, false).check(old))
                .hasMessageContaining("--three-replicas");
        new NodeFolders(folder.resolve("restored"), three, true).check(old);
    }

    private void restore() throws IOException {
        new Restore(folder.resolve("latest")).into(new NodeFolders(folder.resolve("restored"), Map.of(), false));
    }
}
