package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;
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

    private static final ThreadLocal<JsonBuffer> BUFFERS = ThreadLocal.withInitial(JsonBuffer::new);
    private static final int MAX_KEPT_BYTES = 64 << 10;
    private static final int DAY_MS = 86_400_000;

    /** Nearly every time that is shown is within a month of today. Threads may race here, since the values are immutable. */
    private static final @Nullable Day[] DAYS = new Day[64];

    private record Day(long number, String midnight) {}

    private Json() {}

    /** An object with the fields that the writer gives it. */
    public static byte[] object(Consumer<JsonBuffer> fields) {
        JsonBuffer json = BUFFERS.get();
        if (json.isLent) {
            // Its fields threw, or are themselves making an object.
            json = new JsonBuffer();
            BUFFERS.set(json);
        }
        json.isLent = true;
        fields.accept(json.writeStartObject());
        json.isLent = false;
        if (json.size() > MAX_KEPT_BYTES) {
            BUFFERS.remove();
        }
        return json.writeEndObject().take();
    }

    /** Writes an array field with one object for each item. */
    public static <T> void objects(JsonBuffer json, String name, Iterable<T> items, Consumer<T> fields) {
        json.writeArrayPropertyStart(name);
        for (T item : items) {
            json.writeStartObject();
            fields.accept(item);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    /** Writes a text field, unless it is empty. */
    public static void optional(JsonBuffer json, String name, String value) {
        if (!value.isEmpty()) {
            json.writeStringProperty(name, value);
        }
    }

    public static String time(long epochMs) {
        return timeText(epochMs).toString();
    }

    public static Text timeText(long epochMs) {
        long number = Math.floorDiv(epochMs, DAY_MS);
        int slot = (int) (number & (DAYS.length - 1));
        Day day = DAYS[slot];
        if (day == null || day.number != number) {
            day = new Day(number, RFC_3339.format(Instant.ofEpochSecond(number * (DAY_MS / 1000))));
            DAYS[slot] = day;
        }
        byte[] text = day.midnight.getBytes(ISO_8859_1);
        int ms = Math.floorMod(epochMs, DAY_MS);
        int at = text.length - "00:00:00.000Z".length();
        putTwoDigits(text, at, ms / 3_600_000);
        putTwoDigits(text, at + 3, ms / 60_000 % 60);
        putTwoDigits(text, at + 6, ms / 1000 % 60);
        putTwoDigits(text, at + 9, ms / 10 % 100);
        text[at + 11] = (byte) ('0' + ms % 10);
        return new Text(text, 0, text.length);
    }

    private static void putTwoDigits(byte[] text, int at, int value) {
        text[at] = (byte) ('0' + value / 10);
        text[at + 1] = (byte) ('0' + value % 10);
    }

    public static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
