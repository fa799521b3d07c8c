package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.gateway.GatewayProfile.Feature;

class StatedProfileTest {
    private static final String SERVED = """
            {"account": "acct-7f3k", "key_ttl_ms": 86400000, "held_up_ms": 30000, "search_lag_ms": 2000,
             "lists_captures": true, "promises_bounds": true, "closes_keys": true, "rate": 90, "of_a_later_release": 1}""";

    @Test
    void itIsReadAndKept() {
        StatedProfile stated = parse(SERVED);

        assertThat(stated.account()).isEqualTo("acct-7f3k");
        assertThat(stated.keyTtlMs()).isEqualTo(86_400_000);
        assertThat(stated.rate()).isEqualTo(90);
        assertThat(stated.promises().has(Feature.CLOSES_KEYS)).isTrue();
        assertThat(StatedProfile.stored(stated.account(), stated.terms())).isEqualTo(stated);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "acct-7f3k" | "" | account must be
            "acct-7f3k" | 7 | account must be
            "acct-7f3k" | "a\\r\\nb" | account must be
            86400000 | 39999 | key_ttl_ms must be a whole number of at least 40000
            86400000 | "24h" | key_ttl_ms must be
            "held_up_ms" | "held_up" | held_up_ms must be
            "rate": 90 | "rate": 0 | rate must be
            {"account" | <html> | not valid JSON
            """)
    void aWrongFieldIsNamed(String right, String wrong, String message) {
        assertThatThrownBy(() -> parse(SERVED.replace(right, wrong))).hasMessageContaining(message);
    }

    private static StatedProfile parse(String json) {
        return StatedProfile.parse(json.getBytes(UTF_8));
    }
}
