package pay.tessaly.load.history;

import org.HdrHistogram.Histogram;

/** Times of requests, of which some may never have been answered. */
public final class Latencies {
    /** An hour stands for "never". */
    public static final long INFINITE_US = 3_600_000_000L;

    private final Histogram histogram = new Histogram(INFINITE_US, 3);

    public static long bounded(long latencyUs) {
        return Math.clamp(latencyUs, 0, INFINITE_US);
    }

    public void add(long latencyUs) {
        histogram.recordValue(bounded(latencyUs));
    }

    public void addAll(Latencies other) {
        histogram.add(other.histogram);
    }

    /** NaN if nothing was timed. */
    public double percentileMs(double percentile) {
        if (histogram.getTotalCount() == 0) {
            return Double.NaN;
        }
        long valueUs = histogram.getValueAtPercentile(percentile);
        return valueUs >= INFINITE_US ? Double.POSITIVE_INFINITY : valueUs / 1000.0;
    }
}
