package pay.tessaly.engine.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import pay.tessaly.money.checkout.Checkout.Phase;

class StepSamplerTest {
    private static final String SAMPLED = "p";
    private static final String UNSAMPLED = "q";

    private final StepMeters meters = new StepMeters();
    private long nowMs;
    private final StepSampler sampler = new StepSampler(meters, () -> nowMs);

    @Test
    void theStepsAddUpToTheWholeHoweverManyChangesEachHas() {
        sampler.admitted(SAMPLED);
        sampler.admitted(UNSAMPLED);
        reach(3, Phase.AUTHORIZING);
        reach(400, Phase.CAPTURING);
        reach(200, Phase.CAPTURING);
        reach(300, Phase.POSTING);
        reach(5, Phase.POSTING);
        reach(7, Phase.COMPLETED);

        assertThat(totalsMs())
                .isEqualTo(Map.of("admission", 3L, "authorization", 400L, "capture", 500L, "outbox", 12L));
    }

    @Test
    void aCheckoutThatIsUndoneIsTimedNoFurther() {
        sampler.admitted(SAMPLED);
        reach(3, Phase.AUTHORIZING);
        reach(400, Phase.UNDOING);
        reach(400, Phase.COMPENSATED);

        assertThat(totalsMs()).isEqualTo(Map.of("admission", 3L));
    }

    private void reach(long afterMs, Phase phase) {
        nowMs += afterMs;
        sampler.reached(SAMPLED, phase);
        sampler.reached(UNSAMPLED, phase);
    }

    private Map<String, Long> totalsMs() {
        Readings readings = new Readings();
        meters.addTo(readings);
        Map<String, Long> totals = new TreeMap<>();
        readings.series(Metric.CHECKOUT_STEP_DURATION)
                .forEach((labels, cells) -> totals.put(labels.getFirst(), cells[Times.BUCKETS]));
        return totals;
    }
}
