package pay.tessaly.http;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A message's header fields, with lower-case names. Incoming headers are a view of what was read. */
public interface Headers {
    Headers NONE = of();
    Headers JSON = of("content-type", "application/json");

    /** The field's first value, or null if it is missing. */
    @Nullable
    String get(String lowerCaseName);

    void forEach(BiConsumer<String, String> nameAndValue);

    /** The transport adds {@code host}, {@code user-agent}, {@code date} and {@code content-length} where they are needed. */
    static Headers of(String... namesAndValues) {
        return new ListedHeaders(namesAndValues);
    }
}
