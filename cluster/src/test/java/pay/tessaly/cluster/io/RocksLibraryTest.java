package pay.tessaly.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.util.Environment;

class RocksLibraryTest {
    @Test
    void aCopyThatAKillInterruptedIsDeletedAndOneInUseIsNot(@TempDir Path temporary) throws IOException {
        Path old = Files.createDirectory(temporary.resolve("tpay-rocksdb1"));
        Files.createFile(old.resolve(Environment.getJniLibraryFileName("rocksdb")));
        Files.setLastModifiedTime(old, FileTime.fromMillis(1000));
        Path fresh = Files.createDirectory(temporary.resolve("tpay-rocksdb2"));

        RocksLibrary.deleteAbandoned(temporary);

        assertThat(old).doesNotExist();
        assertThat(fresh).exists();
    }
}
