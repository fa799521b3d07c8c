package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;

/**
 * Writes compact JSON in UTF-8, with the calls of Jackson's generator. It puts the commas in, and trusts its caller for the order.
 * {@link Json#object} lends one out.
 */
public final class JsonBuffer {
    /** Each token has this much room beyond its own, so that it can be written and scanned in whole words. */
    private static final int SLACK_BYTES = 3 * Long.BYTES;

    private static final int BEYOND_ONE_WORD = 100_000_000;

    /** A short string as it is written, with its quotes and a colon. */
    private record Known(String text, long first, long second, long third, int length) {}

    /** The same few names go out again and again. Threads may race here, since the values are immutable. */
    private static final @Nullable Known[] KNOWN = new Known[4096];

    private byte[] bytes = new byte[1024];
    private int size;

    /** 1 after a value, and otherwise 0. */
    private int commaBytes;

    /** From an object's start until it is taken. */
    boolean isLent;

    JsonBuffer() {}

    public JsonBuffer writeStartObject() {
        return open('{');
    }

    public JsonBuffer writeEndObject() {
        return close('}');
    }

    public JsonBuffer writeEndArray() {
        return close(']');
    }

    public JsonBuffer writeObjectPropertyStart(String name) {
        return writeName(name).open('{');
    }

    public JsonBuffer writeArrayPropertyStart(String name) {
        return writeName(name).open('[');
    }

    public JsonBuffer writeStringProperty(String name, @Nullable String text) {
        return writeName(name).writeString(text);
    }

    public JsonBuffer writeStringProperty(String name, Text text) {
        return writeName(name).writeString(text);
    }

    /** For a name that a client chose. */
    public JsonBuffer writeStringProperty(Text name, Text text) {
        writeString(name).close(':').commaBytes = 0;
        return writeString(text);
    }

    /** For a text that is one of a few, such as a status. */
    public JsonBuffer writeConstantProperty(String name, String text) {
        writeName(name).writeName(text).commaBytes = 1;
        size--;
        return this;
    }

    public JsonBuffer writeNumberProperty(String name, long value) {
        return writeName(name).writeNumber(value);
    }

    public JsonBuffer writeNumberProperty(String name, double value) {
        return Double.isFinite(value)
                ? writeName(name).literal(value)
                : writeStringProperty(name, Double.toString(value));
    }

    public JsonBuffer writeNumberProperty(String name, @Nullable BigInteger value) {
        return writeName(name).literal(value);
    }

    public JsonBuffer writeNumberProperty(String name, @Nullable BigDecimal value) {
        return writeName(name).literal(value);
    }

    public JsonBuffer writeBooleanProperty(String name, boolean value) {
        return writeName(name).literal(value);
    }

    public JsonBuffer writeBinaryProperty(String name, byte[] data) {
        byte[] base64 = Base64.getEncoder().encode(data);
        return writeName(name).quote(base64, 0, base64.length);
    }

    /** As Jackson maps it. */
    public JsonBuffer writePOJOProperty(String name, @Nullable Object value) {
        return writeName(name).writePOJO(value);
    }

    public JsonBuffer writePOJO(@Nullable Object value) {
        return writeRawValue(Json.MAPPER.writeValueAsBytes(value));
    }

    private JsonBuffer literal(@Nullable Object value) {
        return writeRawValue(String.valueOf(value).getBytes(UTF_8));
    }

    private JsonBuffer open(char bracket) {
        int at = startToken(0);
        bytes[at] = (byte) bracket;
        size = at + 1;
        commaBytes = 0;
        return this;
    }

    private JsonBuffer close(char sign) {
        reserve(1);
        bytes[size++] = (byte) sign;
        commaBytes = 1;
        return this;
    }

    public JsonBuffer writeName(String name) {
        Known known = KNOWN[name.hashCode() & (KNOWN.length - 1)];
        if (known != null && known.text.equals(name)) {
            int at = startToken(0);
            PlainBytes.putWord(bytes, at, known.first);
            PlainBytes.putWord(bytes, at + Long.BYTES, known.second);
            PlainBytes.putWord(bytes, at + 2 * Long.BYTES, known.third);
            size = at + known.length;
        } else {
            learn(name);
        }
        commaBytes = 0;
        return this;
    }

    private void learn(String name) {
        int at = size + commaBytes;
        writeString(name).close(':');
        if (size - at <= SLACK_BYTES) {
            KNOWN[name.hashCode() & (KNOWN.length - 1)] = new Known(
                    name,
                    PlainBytes.wordAt(bytes, at),
                    PlainBytes.wordAt(bytes, at + Long.BYTES),
                    PlainBytes.wordAt(bytes, at + 2 * Long.BYTES),
                    size - at);
        }
    }

    /** Half of a surrogate pair becomes a question mark. */
    public JsonBuffer writeString(@Nullable String text) {
        if (text == null) {
            return literal(null);
        }
        byte[] utf8 = text.getBytes(UTF_8);
        return quote(utf8, 0, utf8.length);
    }

    public JsonBuffer writeString(Text text) {
        return quote(text.bytes(), text.from(), text.length());
    }

    private JsonBuffer quote(byte[] utf8, int from, int length) {
        int start = startToken(length) + 1;
        bytes[start - 1] = '"';
        if (PlainBytes.copy(utf8, from, length, bytes, start)) {
            bytes[start + length] = '"';
            size = start + length + 1;
            return this;
        }
        size = start;
        return escape(Arrays.copyOfRange(utf8, from, from + length));
    }

    private JsonBuffer escape(byte[] utf8) {
        for (byte next : utf8) {
            if (next == '"' || next == '\\' || (next >= 0 && next < ' ')) {
                int known = PlainBytes.ESCAPED.indexOf(next);
                String escape = known >= 0
                        ? "\\" + PlainBytes.ESCAPES.charAt(known)
                        : "\\u" + HexFormat.of().withUpperCase().toHexDigits((char) next);
                raw(escape.getBytes(UTF_8));
            } else {
                reserve(1);
                bytes[size++] = next;
            }
        }
        return close('"');
    }

    public JsonBuffer writeNumber(long value) {
        if (value < 0 || value >= BEYOND_ONE_WORD) {
            return literal(value);
        }
        long digits = digitsOf(value);
        int zeros = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) / Byte.SIZE;
        int at = startToken(0);
        PlainBytes.putWord(bytes, at, (digits | 0x3030303030303030L) >>> (zeros * Byte.SIZE));
        size = at + Long.BYTES - zeros;
        return this;
    }

    /**
     * Eight, one in each byte, with the first in the lowest. A loop's end could not be foreseen, so it splits the number into fours,
     * twos and ones, all parts at once. Each product and shift is a division that is exact for parts of that size.
     */
    private static long digitsOf(long value) {
        long fours = (value / 10_000) | ((value % 10_000) << 32);
        long hundreds = ((fours * 5243) >>> 19) & 0x0000007F0000007FL;
        long twos = hundreds | ((fours - 100 * hundreds) << 16);
        long tens = ((twos * 205) >>> 11) & 0x000F000F000F000FL;
        return tens | ((twos - 10 * tens) << 8);
    }

    /** One that is JSON already. */
    public JsonBuffer writeRawValue(byte[] json) {
        size = startToken(0);
        raw(json);
        return this;
    }

    private void raw(byte[] more) {
        reserve(more.length);
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
    }

    int size() {
        return size;
    }

    /** Returns the text and empties the buffer. */
    byte[] take() {
        byte[] text = Arrays.copyOf(bytes, size);
        size = 0;
        commaBytes = 0;
        return text;
    }

    /** Returns where the token goes. The caller sets the size. */
    private int startToken(int tokenBytes) {
        reserve(1 + tokenBytes + SLACK_BYTES);
        bytes[size] = ',';
        int at = size + commaBytes;
        commaBytes = 1;
        return at;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, 2 * size + more);
        }
    }
}
