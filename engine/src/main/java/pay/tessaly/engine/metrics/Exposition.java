package pay.tessaly.engine.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** Readings in Prometheus's text format. */
public final class Exposition {
    private static final double MS_PER_S = 1000;
    private static final Headers HEADERS = Headers.of("content-type", PrometheusTextFormatWriter.CONTENT_TYPE);

    private Exposition() {}

    public static Response of(Readings readings) {
        var text = new ByteArrayOutputStream();
        List<MetricSnapshot> all =
                Metric.ALL.stream().map(metric -> snapshot(metric, readings)).toList();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return new Response(200, HEADERS, text.toByteArray());
    }

    private static MetricSnapshot snapshot(Metric metric, Readings readings) {
        String name = "tpay_" + Json.name(metric);
        Map<Labels, long[]> series = new HashMap<>();
        readings.series(metric).forEach((values, cells) -> series.put(labels(metric, values), cells));
        if (series.isEmpty() && metric.labels().stream().allMatch("gateway"::equals)) {
            series.put(Labels.EMPTY, new long[Times.BUCKETS + 1]);
        }
        return switch (metric.type()) {
            case COUNTER -> counter(name, series).help(metric.help()).build();
            case GAUGE, SHARED -> gauge(name, series, 1).help(metric.help()).build();
            case AGE ->
                gauge(name + "_seconds", series, MS_PER_S).help(metric.help()).build();
            case TIMES ->
                histogram(name + "_seconds", series).help(metric.help()).build();
        };
    }

    /** An empty {@code gateway}, which comes last, is left out. */
    private static Labels labels(Metric metric, List<String> values) {
        int count = values.size()
                - (metric.labels().contains("gateway") && values.getLast().isEmpty() ? 1 : 0);
        return Labels.of(metric.labels().subList(0, count), values.subList(0, count));
    }

    private static CounterSnapshot.Builder counter(String name, Map<Labels, long[]> series) {
        var metric = CounterSnapshot.builder().name(name);
        series.forEach((labels, cells) -> metric.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) cells[0])
                .build()));
        return metric;
    }

    private static GaugeSnapshot.Builder gauge(String name, Map<Labels, long[]> series, double divisor) {
        var metric = GaugeSnapshot.builder().name(name);
        series.forEach((labels, cells) -> metric.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(cells[0] / divisor)
                .build()));
        return metric;
    }

    private static HistogramSnapshot.Builder histogram(String name, Map<Labels, long[]> series) {
        double[] boundsS = DoubleStream.concat(
                        Times.BOUNDS_MS.stream().mapToDouble(ms -> ms / MS_PER_S),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        var metric = HistogramSnapshot.builder().name(name);
        series.forEach((labels, cells) -> metric.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(boundsS, Arrays.copyOf(cells, Times.BUCKETS)))
                .sum(cells[Times.BUCKETS] / MS_PER_S)
                .build()));
        return metric;
    }
}
