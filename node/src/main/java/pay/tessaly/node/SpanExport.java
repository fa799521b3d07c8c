package pay.tessaly.node;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.io.Workers;
import pay.tessaly.engine.trace.Span;
import pay.tessaly.engine.trace.SpanLog;

/**
 * Sends a node's spans to an OpenTelemetry collector, from a thread of its own. While the collector fails, they wait in the
 * {@link SpanLog} until that overwrites them, and no payment waits at all.
 */
final class SpanExport {
    static final String HEADERS_VARIABLE = "OTEL_EXPORTER_OTLP_HEADERS";

    private static final Logger LOG = LoggerFactory.getLogger(SpanExport.class);

    /** The library would write its own failures beside the node's JSON log. This reference keeps the setting alive. */
    private static final java.util.logging.Logger LIBRARY_LOG = java.util.logging.Logger.getLogger("io.opentelemetry");

    private static final long PERIOD_MS = 1000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Well below the 4 MB that collectors take by default. */
    private static final int MAX_BATCH_SPANS = 4096;

    /** @param url the collector's address for OTLP over HTTP, without {@code /v1/traces} */
    record Collector(URI url, Map<String, String> headers) {
        /** @param headers in the form of {@link #HEADERS_VARIABLE} */
        static Collector of(URI url, String headers) {
            Map<String, String> parsed = new LinkedHashMap<>();
            // The possessive repeat takes no stack, however long a token is.
            for (String pair : headers.isBlank() ? new String[0] : headers.split(",")) {
                NodeOptions.require(
                        pair.matches(" *[\\w-]+ *=(?:[ -$&-~]|%[2-7]\\p{XDigit})*+"),
                        HEADERS_VARIABLE + " must be NAME=VALUE pairs in printable ASCII, with commas between them");
                String[] parts = pair.split("=", 2);
                parsed.put(
                        parts[0].strip(),
                        URLDecoder.decode(parts[1].strip().replace("+", "%2B"), StandardCharsets.UTF_8));
            }
            return new Collector(url, parsed);
        }

        @Override
        public String toString() {
            return url.toString();
        }
    }

    private final Collector collector;
    private final SpanLog spans;
    private final Loop clock;
    private final Resource node;
    private final SpanExporter exporter;
    private final Executor worker = Workers.yielding("spans");
    private long position;
    private boolean isFailing;

    private SpanExport(Collector collector, String nodeName, SpanLog spans, Loop clock) {
        this.collector = collector;
        this.spans = spans;
        this.clock = clock;
        LIBRARY_LOG.setLevel(Level.OFF);
        node = Resource.create(Attributes.builder()
                .put("service.name", "tessaly-pay")
                .put("service.instance.id", nodeName)
                .build());
        exporter = OtlpHttpSpanExporter.builder()
                .setEndpoint(collector.url.toString().replaceFirst("/?$", "/v1/traces"))
                .setHeaders(collector::headers)
                .setTimeout(TIMEOUT)
                .setRetryPolicy(null)
                .build();
    }

    static void start(Collector collector, String nodeName, SpanLog spans, Loop clock) {
        new SpanExport(collector, nodeName, spans, clock).sendLater();
    }

    private void sendLater() {
        CompletableFuture.delayedExecutor(PERIOD_MS, TimeUnit.MILLISECONDS, worker)
                .execute(() -> {
                    try {
                        sendNew();
                    } catch (RuntimeException bug) {
                        // It would otherwise halt the node.
                        LOG.error("spans couldn't be exported", bug);
                        position = spans.from(position).next();
                    }
                    sendLater();
                });
    }

    private void sendNew() {
        SpanLog.Page page = spans.from(position);
        List<Span> unsent = page.spans();
        while (!unsent.isEmpty()) {
            List<Span> batch = unsent.subList(0, Math.min(unsent.size(), MAX_BATCH_SPANS));
            if (!send(batch)) {
                return;
            }
            unsent = unsent.subList(batch.size(), unsent.size());
            position = page.next() - unsent.size();
        }
        if (page.lost() > 0) {
            LOG.warn(
                    "{} spans were dropped, since the collector at {} didn't take them in time",
                    page.lost(),
                    collector);
        }
    }

    private boolean send(List<Span> batch) {
        long epochOffsetUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - clock.nowUs();
        List<SpanData> data = batch.stream()
                .<SpanData>map(span -> new ExportedSpan(span, node, epochOffsetUs))
                .toList();
        var result = exporter.export(data).join(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (!result.isSuccess() && !isFailing) {
            LOG.warn("the collector at {} takes no spans: {}", collector, String.valueOf(result.getFailureThrowable()));
        }
        isFailing = !result.isSuccess();
        return result.isSuccess();
    }
}
