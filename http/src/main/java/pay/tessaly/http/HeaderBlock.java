package pay.tessaly.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Gathers one message's fields and compresses them. Only fields whose values repeat enter HPACK's table. */
final class HeaderBlock implements BiConsumer<String, String> {
    private static final Set<AsciiString> REPEATING = Set.of(
            AsciiString.cached(":method"),
            AsciiString.cached(":scheme"),
            AsciiString.cached(":authority"),
            AsciiString.cached(":status"),
            AsciiString.cached("authorization"),
            AsciiString.cached("content-type"),
            AsciiString.cached("retry-after"));
    private static final int CACHED_TEXTS_MAX = 256;

    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder(
            (name, _) -> !REPEATING.contains(AsciiString.of(name)), true, 16, Integer.MAX_VALUE);
    private final Map<String, AsciiString> cached = new HashMap<>();
    private final List<AsciiString> fields = new ArrayList<>();

    @Override
    public void accept(String name, String value) {
        AsciiString asciiName = repeated(name);
        fields.add(asciiName);
        fields.add(REPEATING.contains(asciiName) ? repeated(value) : ascii(value));
    }

    void resizeTable(long bytes) throws Http2Exception {
        encoder.maxHeaderTableSize(bytes);
    }

    void writeTo(ByteBuf output) {
        try {
            encoder.encodeHeaders(0, ReadOnlyHttp2Headers.trailers(false, fields.toArray(new AsciiString[0])), output);
        } catch (Http2Exception e) {
            throw new IllegalStateException("Can't encode headers", e);
        }
        fields.clear();
    }

    private AsciiString repeated(String text) {
        if (cached.size() >= CACHED_TEXTS_MAX) {
            cached.clear();
        }
        return cached.computeIfAbsent(text, HeaderBlock::ascii);
    }

    private static AsciiString ascii(String text) {
        return new AsciiString(text.getBytes(StandardCharsets.ISO_8859_1), false);
    }
}
