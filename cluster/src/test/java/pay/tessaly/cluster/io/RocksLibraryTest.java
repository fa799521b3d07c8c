package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.util.Environment;

class RocksLibraryTest {
    @Test
    void aCopyThatAKillInterruptedIsDeletedAndOneInUseIsNot(@TempDir Path temporary) throws IOException {
        Path abandoned = copy(temporary, "tpay-native1");
        Path inUse = copy(temporary, "tpay-native2");
        Files.setLastModifiedTime(inUse, FileTime.fromMillis(1000));

        try (FileChannel channel = FileChannel.open(temporary.resolve("tpay-native2"), StandardOpenOption.WRITE)) {
            channel.lock();
            RocksLibrary.deleteAbandoned(temporary);
        }

        assertThat(abandoned).doesNotExist();
        assertThat(temporary.resolve("tpay-native1")).doesNotExist();
        assertThat(inUse).isNotEmptyDirectory();
    }

    private static Path copy(Path temporary, String name) throws IOException {
        Files.createFile(temporary.resolve(name));
        Path folder = Files.createDirectory(temporary.resolve(name + ".d"));
        Files.createFile(folder.resolve(Environment.getJniLibraryFileName("rocksdb")));
        return folder;
    }
}
