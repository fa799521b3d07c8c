package pay.tessaly.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

record Http1HeadersView(HttpHeaders fields) implements Headers {
    @Override
    public @Nullable String get(String lowerCaseName) {
        return fields.get(lowerCaseName);
    }

    @Override
    public void forEach(BiConsumer<String, String> nameAndValue) {
        fields.forEach(field -> nameAndValue.accept(field.getKey().toLowerCase(Locale.ROOT), field.getValue()));
    }

    /** Leaves the values out, since they hold keys. */
    @Override
    public String toString() {
        return fields.names().toString();
    }
}
