package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayProfileTest {
    private static final String FILE = """
            {"held_up_ms": 9000, "search_lag_ms": 20, "lists_captures": true, "promises_bounds": false}""";

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE"})
    void aFileFromWindowsIsRead(String encoding) {
        assertThat(GatewayProfile.parse(('\uFEFF' + FILE + "\r\n").getBytes(Charset.forName(encoding))))
                .isEqualTo(new GatewayProfile(9000, 20, true, false));
    }

    @Test
    void badJsonIsExplained() {
        assertThatThrownBy(() -> GatewayProfile.parse(("// ours\n" + FILE).getBytes(UTF_8)))
                .hasMessageContaining("not valid JSON")
                .hasMessageContaining("comment");
    }
}
