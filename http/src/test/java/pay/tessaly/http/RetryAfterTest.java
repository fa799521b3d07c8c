package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryAfterTest {
    private static final long NOW_MS = Instant.parse("2027-01-07T09:30:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            20                               | 20000
            99999999999999999999             | 2147483647000
            Thu, 07 Jan 2027 09:30:20 GMT    | 20000
            Thursday, 07-Jan-27 09:30:20 GMT | 20000
            Thu Jan  7 09:30:20 2027         | 20000
            Thu, 07 Jan 2027 09:29:20 GMT    | 0
            soon                             | 0
            """)
    void readsEachForm(String value, long ms) {
        assertThat(RetryAfter.ms(Headers.of("retry-after", value), NOW_MS)).isEqualTo(ms);
    }

    @Test
    void aDateCountsByTheServersClock() {
        var headers =
                Headers.of("retry-after", "Thu, 07 Jan 2027 08:00:20 GMT", "date", "Thu, 07 Jan 2027 08:00:00 GMT");
        assertThat(RetryAfter.ms(headers, NOW_MS)).isEqualTo(20_000);
    }
}
