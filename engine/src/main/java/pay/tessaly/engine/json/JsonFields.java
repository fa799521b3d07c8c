package pay.tessaly.engine.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;

/**
 * Those fields of an object that its reader knows, each by its place among the {@link Names}. A plain string stays where it
 * is in the text. A missing field reads as an empty string, and the last of a repeated one counts.
 */
public final class JsonFields {
    /** Each is of ASCII letters and signs, and at most 16 long. */
    public static final class Names {
        private final List<String> names;

        /** Each name's first eight bytes, and then its next eight, filled up with zeros. */
        private final long[] words;

        public Names(List<String> names) {
            this.names = names;
            words = new long[2 * names.size()];
            for (int i = 0; i < words.length; i++) {
                byte[] name = Arrays.copyOf(names.get(i / 2).getBytes(UTF_8), 2 * Long.BYTES);
                words[i] = PlainBytes.wordAt(name, i % 2 * Long.BYTES);
            }
        }

        /** An unknown name has the place after the last. */
        int placeOf(String name) {
            int place = names.indexOf(name);
            return place < 0 ? names.size() : place;
        }

        int placeOf(byte[] text, int from, int to) {
            long first = PlainBytes.wordUpTo(text, from, to);
            long second = PlainBytes.wordUpTo(text, from + Long.BYTES, to);
            int at = to - from > 2 * Long.BYTES ? words.length : 0;
            while (at < words.length && (words[at] != first || words[at + 1] != second)) {
                at += 2;
            }
            return at / 2;
        }
    }

    private final byte[] text;

    /** Where each plain string starts and ends. */
    private final int[] bounds;

    private final @Nullable JsonValue[] others;

    JsonFields(byte[] text, Names names) {
        this.text = text;
        others = new JsonValue[names.names.size() + 1];
        bounds = new int[2 * others.length];
    }

    /** Checks the text as {@link JsonValue#parseLeniently} does, and that it is an object. */
    public static JsonFields parse(byte[] text, Names names) {
        return new JsonReader(text, false).fields(names);
    }

    public static JsonFields of(JsonValue object, Names names) {
        var fields = new JsonFields(new byte[0], names);
        for (JsonValue field = object.first(); field != null; field = field.next()) {
            fields.set(names.placeOf(field.name()), field);
        }
        return fields;
    }

    void set(int place, JsonValue value) {
        others[place] = value;
    }

    void setPlain(int place, int from, int to) {
        bounds[2 * place] = from;
        bounds[2 * place + 1] = to;
        if (others[place] != null) {
            others[place] = null;
        }
    }

    public JsonValue value(int place) {
        JsonValue value = others[place];
        if (value == null) {
            value = new JsonValue(JsonValue.Kind.STRING, "", text, bounds[2 * place]);
            value.to = bounds[2 * place + 1];
        }
        return value;
    }

    /** As {@link JsonValue#text}. */
    public String text(int place) {
        JsonValue other = others[place];
        int from = bounds[2 * place];
        int length = bounds[2 * place + 1] - from;
        if (other != null) {
            return other.text();
        }
        return length == 0 ? "" : new String(text, from, length, ISO_8859_1);
    }

    public boolean textIs(int place, String expected) {
        JsonValue other = others[place];
        if (other != null) {
            return other.text().equals(expected);
        }
        int from = bounds[2 * place];
        boolean same = bounds[2 * place + 1] - from == expected.length();
        for (int i = 0; same && i < expected.length(); i++) {
            same = text[from + i] == expected.charAt(i);
        }
        return same;
    }

    /** Its {@link #text}, without a copy if it is plain. */
    public Text slice(int place) {
        JsonValue other = others[place];
        int from = bounds[2 * place];
        return other != null ? Text.of(other.text()) : new Text(text, from, bounds[2 * place + 1] - from);
    }
}
