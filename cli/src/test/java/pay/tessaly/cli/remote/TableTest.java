package pay.tessaly.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void alignsNumbersRightAndDisarmsControlCharacters() {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        new Table("ID", "AMOUNT", "REASON")
                .add(List.of("a", "-5", "100%s\n\033[2J"))
                .add(List.of("long", "1250", ""))
                .print(new PrintStream(printed, true, UTF_8));

        assertThat(printed.toString(UTF_8)).isEqualTo("""
                ID    AMOUNT  REASON
                a         -5  100%s\uFFFD\uFFFD[2J
                long    1250
                """);
    }
}
