package pay.tessaly.engine.json;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One generator for each thread, used again and again. Making one costs more than writing a small object. */
final class JsonWriter {
    private static final int MAX_KEPT_BYTES = 64 << 10;
    private static final ThreadLocal<@Nullable JsonWriter> IDLE = new ThreadLocal<>();

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator json =
            Json.MAPPER.writer().withRootValueSeparator("").createGenerator(bytes);

    /** A writer whose fields threw is half-way through an object, and is dropped. */
    static byte[] object(Consumer<JsonGenerator> fields) {
        JsonWriter idle = IDLE.get();
        JsonWriter writer = idle == null ? new JsonWriter() : idle;
        IDLE.set(null);
        fields.accept(writer.json.writeStartObject());
        writer.json.writeEndObject().flush();
        byte[] object = writer.bytes.toByteArray();
        writer.bytes.reset();
        IDLE.set(object.length <= MAX_KEPT_BYTES ? writer : null);
        return object;
    }
}
