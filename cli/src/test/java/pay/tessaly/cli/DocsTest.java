package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DocsTest {
    @Test
    void theTableOfCommandsHasThemAll() throws IOException {
        assertThat(Files.readString(Path.of("../docs/commands.md")))
                .contains(Commands.all().stream()
                        .map(command -> "`" + Commands.nameOf(command) + "`")
                        .toList());
    }
}
