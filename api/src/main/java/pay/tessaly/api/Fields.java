package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.engine.json.JsonValue.Kind;
import pay.tessaly.engine.json.MalformedJsonException;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.journal.Split;

/** A JSON object from a client. Each getter checks its field, and names it if it is wrong. */
public final class Fields {

    private static final JsonValue EMPTY = JsonValue.parse(new byte[] {'{', '}'});
    private static final int NOT_LISTED = -1;

    /** Elsewhere null is refused, since to leave out an amount may mean all of it. */
    private static final Set<String> NULL_MEANS_NONE = Set.of("payment_method", GatewayJson.METHODS);

    private final JsonValue object;

    /** A bit for each field's name. Most that are asked for are left out, and need no search. */
    private final long nameBits;

    // Where it is in the body, which only an error needs spelled out.
    private final @Nullable Fields parent;
    private final String ownName;
    private final int index;

    private Fields(JsonValue object, @Nullable Fields parent, String ownName, int index, Set<String> known) {
        this.object = object;
        this.parent = parent;
        this.ownName = ownName;
        this.index = index;
        if (!object.is(Kind.OBJECT)) {
            throw Problem.invalid(place(), "must be a JSON object");
        }
        long bits = 0;
        for (JsonValue field = object.first(); field != null; field = field.next()) {
            bits |= bitOf(field.name());
            if (!known.contains(field.name())) {
                throw Problem.unknown(nameOf(field.name()), "field");
            }
        }
        nameBits = bits;
    }

    private static long bitOf(String name) {
        return 1L << (name.hashCode() & (Long.SIZE - 1));
    }

    private JsonValue field(String name) {
        return (nameBits & bitOf(name)) == 0 ? JsonValue.MISSING : object.field(name);
    }

    public static Fields parse(byte[] body, Set<String> known) {
        JsonValue value;
        try {
            value = JsonValue.parse(body);
        } catch (MalformedJsonException where) {
            throw new Problem(
                    400, "malformed_json", "the body is not valid JSON, or repeats a field at " + where.getMessage());
        }
        if (value.is(Kind.MISSING)) {
            throw new Problem(400, "malformed_json", "the body is empty");
        }
        return new Fields(value, null, "", NOT_LISTED, known);
    }

    /** No body counts as an empty object. */
    public static Fields parseIfAny(Exchange exchange, Set<String> known) {
        return exchange.request().body().length == 0
                ? new Fields(EMPTY, null, "", NOT_LISTED, known)
                : exchange.body(known);
    }

    public boolean has(String name) {
        JsonValue value = field(name);
        return !value.is(Kind.MISSING) && !(value.is(Kind.NULL) && NULL_MEANS_NONE.contains(name));
    }

    /** For an object whose names the client chooses. */
    public Set<String> namesIn(String name) {
        return field(name).is(Kind.OBJECT)
                ? new TreeSet<>(
                        field(name).members().stream().map(JsonValue::name).toList())
                : Set.of();
    }

    /** Empty if it is left out. */
    public SortedMap<String, Long> amountsByCurrency(String name, long max) {
        SortedMap<String, Long> byCurrency = new TreeMap<>();
        if (has(name)) {
            Set<String> codes = namesIn(name);
            Fields amounts = object(name, codes);
            codes.forEach(
                    code -> byCurrency.put(Valid.currency("a name in " + name, code), amounts.whole(code, 0, max)));
            if (byCurrency.size() < codes.size()) {
                throw invalid(name, "must name each currency once");
            }
        }
        return byCurrency;
    }

    public boolean isEmptyList(String name) {
        return field(name).is(Kind.ARRAY) && field(name).first() == null;
    }

    public String text(String name) {
        JsonValue value = field(name);
        if (!value.is(Kind.STRING)) {
            throw invalid(name, value.is(Kind.MISSING) ? "is missing" : "must be a string");
        }
        return value.text();
    }

    /** False if it is left out. */
    public boolean flag(String name) {
        JsonValue value = field(name);
        if (!value.is(Kind.TRUE) && !value.is(Kind.FALSE) && !value.is(Kind.MISSING)) {
            throw invalid(name, "must be true or false");
        }
        return value.is(Kind.TRUE);
    }

    public String id(String name) {
        String text = text(name);
        return Ids.isValid(text) ? text : Valid.id(nameOf(name), text);
    }

    public String currency(String name) {
        return Valid.currency(name, text(name));
    }

    /** @param wanted what the error says that it must be */
    public long timeMs(String name, String wanted) {
        return Times.timeMs(() -> nameOf(name), text(name), wanted);
    }

    public long amount(String name) {
        return whole(name, 1, Split.MAX_AMOUNT);
    }

    public long whole(String name, long min, long max, long fallback) {
        JsonValue value = field(name);
        return value.is(Kind.MISSING) ? fallback : whole(name, value, min, max);
    }

    public long whole(String name, long min, long max) {
        return whole(name, field(name), min, max);
    }

    private long whole(String name, JsonValue value, long min, long max) {
        long number = value.whole(Math.decrementExact(min));
        if (!value.is(Kind.NUMBER) || number < min || number > max) {
            throw invalid(name, "must be a whole number from " + min + " to " + max);
        }
        return number;
    }

    public Fields object(String name, Set<String> known) {
        return new Fields(field(name), this, name, NOT_LISTED, known);
    }

    public List<Fields> objects(String name, int max, Set<String> known) {
        List<JsonValue> items = items(name);
        if (items.isEmpty() || items.size() > max) {
            throw invalid(name, "must be a list of 1 to " + max + " objects");
        }
        List<Fields> objects = new ArrayList<>(items.size());
        for (int i = 0; i < items.size(); i++) {
            objects.add(new Fields(items.get(i), this, name, i, known));
        }
        return objects;
    }

    public List<String> texts(String name) {
        List<JsonValue> items = items(name);
        if (items.isEmpty() || !areStrings(items)) {
            throw invalid(name, "must be a list of one or more strings");
        }
        return items.stream().map(JsonValue::text).toList();
    }

    /** None unless it is a list. */
    private List<JsonValue> items(String name) {
        JsonValue list = field(name);
        return list.is(Kind.ARRAY) ? list.members() : List.of();
    }

    /** An object whose values are all strings. */
    public SortedMap<String, String> textsByName(String name, int max) {
        List<JsonValue> pairs = field(name).members();
        if (!field(name).is(Kind.OBJECT) || pairs.size() > max || !areStrings(pairs)) {
            throw invalid(name, "must be an object of at most " + max + " strings");
        }
        SortedMap<String, String> texts = new TreeMap<>();
        for (JsonValue pair : pairs) {
            texts.put(pair.name(), pair.text());
        }
        return texts;
    }

    private static boolean areStrings(List<JsonValue> values) {
        boolean all = true;
        for (JsonValue value : values) {
            all &= value.is(Kind.STRING);
        }
        return all;
    }

    /** With its place in the body, such as {@code legs[0].fee}. */
    public String nameOf(String name) {
        return parent == null ? name : place() + '.' + name;
    }

    private String place() {
        return parent == null ? "the body" : parent.nameOf(index == NOT_LISTED ? ownName : ownName + '[' + index + ']');
    }

    public Problem invalid(String name, String rule) {
        return Problem.invalid(nameOf(name), rule);
    }
}
