package pay.tessaly.engine.metrics;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;

/** The values of the metrics at one moment. Those of reactors add up to a node's, and those of nodes to the cluster's. */
public final class Readings implements Encodable {
    private final Map<Metric, Map<List<String>, long[]>> values = new EnumMap<>(Metric.class);

    public void add(Metric metric, long value, String... labels) {
        add(metric, List.of(labels), new long[] {value});
    }

    void add(Metric metric, List<String> labels, long[] cells) {
        long[] sum = values.computeIfAbsent(metric, _ -> new LinkedHashMap<>())
                .computeIfAbsent(labels, _ -> new long[cells.length]);
        Arrays.setAll(sum, cell -> metric.combine(sum[cell], cells[cell]));
    }

    public Readings add(Readings other) {
        other.values.forEach((metric, series) -> series.forEach((labels, cells) -> add(metric, labels, cells)));
        return this;
    }

    /** The gauges as they are, and each counter's growth times {@code scale}. Counters that didn't grow are left out. */
    public Readings growthSince(Readings earlier, double scale) {
        Readings growth = new Readings();
        values.forEach((metric, series) -> series.forEach((labels, cells) -> {
            long[] before = earlier.series(metric).getOrDefault(labels, new long[cells.length]);
            if (metric.type() != Metric.Type.COUNTER && metric.type() != Metric.Type.TIMES) {
                growth.add(metric, labels, cells);
            } else if (!Arrays.equals(before, cells)) {
                long[] grown = new long[cells.length];
                Arrays.setAll(grown, cell -> Math.round((cells[cell] - before[cell]) * scale));
                growth.add(metric, labels, grown);
            }
        }));
        return growth;
    }

    /** Only the series in which this label has this value. */
    public Readings withLabel(String label, String value) {
        Readings some = new Readings();
        values.forEach((metric, series) -> series.forEach((labels, cells) -> {
            int place = metric.labels().indexOf(label);
            if (place >= 0 && place < labels.size() && labels.get(place).equals(value)) {
                some.add(metric, labels, cells);
            }
        }));
        return some;
    }

    /** Replaces a text in one metric's labels. */
    public Readings reword(Metric metric, String text, String replacement) {
        Map<List<String>, long[]> before = series(metric);
        values.remove(metric);
        before.forEach((labels, cells) -> add(
                metric,
                labels.stream().map(each -> each.replace(text, replacement)).toList(),
                cells));
        return this;
    }

    /** Drops the metrics that a node of this level can't read, since they are sent by their number. */
    public Readings keepKnownAt(FeatureLevel level) {
        if (!level.atLeast(FeatureLevel.V0_7)) {
            values.keySet().removeIf(metric -> metric.compareTo(Metric.CHECKOUT_DURATION) > 0);
        }

        return this;
    }

    /** For each list of {@link Metric#labels}' values, one number or the cells of a {@link Times}. */
    public Map<List<String>, long[]> series(Metric metric) {
        return Collections.unmodifiableMap(values.getOrDefault(metric, Map.of()));
    }

    /** All of a metric's series together. Not for {@link Times}. */
    public long total(Metric metric) {
        return series(metric).values().stream().mapToLong(cells -> cells[0]).reduce(0, metric::combine);
    }

    @Override
    public void write(Encoder out) {
        out.list(
                values.keySet(),
                (metric, _) -> out.choice(metric).list(series(metric).entrySet(), (each, _) -> {
                    out.list(each.getKey(), (label, _) -> out.text(label)).number(each.getValue().length);
                    Arrays.stream(each.getValue()).forEach(out::number);
                }));
    }

    public static Readings read(Decoder in) {
        Readings readings = new Readings();
        for (int metrics = in.count(); metrics > 0; metrics--) {
            Metric metric = in.choice(Metric.ALL);
            for (int series = in.count(); series > 0; series--) {
                List<String> labels = in.list(Decoder::text);
                long[] cells = in.list(Decoder::number).stream()
                        .mapToLong(Long::longValue)
                        .toArray();
                if (cells.length != (metric.type() == Metric.Type.TIMES ? Times.BUCKETS + 1 : 1)) {
                    throw new MalformedException(metric + " has " + cells.length + " cells");
                }
                readings.add(metric, labels, cells);
            }
        }
        return readings;
    }
}
