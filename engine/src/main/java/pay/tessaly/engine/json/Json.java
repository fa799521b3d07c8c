package pay.tessaly.engine.json;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes JSON. */
public final class Json {
    /** Decimals are read exactly, and a repeated field or text after the end is an error. */
    public static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // The default pool of buffers is one queue, on which all reactors would contend.
                    .recyclerPool(JsonRecyclerPools.threadLocalPool())
                    .build())
            .enable(
                    DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                    DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    private static final DateTimeFormatter RFC_3339 =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private static final int MINUTE_MS = 60_000;

    /** Nearly every time that is shown is in the last two minutes. Threads may race here, since the values are immutable. */
    private static final @Nullable Minute[] MINUTES = new Minute[2];

    private record Minute(long number, String prefix) {}

    private Json() {}

    /** An object with the fields that the writer gives it. */
    public static byte[] object(Consumer<JsonGenerator> fields) {
        return JsonWriter.object(fields);
    }

    /** Writes an array field with one object for each item. */
    public static <T> void objects(JsonGenerator json, String name, Iterable<T> items, Consumer<T> fields) {
        json.writeArrayPropertyStart(name);
        for (T item : items) {
            json.writeStartObject();
            fields.accept(item);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    /** Writes a text field, unless it is empty. */
    public static void optional(JsonGenerator json, String name, String value) {
        if (!value.isEmpty()) {
            json.writeStringProperty(name, value);
        }
    }

    public static String time(long epochMs) {
        long number = Math.floorDiv(epochMs, MINUTE_MS);
        int slot = (int) (number & 1);
        Minute minute = MINUTES[slot];
        if (minute == null || minute.number != number) {
            String whole = RFC_3339.format(Instant.ofEpochMilli(number * MINUTE_MS));
            minute = new Minute(number, whole.substring(0, whole.length() - "00.000Z".length()));
            MINUTES[slot] = minute;
        }
        int ms = Math.floorMod(epochMs, MINUTE_MS);
        return minute.prefix + ms / 10_000 + ms / 1000 % 10 + '.' + ms / 100 % 10 + ms / 10 % 10 + ms % 10 + 'Z';
    }

    public static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** For tokens alone. The mapper's own would also make a context for binding them. */
    public static JsonParser parser(byte[] bytes) {
        return MAPPER.tokenStreamFactory().createParser(ObjectReadContext.empty(), bytes);
    }

    /** A parser at the start of one field's value. */
    public static JsonParser field(byte[] object, String name, JsonToken start) {
        JsonParser parser = parser(object);
        parser.nextToken();
        for (String found = parser.nextName(); found != null; found = parser.nextName()) {
            if (parser.nextToken() == start && found.equals(name)) {
                return parser;
            }
            parser.skipChildren();
        }
        throw new MalformedException(name + " is missing");
    }
}
