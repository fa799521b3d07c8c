package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.json.JsonValue.Kind;

/** Checks one JSON text by RFC 8259, and notes where its values are. journal/json.md says what it gains over Jackson's parser. */
final class JsonReader {
    private static final int MAX_DEPTH = 500;
    static final int MAX_NUMBER_CHARS = 1000;
    /** Beyond this, a set finds an object's repeated field. */
    private static final int MAX_COMPARED_FIELDS = 16;

    private static final int END = -1;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    /** A name of up to 16 bytes, with its first eight and its last. Its text is interned, so that it equals a constant at once. */
    private record Name(long head, long tail, int length, String text) {}

    /** The same few names come again and again. Threads may race here, since the values are immutable. */
    private static final @Nullable Name[] NAMES = new Name[4096];

    private final boolean isStrict;
    private byte[] bytes;
    private int at;

    JsonReader(byte[] bytes, boolean isStrict) {
        this.bytes = bytes;
        this.isStrict = isStrict;
    }

    JsonValue read() {
        startInUtf8();
        JsonValue root = skipSpace() == END ? new JsonValue(Kind.MISSING, "", bytes, at) : value("", 1);
        require(!isStrict || skipSpace() == END);
        return root;
    }

    JsonFields fields(JsonFields.Names names) {
        startInUtf8();
        var fields = new JsonFields(bytes, names);
        require(takeToken('{'));
        if (takeToken('}')) {
            return fields;
        }
        do {
            int from = takePlainString();
            int place = from == END ? names.placeOf(name()) : names.placeOf(bytes, from, at - 1);
            require(takeToken(':'));
            from = takePlainString();
            if (from == END) {
                fields.set(place, value("", 2));
            } else {
                fields.setPlain(place, from, at - 1);
            }
        } while (takeToken(','));
        require(take('}'));
        return fields;
    }

    /** Takes a string of {@link PlainBytes} if one is next, and gives the place of its first. Otherwise it gives {@link #END}. */
    private int takePlainString() {
        if (skipSpace() != '"') {
            return END;
        }
        int from = at + 1;
        int to = PlainBytes.end(bytes, from);
        if (to == bytes.length || bytes[to] != '"') {
            return END;
        }
        at = to + 1;
        return from;
    }

    private void startInUtf8() {
        Charset charset = charset();
        if (!charset.equals(UTF_8)) {
            bytes = decode(charset, 0, bytes.length).getBytes(UTF_8);
        }
        if (peek() > Byte.MAX_VALUE && Arrays.equals(Arrays.copyOf(bytes, 3), BYTE_ORDER_MARK)) {
            at = BYTE_ORDER_MARK.length;
        }
    }

    /** Some editors and shells save UTF-16. A text starts with ASCII, so its zeros show that if no mark does. */
    private Charset charset() {
        if (bytes.length < 2 || (bytes[0] > 0 && bytes[1] != 0)) {
            return UTF_8;
        }
        int start = ByteBuffer.wrap(Arrays.copyOf(bytes, Integer.BYTES)).getInt();
        if (bytes.length >= Integer.BYTES && (start >>> 16 == 0 || (start & 0xFFFF) == 0)) {
            return start >>> 16 == 0 ? StandardCharsets.UTF_32BE : StandardCharsets.UTF_32LE;
        }
        if (bytes[0] == 0 || start >>> 16 == 0xFEFF) {
            return StandardCharsets.UTF_16BE;
        }
        return bytes[1] == 0 || start >>> 16 == 0xFFFE ? StandardCharsets.UTF_16LE : UTF_8;
    }

    private JsonValue value(String name, int depth) {
        return switch (skipSpace()) {
            case '"' -> string(name);
            case '{' -> members(new JsonValue(Kind.OBJECT, name, bytes, at++), '}', depth);
            case '[' -> members(new JsonValue(Kind.ARRAY, name, bytes, at++), ']', depth);
            case 't' -> word(Kind.TRUE, name, "true");
            case 'f' -> word(Kind.FALSE, name, "false");
            case 'n' -> word(Kind.NULL, name, "null");
            default -> number(name);
        };
    }

    private JsonValue members(JsonValue parent, char closer, int depth) {
        require(depth <= MAX_DEPTH);
        if (takeToken(closer)) {
            return parent;
        }
        JsonValue last = null;
        Set<String> laterNames = null;
        int count = 0;
        do {
            String name = "";
            if (closer == '}') {
                name = name();
                if (isStrict) {
                    laterNames = count++ == MAX_COMPARED_FIELDS ? new HashSet<>() : laterNames;
                    require(!isAmongFirstFields(name, parent) && (laterNames == null || laterNames.add(name)));
                }
                require(takeToken(':'));
            }
            JsonValue member = value(name, depth + 1);
            if (last == null) {
                parent.first = member;
            } else {
                last.next = member;
            }
            last = member;
        } while (takeToken(','));
        require(take(closer));
        return parent;
    }

    private static boolean isAmongFirstFields(String name, JsonValue object) {
        JsonValue field = object.first;
        for (int i = 0; i < MAX_COMPARED_FIELDS && field != null; i++, field = field.next) {
            if (field.name().hashCode() == name.hashCode() && field.name().equals(name)) {
                return true;
            }
        }
        return false;
    }

    /** Unlike a value, a name can't have half of a surrogate pair. */
    private String name() {
        require(skipSpace() == '"');
        int from = at + 1;
        int length = PlainBytes.end(bytes, from) - from;
        if (length > 2 * Long.BYTES
                || from + Math.max(length + 1, Long.BYTES) > bytes.length
                || bytes[from + length] != '"') {
            String text = string("").text();
            require(text.equals(new String(text.getBytes(UTF_8), UTF_8)));
            return text;
        }
        at = from + length + 1;
        long head = PlainBytes.wordAt(bytes, from) & (length < Long.BYTES ? (1L << (length * Byte.SIZE)) - 1 : -1);
        long tail = length > Long.BYTES ? PlainBytes.wordAt(bytes, from + length - Long.BYTES) : 0;
        int slot = (int) (((head + 31 * tail) * 0x9E3779B97F4A7C15L) >>> 52);
        Name name = NAMES[slot];
        if (name == null || name.head != head || name.tail != tail || name.length != length) {
            name = new Name(head, tail, length, new String(bytes, from, length, ISO_8859_1).intern());
            NAMES[slot] = name;
        }
        return name.text;
    }

    private JsonValue string(String name) {
        int from = at + 1;
        var value = new JsonValue(Kind.STRING, name, bytes, from);
        at = PlainBytes.end(bytes, from);
        if (peek() != '"') {
            value.decoded = decodeString(from);
        }
        value.to = at++;
        return value;
    }

    /** Goes on to the closing quote. */
    private String decodeString(int from) {
        var text = new StringBuilder();
        int undecoded = from;
        while (peek() != '"') {
            require(peek() >= ' ');
            if (take('\\')) {
                text.append(decode(UTF_8, undecoded, at - 1)).append(escaped());
                undecoded = at;
            } else {
                at++;
            }
        }
        return text.append(decode(UTF_8, undecoded, at)).toString();
    }

    private char escaped() {
        if (!take('u')) {
            int escape = PlainBytes.ESCAPES.indexOf(peek());
            require(escape >= 0);
            at++;
            return PlainBytes.ESCAPED.charAt(escape);
        }
        int code = 0;
        for (int i = 0; i < 4; i++) {
            require(HexFormat.isHexDigit(peek()));
            code = code * 16 + HexFormat.fromHexDigit(bytes[at++]);
        }
        return (char) code;
    }

    private String decode(Charset charset, int from, int to) {
        try {
            return charset.newDecoder()
                    .decode(ByteBuffer.wrap(bytes, from, to - from))
                    .toString();
        } catch (CharacterCodingException _) {
            throw malformed();
        }
    }

    private JsonValue word(Kind kind, String name, String word) {
        var value = new JsonValue(kind, name, bytes, at);
        for (int i = 0; i < word.length(); i++) {
            require(take(word.charAt(i)));
        }
        value.to = at;
        return value;
    }

    private JsonValue number(String name) {
        int from = at;
        take('-');
        if (!take('0')) {
            digits();
        }
        if (take('.')) {
            digits();
        }
        if (take('e') || take('E')) {
            at += peek() == '+' || peek() == '-' ? 1 : 0;
            digits();
        }
        require(at - from <= MAX_NUMBER_CHARS);
        var value = new JsonValue(Kind.NUMBER, name, bytes, from);
        value.to = at;
        return value;
    }

    private void digits() {
        int end = at;
        while (end < bytes.length && bytes[end] >= '0' && bytes[end] <= '9') {
            end++;
        }
        require(end > at);
        at = end;
    }

    private int peek() {
        return at < bytes.length ? bytes[at] & 0xFF : END;
    }

    private int skipSpace() {
        int next = peek();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            at++;
            next = peek();
        }
        return next;
    }

    private boolean takeToken(char token) {
        return take(token) || (skipSpace() == token && take(token));
    }

    private boolean take(char expected) {
        if (at < bytes.length && bytes[at] == expected) {
            at++;
            return true;
        }
        return false;
    }

    private void require(boolean holds) {
        if (!holds) {
            throw malformed();
        }
    }

    private MalformedJsonException malformed() {
        int line = 1;
        int lineStart = 0;
        for (int i = 0; i < at; i++) {
            if (bytes[i] == '\n') {
                line++;
                lineStart = i + 1;
            }
        }
        return new MalformedJsonException(line, at - lineStart + 1);
    }
}
