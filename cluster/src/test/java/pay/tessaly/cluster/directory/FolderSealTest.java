package pay.tessaly.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.io.FileDisk;

class FolderSealTest {
    @TempDir
    Path root;

    private FileDisk disk;
    private FolderSeal seal;

    @BeforeEach
    void seal() {
        disk = new FileDisk(root.resolve("data"));
        seal = FolderSeal.NONE.renew(disk, _ -> {});
    }

    private void run(String command) throws IOException, InterruptedException {
        Process shell =
                new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start();
        assertThat(shell.waitFor()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cp -a data copy", "mkdir copy && tar -C data -c . | tar -C copy -x"})
    void aCopyBreaksIt(String command) throws IOException, InterruptedException {
        run(command);

        assertThat(seal.fits(FileDisk.readOnly(root.resolve("copy")))).isFalse();
        assertThat(seal.fits(disk)).isTrue();
    }

    @Test
    void soDoesAnOldCopyThatIsWrittenOverTheFolder() throws IOException, InterruptedException {
        run("cp -a data copy");
        seal.renew(disk, _ -> {});
        run("sleep 0.05 && cp -a copy/. data");

        assertThat(seal.fits(disk)).isFalse();
    }

    @Test
    void aNewNameOrNewPermissionsDoNot() throws IOException {
        Files.setPosixFilePermissions(root.resolve("data/seal-a"), PosixFilePermissions.fromString("rw-rw----"));
        Path moved = Files.move(root.resolve("data"), root.resolve("moved"));

        assertThat(seal.fits(FileDisk.readOnly(moved))).isTrue();
    }

    @Test
    void theOldAndTheNewSealBothFitWhileTheRecordIsReplaced() {
        FolderSeal next = seal.renew(disk, unsaved -> {
            assertThat(seal.fits(disk)).isTrue();
            assertThat(unsaved.fits(disk)).isTrue();
        });

        assertThat(next.fits(disk)).isTrue();
    }
}
