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
    private static final Set<String> REPEATING = Set.of(
            ":method",
            ":scheme",
            ":authority",
            ":status",
            "authorization",
            "content-type",
            "retry-after",
            "user-agent",
            "date");
    private static final int CACHED_NAMES_MAX = 64;

    private final DefaultHttp2HeadersEncoder encoder;
    private final Map<String, Field> byName = new HashMap<>();
    private final List<AsciiString> repeatingNames = new ArrayList<>();
    private final List<AsciiString> fields = new ArrayList<>();
    private long newTableBytes = -1;

    /** A name and its latest value, which the next message is likely to have too. */
    private static final class Field {
        final AsciiString name;
        String text = "";
        AsciiString value = AsciiString.EMPTY_STRING;

        Field(AsciiString name) {
            this.name = name;
        }
    }

    HeaderBlock(boolean usesHuffman) {
        encoder = new DefaultHttp2HeadersEncoder(
                (name, _) -> !isRepeating(name), true, 16, usesHuffman ? 0 : Integer.MAX_VALUE);
    }

    @Override
    public void accept(String name, String value) {
        Field field = byName.get(name);
        if (field == null) {
            field = learn(name);
        }
        if (!field.text.equals(value)) {
            field.text = value;
            field.value = ascii(value);
        }
        fields.add(field.name);
        fields.add(field.value);
    }

    void resizeTable(long bytes) {
        newTableBytes = bytes;
    }

    void writeTo(ByteBuf output) {
        try {
            if (newTableBytes >= 0) {
                // The peer may have named smaller sizes on the way, and must see the table shrink as far: RFC 7541,
                // 4.2.
                encoder.maxHeaderTableSize(0);
                encoder.maxHeaderTableSize(newTableBytes);
                newTableBytes = -1;
            }
            encoder.encodeHeaders(0, ReadOnlyHttp2Headers.trailers(false, fields.toArray(new AsciiString[0])), output);
        } catch (Http2Exception e) {
            throw new IllegalStateException("Can't encode headers", e);
        }
        fields.clear();
    }

    private Field learn(String name) {
        var field = new Field(ascii(name));
        if (byName.size() < CACHED_NAMES_MAX) {
            byName.put(name, field);
            if (REPEATING.contains(name)) {
                repeatingNames.add(field.name);
            }
        }
        return field;
    }

    private boolean isRepeating(CharSequence name) {
        for (AsciiString repeating : repeatingNames) {
            if (repeating == name) {
                return true;
            }
        }
        return false;
    }

    private static AsciiString ascii(String text) {
        return new AsciiString(text.getBytes(StandardCharsets.ISO_8859_1), false);
    }
}
