package pay.tessaly.engine.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;

class ReadingsTest {
    /** Metrics are sent by their number. If one is added before a release's last, the two releases misread each other in an upgrade. */
    @ParameterizedTest
    @CsvSource("V0_6, CHECKOUT_DURATION, 47")
    void anEarlierReleaseIsSentItsOwnMetricsUnderItsOwnNumbers(FeatureLevel level, Metric last, int count) {
        Readings readings = new Readings();
        Metric.ALL.forEach(metric -> readings.add(metric, 1));

        readings.keepKnownAt(level);

        List<Metric> sent = Metric.ALL.stream()
                .filter(metric -> !readings.series(metric).isEmpty())
                .toList();
        assertThat(sent).hasSize(count).endsWith(last);
    }
}
