package pay.tessaly.engine.trace;

/**
 * One finished piece of a traced request's work. Its times are on the node's steady clock.
 *
 * @param checkout the id of the checkout that it is about, or empty
 * @param status the HTTP status of a {@link Kind#SERVER} span, and otherwise 0
 */
public record Span(
        SpanContext context,
        long parentId,
        Kind kind,
        String name,
        long startUs,
        long endUs,
        String checkout,
        int status) {
    /** As in OpenTelemetry. */
    public enum Kind {
        SERVER,
        CLIENT,
        INTERNAL
    }
}
