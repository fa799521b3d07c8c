package pay.tessaly.engine.trace;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * Names one span of one trace, as in W3C Trace Context.
 *
 * @param traceId 32 hexadecimal digits
 */
public record SpanContext(String traceId, long spanId, boolean isSampled) {
    private static final Pattern TRACE_PARENT =
            Pattern.compile("(?!ff)[0-9a-f]{2}-((?!0{32})[0-9a-f]{32})-((?!0{16})[0-9a-f]{16})-([0-9a-f]{2})(-.*)?");

    /** The caller's span. Null unless the {@code traceparent} header is there and valid. */
    public static @Nullable SpanContext parse(@Nullable String header) {
        Matcher parts = header == null ? null : TRACE_PARENT.matcher(header);
        return parts != null && parts.matches()
                ? new SpanContext(
                        parts.group(1),
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        (HexFormat.fromHexDigits(parts.group(3)) & 1) == 1)
                : null;
    }

    void write(Encoder out) {
        out.text(traceId).fixed64(spanId);
    }

    static SpanContext read(Decoder in) {
        return new SpanContext(in.text(), in.fixed64(), true);
    }
}
