package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Compact JSON in UTF-8, token by token. It puts the commas in, and trusts its caller for the order. */
final class JsonBuffer {
    private static final int MAX_INT_DIGITS = 10;

    /** With its quotes and its colon. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Name(String text, byte[] written) {}

    /** The same few names go out again and again. Threads may race here, since the values are immutable. */
    private static final @Nullable Name[] NAMES = new Name[4096];

    private byte[] bytes = new byte[1024];
    private int size;
    private boolean followsValue;

    void open(char bracket) {
        startToken(1);
        bytes[size++] = (byte) bracket;
        followsValue = false;
    }

    void close(char bracket) {
        reserve(1);
        bytes[size++] = (byte) bracket;
        followsValue = true;
    }

    void name(String text) {
        int slot = text.hashCode() & (NAMES.length - 1);
        Name name = NAMES[slot];
        if (name != null && name.text.equals(text)) {
            value(name.written);
        } else {
            int start = followsValue ? size + 1 : size;
            string(text);
            close(':');
            NAMES[slot] = new Name(text, Arrays.copyOfRange(bytes, start, size));
        }
        followsValue = false;
    }

    /** Half of a surrogate pair becomes a question mark. */
    void string(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        // The scan reads whole words, and the closing quote ends it.
        startToken(utf8.length + 2 + Long.BYTES);
        int from = size + 1;
        int to = from + utf8.length;
        bytes[size] = '"';
        System.arraycopy(utf8, 0, bytes, from, utf8.length);
        bytes[to] = '"';
        if (PlainBytes.end(bytes, from) == to) {
            size = to + 1;
        } else {
            size = from;
            escape(utf8);
            close('"');
        }
    }

    private void escape(byte[] utf8) {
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
    }

    void number(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            value(Long.toString(value).getBytes(UTF_8));
            return;
        }
        startToken(MAX_INT_DIGITS);
        int end = size + 1;
        for (long bound = 10; bound <= value; bound *= 10) {
            end++;
        }
        int rest = (int) value;
        for (int at = end - 1; at >= size; at--, rest /= 10) {
            bytes[at] = (byte) ('0' + rest % 10);
        }
        size = end;
    }

    /** One that is JSON already. */
    void value(byte[] json) {
        startToken(0);
        raw(json);
    }

    void raw(byte[] more) {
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
        followsValue = false;
        return text;
    }

    private void startToken(int tokenBytes) {
        reserve(1 + tokenBytes);
        bytes[size] = ',';
        size += followsValue ? 1 : 0;
        followsValue = true;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, 2 * size + more);
        }
    }
}
