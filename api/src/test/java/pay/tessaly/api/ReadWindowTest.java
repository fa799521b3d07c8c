package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadWindowTest {
    @ParameterizedTest
    @CsvSource({"1, 10000, 20000", "200, 10000, 20000", "1, 16, 640", "200, 16, 640", "1, 1, 80"})
    void itFollowsTheLinksRateAndNotItsLength(long roundTripMs, int rowsPerMs, int mostRows) {
        ReadWindow window = new ReadWindow();
        int largest = 0;
        for (long nowMs = 0; nowMs < 3 * ReadWindow.RELEARN_MS; ) {
            long askedMs = nowMs;
            int rows = window.rows(askedMs);
            nowMs += roundTripMs + rows / rowsPerMs;
            window.arrived(askedMs, nowMs, true);
            largest = Math.max(largest, rows);
        }

        assertThat(largest).isEqualTo(mostRows);
    }
}
