package pay.tessaly.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceFileTest {
    private static final String PAYOUT = "shop:p:ann:week-2:1";
    private static final String HOLD = "shop:a:order-9::1";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s\n%s",
                "\uFEFF%s\r\n%s\r\n",
                "\"%s\"\n\"%s\"\n",
                "\n %s \n\n,\n%s,\n",
                "%s\r%s\r",
                "%s\u00A0\n\uFEFF%s\n",
                "\uFEFF\"%s\"\n\uFEFF\"%s\"\n"
            })
    void aListIsReadHoweverItWasSaved(String form) throws IOException {
        Path file = Files.writeString(folder.resolve("list"), form.formatted(PAYOUT, HOLD));

        assertThat(ReferenceFile.read(file)).containsExactly(PAYOUT, HOLD);
    }

    @Test
    void aListThatPowerShellWroteIsRead() throws IOException {
        Path file = Files.writeString(folder.resolve("list"), '\uFEFF' + PAYOUT + "\r\n", UTF_16LE);

        assertThat(ReferenceFile.read(file)).containsExactly(PAYOUT);
    }

    @Test
    void aReferenceOfAnotherKindIsNamedByItsLine() throws IOException {
        Path file = Files.writeString(folder.resolve("list"), PAYOUT + "\n\n" + HOLD + '\n');

        assertThatThrownBy(() -> ReferenceFile.read(file, PAYOUT::equals, "of a payout"))
                .hasMessage(file + ", line 3: the reference must be that of a payout");
    }

    @Test
    void anEmptyFileListsNothing() {
        assertThat(ReferenceFile.read(Path.of("/dev/null"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Reference", PAYOUT + ',' + HOLD, PAYOUT + ";25.00", PAYOUT + "\tpending"})
    void aLineWithAnythingElseIsNamed(String line) throws IOException {
        Path file = Files.writeString(folder.resolve("list"), PAYOUT + "\n\n" + line + '\n');

        assertThatThrownBy(() -> ReferenceFile.read(file)).hasMessageStartingWith(file + ", line 3: ");
    }
}
