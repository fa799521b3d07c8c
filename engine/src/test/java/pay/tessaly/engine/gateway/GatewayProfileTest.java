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

    @Test
    void aFeatureIsOptionalAndStaysOutOfWhatOlderNodesRead() {
        GatewayProfile closing = GatewayProfile.parse(
                FILE.replace("}", ", \"closes_keys\": true}").getBytes(UTF_8));
        GatewayProfile plain = GatewayProfile.parse(FILE.getBytes(UTF_8));

        assertThat(closing.features()).containsExactly(GatewayProfile.Feature.CLOSES_KEYS);
        assertThat(closing.and(plain)).isEqualTo(plain);
        assertThat(closing.toJson()).isEqualTo(FILE);
    }

    @Test
    void aMisspeltFeatureIsRefused() {
        assertThatThrownBy(() -> GatewayProfile.parse(
                        FILE.replace("}", ", \"close_keys\": true}").getBytes(UTF_8)))
                .hasMessageContaining("closes_keys")
                .hasMessageContaining("close_keys");
    }
}
