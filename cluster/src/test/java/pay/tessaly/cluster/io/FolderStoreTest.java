package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

class FolderStoreTest {
    @TempDir
    Path folder;

    @Test
    void writesListsAndDeletes() throws IOException {
        ObjectStore store = new FolderStore(folder);
        store.put("log/b/1", new byte[] {1}).join();
        store.put("log/a", new byte[] {2}).join();
        store.put("log/a", new byte[] {3}).join();
        Files.createFile(folder.resolve("log/.the-draft-of-a-killed-node"));
        assertThat(store.list("").join()).containsExactly("log");
        assertThat(store.list("log").join()).containsExactly("a", "b");
        assertThat(store.list("log", "a").join()).containsExactly("b");
        assertThat(store.list("base").join()).isEmpty();
        assertThat(store.get("log/a").join().orElseThrow()).containsExactly(3);
        store.delete("log/a").join();
        store.delete("log/a").join();
        assertThat(store.get("log/a").join()).isEmpty();
    }

    @Test
    void oneOfManyRacersGetsAName() {
        List<CompletableFuture<Boolean>> racers = IntStream.range(0, 16)
                .mapToObj(racer -> new FolderStore(folder).putIfAbsent("a/sealed", new byte[] {(byte) racer}))
                .toList();
        List<Boolean> won = racers.stream().map(CompletableFuture::join).toList();
        assertThat(won).containsOnlyOnce(true);
        assertThat(new FolderStore(folder).get("a/sealed").join().orElseThrow()).containsExactly(won.indexOf(true));
        assertThat(folder.resolve("a").toFile().list()).containsExactly("sealed");
    }

    @Test
    void aWriteToAnEmptyMountPointNamesThatCause() throws IOException {
        Path root = Files.createDirectory(folder.resolve("volume"));
        ObjectStore store = new FolderStore(root);
        store.put("log/1", new byte[1]).join();
        Files.move(root, folder.resolve("unmounted"));
        Files.createDirectory(root);

        assertThatThrownBy(store.put("log/2", new byte[1])::join)
                .cause()
                .hasMessageEndingWith("is it mounted?")
                .hasMessageNotContaining("Exception");
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aMissingFolderIsAnOutageAndNoEmptyStore() {
        ObjectStore store = new FolderStore(folder.resolve("unmounted"));
        for (CompletableFuture<?> call :
                List.of(store.get("sealed"), store.list("log"), store.put("log/1", new byte[1]), store.delete("a"))) {
            assertThatThrownBy(call::join)
                    .hasCauseInstanceOf(StoreException.class)
                    .hasMessageContaining("there is no folder");
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aNewArchiveMayBeginInAnEmptiedFolder() throws IOException {
        ObjectStore store = new FolderStore(folder);
        store.put("log/1", new byte[1]).join();
        Files.move(folder.resolve("log"), folder.resolve("gone"));
        store.startAfresh("");
        store.put("log/2", new byte[1]).join();
        assertThat(store.list("log").join()).containsExactly("2");
    }

    /** NFS believes that a name is missing until its folder is opened. */
    @Test
    void aSealShowsAtOnceOnAMountThatRemembersMissingNames() {
        Set<Path> missing = ConcurrentHashMap.newKeySet();
        ObjectStore mounted = new FolderStore(folder, path -> {
            if (!Files.exists(path)) {
                missing.add(path);
            }
            if (missing.stream().anyMatch(path::startsWith)) {
                throw new NoSuchFileException(path.toString());
            }
            missing.removeIf(name -> path.equals(name.getParent()));
            return FileChannel.open(path);
        });
        assertThat(mounted.get("cluster/sealed").join()).isEmpty();
        new FolderStore(folder).put("cluster/sealed", new byte[1]).join();
        assertThat(mounted.get("cluster/sealed").join()).isPresent();
    }
}
