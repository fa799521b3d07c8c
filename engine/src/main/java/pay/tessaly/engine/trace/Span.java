package pay.tessaly.engine.trace;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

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
        INTERNAL;

        private static final List<Kind> ALL = List.of(values());
    }

    /** This form is only ever in memory. */
    void write(Encoder out) {
        context.write(out);
        out.fixed64(parentId)
                .choice(kind)
                .text(name)
                .number(startUs)
                .number(endUs)
                .text(checkout)
                .number(status);
    }

    static Span read(Decoder in) {
        return new Span(
                SpanContext.read(in),
                in.fixed64(),
                in.choice(Kind.ALL),
                in.text(),
                in.number(),
                in.number(),
                in.text(),
                in.count());
    }
}
