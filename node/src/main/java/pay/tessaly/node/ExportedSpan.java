package pay.tessaly.node;

import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.AttributesBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.sdk.common.InstrumentationScopeInfo;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.data.EventData;
import io.opentelemetry.sdk.trace.data.LinkData;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.data.StatusData;
import java.util.List;
import pay.tessaly.engine.trace.Span;

/**
 * A span as OpenTelemetry's exporters take it.
 *
 * @param epochOffsetUs what turns the node's steady clock into the time of day
 */
record ExportedSpan(Span span, Resource node, long epochOffsetUs) implements SpanData {
    private static final InstrumentationScopeInfo SCOPE = InstrumentationScopeInfo.create("pay.tessaly");

    private SpanContext contextOf(long spanId) {
        return SpanContext.create(
                span.context().traceId(), SpanId.fromLong(spanId), TraceFlags.getSampled(), TraceState.getDefault());
    }

    @Override
    public Attributes getAttributes() {
        AttributesBuilder attributes = Attributes.builder();
        if (!span.checkout().isEmpty()) {
            attributes.put("tpay.checkout", span.checkout());
        }
        if (span.kind() == Span.Kind.SERVER) {
            String[] route = span.name().split(" ", 2);
            attributes
                    .put("http.request.method", route[0])
                    .put("http.route", route[1])
                    .put("http.response.status_code", span.status());
        }
        return attributes.build();
    }

    @Override
    public SpanContext getSpanContext() {
        return contextOf(span.context().spanId());
    }

    @Override
    public SpanContext getParentSpanContext() {
        return contextOf(span.parentId());
    }

    @Override
    public String getName() {
        return span.name();
    }

    @Override
    public SpanKind getKind() {
        return SpanKind.valueOf(span.kind().name());
    }

    @Override
    public StatusData getStatus() {
        return span.status() >= 500 ? StatusData.error() : StatusData.unset();
    }

    @Override
    public long getStartEpochNanos() {
        return 1000 * (span.startUs() + epochOffsetUs);
    }

    @Override
    public long getEndEpochNanos() {
        return 1000 * (span.endUs() + epochOffsetUs);
    }

    @Override
    public Resource getResource() {
        return node;
    }

    @Override
    public InstrumentationScopeInfo getInstrumentationScopeInfo() {
        return SCOPE;
    }

    @Override
    public List<EventData> getEvents() {
        return List.of();
    }

    @Override
    public List<LinkData> getLinks() {
        return List.of();
    }

    @Override
    public boolean hasEnded() {
        return true;
    }

    @Override
    public int getTotalRecordedEvents() {
        return 0;
    }

    @Override
    public int getTotalRecordedLinks() {
        return 0;
    }

    @Override
    public int getTotalAttributeCount() {
        return getAttributes().size();
    }

    /** The interface still demands it. */
    @Override
    @Deprecated
    public io.opentelemetry.sdk.common.InstrumentationLibraryInfo getInstrumentationLibraryInfo() {
        return io.opentelemetry.sdk.common.InstrumentationLibraryInfo.create(SCOPE.getName(), null);
    }
}
