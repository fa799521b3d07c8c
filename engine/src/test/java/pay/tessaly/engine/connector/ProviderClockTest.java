package pay.tessaly.engine.connector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Response;

class ProviderClockTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final ProviderClock clock = new ProviderClock();

    private void hear(long askedMs, long answeredMs, long errorMs) {
        Headers dated = Headers.of("date", HttpDates.format(START_MS + askedMs + errorMs));
        clock.hear(new Response(200, dated, new byte[0]), askedMs, answeredMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, -300_000})
    void aDateThatContradictsItCountsOnlyOnceItHasLasted(long errorMs) {
        hear(0, 0, 0);
        hear(1000, 1000, errorMs);
        hear(2000, 2000, 0);
        hear(20_000, 20_000, errorMs);
        hear(29_000, 29_000, errorMs);
        assertThat(clock.at(0)).isEqualTo(START_MS);
        hear(30_000, 30_000, errorMs);
        assertThat(clock.at(0)).isEqualTo(START_MS + errorMs);
    }

    @Test
    void aSlowAnswerContradictsNothing() {
        hear(0, 20_000, 0);
        hear(21_000, 21_000, 0);
        assertThat(clock.at(0)).isEqualTo(START_MS);
        hear(22_000, 42_000, 0);
        hear(40_000, 60_000, 0);
        assertThat(clock.at(0)).isEqualTo(START_MS);
    }
}
