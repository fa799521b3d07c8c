package pay.tessaly.node;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.exporter.internal.otlp.traces.TraceRequestMarshaler;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.data.SpanData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.io.Workers;
import pay.tessaly.engine.trace.Span;
import pay.tessaly.engine.trace.SpanLog;
import pay.tessaly.http.Response;
import pay.tessaly.http.RetryAfter;

/**
 * Sends a node's spans to a {@link Collector}, from a thread of its own, and repeats only what OTLP allows to be repeated. Meanwhile
 * they wait in the {@link SpanLog} until that overwrites them, and no payment waits at all.
 */
final class SpanExport {
    private static final Logger LOG = LoggerFactory.getLogger(SpanExport.class);

    private static final long PERIOD_MS = 1000;
    private static final long MAX_BACKOFF_MS = 8000;
    private static final long MAX_RETRY_AFTER_MS = 600_000;

    /** Well below the 4 MB that collectors take by default. */
    private static final int MAX_BATCH_SPANS = 4096;

    /** A backlog leaves in batches like those of a healthy day, so that a collector which refuses old spans takes the new ones. */
    private static final long MAX_BATCH_AGE_US = 2 * PERIOD_MS * 1000;

    private static final int NO_ANSWER = 0;
    private static final int TOO_LARGE = 413;
    private static final Set<Integer> REPEATABLE = Set.of(NO_ANSWER, 429, 502, 503, 504);

    private final Collector collector;
    private final Function<byte[], Response> post;
    private final SpanLog spans;
    private final Loop clock;
    private final Resource node;
    private long position;
    private int batchSpans = MAX_BATCH_SPANS;
    private long backoffMs = PERIOD_MS;
    private int lastStatus = 200;

    SpanExport(Collector collector, Function<byte[], Response> post, String nodeName, SpanLog spans, Loop clock) {
        this.collector = collector;
        this.post = post;
        this.spans = spans;
        this.clock = clock;
        node = Resource.create(Attributes.builder()
                .put("service.name", "tessaly-pay")
                .put("service.instance.id", nodeName)
                .build());
    }

    static void start(Collector collector, String nodeName, SpanLog spans, Loop clock) {
        new SpanExport(collector, collector.connect(), nodeName, spans, clock)
                .sendAfter(PERIOD_MS, Workers.yielding("spans"));
    }

    private void sendAfter(long pauseMs, Executor worker) {
        CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS, worker)
                .execute(() -> {
                    long nextMs = PERIOD_MS;
                    try {
                        nextMs = sendNew();
                    } catch (RuntimeException bug) {
                        // It would otherwise halt the node.
                        LOG.error("spans couldn't be exported", bug);
                        position = spans.from(position).next();
                    }
                    sendAfter(nextMs, worker);
                });
    }

    /** Returns the pause before the next call. */
    long sendNew() {
        SpanLog.Page page = spans.from(position);
        List<Span> unsent = page.spans();
        while (!unsent.isEmpty()) {
            List<Span> batch = firstBatchOf(unsent);
            Response answer = post.apply(encode(batch));
            report(answer.status());
            // A server that won't take a large body may close the connection before its 413 can be read.
            boolean mayBeTooLarge = answer.status() == TOO_LARGE || answer.equals(Response.NO_ANSWER);
            if (mayBeTooLarge) {
                batchSpans = Math.max(1, batch.size() / 2);
            } else if (isTaken(answer.status()) && batch.size() == batchSpans) {
                batchSpans = Math.min(MAX_BATCH_SPANS, batchSpans + 1);
            }
            if (REPEATABLE.contains(answer.status())) {
                return pauseAfter(answer);
            }
            backoffMs = PERIOD_MS;
            if (!mayBeTooLarge || batch.size() == 1) {
                unsent = unsent.subList(batch.size(), unsent.size());
                position = page.next() - unsent.size();
            }
        }
        if (page.lost() > 0) {
            LOG.warn(
                    "{} spans were dropped, since the collector at {} didn't take them in time",
                    page.lost(),
                    collector);
        }
        return PERIOD_MS;
    }

    private List<Span> firstBatchOf(List<Span> unsent) {
        long untilUs = unsent.getFirst().endUs() + MAX_BATCH_AGE_US;
        return unsent.stream()
                .limit(batchSpans)
                .takeWhile(span -> span.endUs() <= untilUs)
                .toList();
    }

    private long pauseAfter(Response failure) {
        long askedMs = Math.min(MAX_RETRY_AFTER_MS, RetryAfter.ms(failure.headers(), System.currentTimeMillis()));
        backoffMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs);
        return Math.max(askedMs, ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs));
    }

    private byte[] encode(List<Span> batch) {
        long epochOffsetUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - clock.nowUs();
        var message = TraceRequestMarshaler.create(batch.stream()
                .<SpanData>map(span -> new ExportedSpan(span, node, epochOffsetUs))
                .toList());
        var bytes = new ByteArrayOutputStream(message.getBinarySerializedSize());
        try {
            message.writeBinaryTo(bytes);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    private void report(int status) {
        if (status != lastStatus && !isTaken(status)) {
            LOG.warn(
                    "the collector at {} takes no spans: it {}, so they {}",
                    collector,
                    status == NO_ANSWER ? "gives no answer" : "answers " + status,
                    REPEATABLE.contains(status)
                            ? "wait"
                            : status == TOO_LARGE ? "go in smaller batches" : "are dropped");
        }
        lastStatus = status;
    }

    private static boolean isTaken(int status) {
        return status / 100 == 2;
    }
}
