package pay.tessaly.api.operations;

import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Pattern;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.trace.Span;
import pay.tessaly.engine.trace.SpanLog;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** The node's newest spans, for a reader that has no collector. */
record SpansRoute(SpanLog log) {
    private static final Pattern POSITION = Pattern.compile("[0-9]{1,18}");
    private static final Pattern TRACE_PREFIX = Pattern.compile("[0-9a-f]{0,32}");

    Route route() {
        return new Route("GET", "/v1/node/spans", Route.Access.READ, this::answer);
    }

    private void answer(Exchange exchange) {
        String after = Objects.requireNonNullElse(exchange.target().parameter("after"), "0");
        String trace = Objects.requireNonNullElse(exchange.target().parameter("trace"), "");
        if (!POSITION.matcher(after).matches()) {
            throw Problem.invalid("after", "must be the value of next in an earlier answer");
        }
        if (!TRACE_PREFIX.matcher(trace).matches()) {
            throw Problem.invalid("trace", "must be up to 32 hexadecimal digits in lower case");
        }
        long nowUs = exchange.reactor().loop().nowUs();
        exchange.respondInBulk(() -> {
            SpanLog.Page page = log.from(Long.parseLong(after));
            return new Response(200, Headers.JSON, Json.object(json -> {
                json.writeNumberProperty("now_us", nowUs)
                        .writeStringProperty("next", Long.toString(page.next()))
                        .writeNumberProperty("lost", page.lost());
                Json.objects(
                        json,
                        "spans",
                        page.spans().stream()
                                .filter(span -> span.context().traceId().startsWith(trace))
                                .toList(),
                        span -> write(span, json));
            }));
        });
    }

    private static void write(Span span, JsonBuffer json) {
        json.writeStringProperty("trace_id", span.context().traceId())
                .writeStringProperty(
                        "span_id", HexFormat.of().toHexDigits(span.context().spanId()))
                .writeStringProperty("parent_id", HexFormat.of().toHexDigits(span.parentId()))
                .writeStringProperty("name", span.name())
                .writeNumberProperty("start_us", span.startUs())
                .writeNumberProperty("end_us", span.endUs());
        Json.optional(json, "checkout", span.checkout());
    }
}
