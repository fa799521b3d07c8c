package pay.tessaly.load.traffic;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import pay.tessaly.load.history.Latencies;

/** The counts behind the line that is printed once a second. */
final class Progress {
    private final LongAdder offered = new LongAdder();
    private final LongAdder accepted = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final LongAdder errors = new LongAdder();
    private final LongAdder readBack = new LongAdder();
    private final Recorder submitUs = new Recorder(Latencies.INFINITE_US, 2);

    void countOffered() {
        offered.increment();
    }

    void countAccepted() {
        accepted.increment();
    }

    void countRefused() {
        refused.increment();
    }

    void countError() {
        errors.increment();
    }

    void countReadBack() {
        readBack.increment();
    }

    void timeSubmit(long latencyUs) {
        submitUs.recordValue(Latencies.bounded(latencyUs));
    }

    long readBack() {
        return readBack.sum();
    }

    /** What happened since the last call. */
    String takeInterval() {
        Histogram recent = submitUs.getIntervalHistogram();
        return String.format(
                Locale.ROOT,
                "offered %,7d  accepted %,7d  refused %,6d  errors %,6d  submit p99 %,7.1f ms",
                offered.sumThenReset(),
                accepted.sumThenReset(),
                refused.sumThenReset(),
                errors.sumThenReset(),
                recent.getValueAtPercentile(99) / 1000.0);
    }
}
