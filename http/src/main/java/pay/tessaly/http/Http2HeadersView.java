package pay.tessaly.http;

import io.netty.handler.codec.http2.Http2Headers;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

record Http2HeadersView(Http2Headers fields) implements Headers {
    @Override
    public @Nullable String get(String lowerCaseName) {
        CharSequence value = fields.get(lowerCaseName);
        return value == null ? null : value.toString();
    }

    @Override
    public void forEach(BiConsumer<String, String> nameAndValue) {
        for (var field : fields) {
            if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(field.getKey())) {
                nameAndValue.accept(field.getKey().toString(), field.getValue().toString());
            }
        }
    }

    /** Leaves the values out, since they hold keys. */
    @Override
    public String toString() {
        return fields.names().toString();
    }
}
