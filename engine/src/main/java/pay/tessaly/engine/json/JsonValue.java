package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value in a JSON text that has been checked whole. It points into the text's bytes, and makes a string or a number only when asked. */
public final class JsonValue {
    public enum Kind {
        OBJECT,
        ARRAY,
        STRING,
        NUMBER,
        TRUE,
        FALSE,
        NULL,
        /** What {@link #field} gives for one that isn't there. */
        MISSING
    }

    public static final JsonValue MISSING = new JsonValue(Kind.MISSING, "", new byte[0], 0);
    private static final int MAX_SAFE_DIGITS = 18;

    private final Kind kind;
    private final String name;
    private final byte[] bytes;
    private final int from;

    // The parser sets these.
    int to;

    @Nullable
    String decoded;

    @Nullable
    JsonValue first;

    @Nullable
    JsonValue next;

    JsonValue(Kind kind, String name, byte[] bytes, int from) {
        this.kind = kind;
        this.name = name;
        this.bytes = bytes;
        this.from = from;
    }

    /**
     * A text of white space alone is {@link Kind#MISSING}.
     *
     * @throws MalformedJsonException also for a repeated field, or for text after the end
     */
    public static JsonValue parse(byte[] text) {
        return new JsonReader(text, true).read();
    }

    /** Like {@link #parse}, but the last of a repeated field counts, and what follows the end is ignored. */
    public static JsonValue parseLeniently(byte[] text) {
        return new JsonReader(text, false).read();
    }

    public Kind kind() {
        return kind;
    }

    public boolean is(Kind asked) {
        return kind == asked;
    }

    /** Empty unless it is a field of an object. */
    public String name() {
        return name;
    }

    /** An object's first field, or an array's first item. */
    public @Nullable JsonValue first() {
        return first;
    }

    /** The field or item after this one. */
    public @Nullable JsonValue next() {
        return next;
    }

    /** An object's fields, or an array's items. */
    public List<JsonValue> members() {
        List<JsonValue> members = new ArrayList<>();
        for (JsonValue member = first; member != null; member = member.next) {
            members.add(member);
        }
        return members;
    }

    public JsonValue field(String wanted) {
        JsonValue found = MISSING;
        int hash = wanted.hashCode();
        for (JsonValue member = kind == Kind.OBJECT ? first : null; member != null; member = member.next) {
            if (member.name.hashCode() == hash && member.name.equals(wanted)) {
                found = member;
            }
        }
        return found;
    }

    /** A string's characters, or a number or boolean as it was written. Anything else is empty. */
    public String text() {
        if (decoded != null) {
            return decoded;
        }
        return kind == Kind.NULL || to <= from ? "" : new String(bytes, from, to - from, ISO_8859_1);
    }

    /** The number, if it is whole and fits, however it is written: {@code 1250.0}, {@code 1.25e3} and {@code "1250"} are 1250. */
    public long whole(long otherwise) {
        if (to <= from || to - from > JsonReader.MAX_NUMBER_CHARS) {
            return otherwise;
        }
        long value = 0;
        for (int at = from; at < to; at++) {
            int digit = bytes[at] - '0';
            if (digit < 0 || digit > 9 || at - from == MAX_SAFE_DIGITS) {
                return wholeDecimal(otherwise);
            }
            value = value * 10 + digit;
        }
        return value;
    }

    private long wholeDecimal(long otherwise) {
        try {
            return new BigDecimal(text().strip()).longValueExact();
        } catch (ArithmeticException | NumberFormatException _) {
            return otherwise;
        }
    }
}
