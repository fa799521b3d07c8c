package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @Test
    void anInodeOutlastsWritesAndNewNamesButNotACopy(@TempDir Path folder) throws IOException {
        FileDisk disk = new FileDisk(folder);
        disk.replace("first", new byte[1]);
        var inode = disk.inode("first");
        Files.write(folder.resolve("first"), new byte[2]);
        disk.rename("first", "second");
        Files.copy(folder.resolve("second"), folder.resolve("copy"));

        assertThat(disk.inode("second")).isEqualTo(inode);
        assertThat(disk.inode("copy").differsFrom(inode)).isTrue();
        assertThat(disk.inode("first")).isEqualTo(FileDisk.Inode.NONE);
    }

    /** A link to itself fails for every user, where a file's permissions don't stop root. */
    @Test
    void whatCannotBeReadIsNotTakenForMissing(@TempDir Path folder) throws IOException {
        FileDisk disk = FileDisk.readOnly(folder);
        assertThat(disk.read("log")).isNull();
        assertThat(disk.list("log")).isEmpty();

        Files.createSymbolicLink(folder.resolve("log"), folder.resolve("log"));

        assertThatThrownBy(() -> disk.read("log")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> disk.list("log")).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void onlyTheOwnerCanOpenOldOrNewFiles(@TempDir Path folder) throws IOException {
        Path old = Files.createFile(Files.createDirectory(folder.resolve("log")).resolve("1"));
        for (Path path : List.of(folder, old.getParent(), old)) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
        }

        new FileDisk(folder).replace("shards/1/checkpoint", new byte[1]);

        try (Stream<Path> all = Files.walk(folder)) {
            assertThat(all)
                    .hasSize(7)
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
    }
}
