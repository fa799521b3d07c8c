package pay.tessaly.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpStateTest {
    @TempDir
    Path folder;

    @Test
    void keepsKeysWhereOnlyTheOwnerCanReadThem() throws IOException {
        UpState created = UpState.create(folder, Ports.usual(3));

        assertThat(UpState.find(folder)).contains(created);
        assertThat(Files.getPosixFilePermissions(folder.resolve(UpState.FILE_NAME)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void refusesAnUnknownVersion() throws IOException {
        Files.writeString(folder.resolve(UpState.FILE_NAME), "{\"version\": 2}");

        assertThatThrownBy(() -> UpState.find(folder)).hasMessageContaining("format version '2'");
    }
}
