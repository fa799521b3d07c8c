package pay.tessaly.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UsageHistoryTest {
    @Test
    void measuresAWindowThatFallsBetweenSamples() {
        UsageHistory history = new UsageHistory();
        history.add(0, 1_000_000_000L, 10);
        history.add(2, 3_000_000_000L, 30);
        history.add(4, 9_000_000_000L, 20);

        assertThat(history.cpuSeconds(1, 3)).isEqualTo(4);
        assertThat(history.cpuSeconds(-5, 60)).isEqualTo(8);
        assertThat(history.peakResidentBytes(0, 60)).isEqualTo(30);
        assertThat(history.peakResidentBytes(3, 60)).isEqualTo(20);
    }
}
