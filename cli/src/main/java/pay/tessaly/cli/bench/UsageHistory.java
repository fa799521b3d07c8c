package pay.tessaly.cli.bench;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One process's CPU time and memory over a run. Times are seconds from the first arrival. */
final class UsageHistory {
    private final NavigableMap<Double, Sample> samples = new TreeMap<>();

    private record Sample(long cpuNanos, long residentBytes) {}

    synchronized void add(double atSeconds, long cpuNanos, long residentBytes) {
        samples.put(atSeconds, new Sample(cpuNanos, residentBytes));
    }

    synchronized double cpuSeconds(double fromSeconds, double toSeconds) {
        return (cpuNanosAt(toSeconds) - cpuNanosAt(fromSeconds)) / 1e9;
    }

    synchronized long peakResidentBytes(double fromSeconds, double toSeconds) {
        return samples.subMap(fromSeconds, toSeconds).values().stream()
                .mapToLong(Sample::residentBytes)
                .max()
                .orElse(0);
    }

    /** Linear between samples, and flat beyond the first and the last. */
    private double cpuNanosAt(double seconds) {
        Map.Entry<Double, Sample> before = samples.floorEntry(seconds);
        Map.Entry<Double, Sample> after = samples.higherEntry(seconds);
        if (before == null) {
            return after == null ? 0 : after.getValue().cpuNanos();
        }
        if (after == null) {
            return before.getValue().cpuNanos();
        }
        double share = (seconds - before.getKey()) / (after.getKey() - before.getKey());
        return before.getValue().cpuNanos()
                + share * (after.getValue().cpuNanos() - before.getValue().cpuNanos());
    }
}
