package pay.tessaly.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.journal.Split;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A JSON object from a client. Each getter checks its field, and names it if it is wrong. */
public final class Fields {

    private final JsonNode object;
    private final String prefix;

    private Fields(JsonNode object, String prefix, Set<String> known) {
        this.object = object;
        this.prefix = prefix;
        if (!object.isObject()) {
            throw Problem.invalid(
                    prefix.isEmpty() ? "the body" : prefix.substring(0, prefix.length() - 1), "must be a JSON object");
        }
        for (String name : object.propertyNames()) {
            if (!known.contains(name)) {
                throw Problem.unknown(prefix + name, "field");
            }
        }
    }

    public static Fields parse(byte[] body, Set<String> known) {
        JsonNode tree;
        try {
            tree = Json.MAPPER.readTree(body);
        } catch (JacksonException | NumberFormatException malformed) {
            // The parser's own message would quote the body.
            String where = malformed instanceof JacksonException json && json.getLocation() != null
                    ? " at " + json.getLocation().offsetDescription()
                    : "";
            throw new Problem(400, "malformed_json", "the body is not valid JSON, or repeats a field" + where);
        }
        if (tree.isMissingNode()) {
            throw new Problem(400, "malformed_json", "the body is empty");
        }
        return new Fields(tree, "", known);
    }

    /** No body counts as an empty object. */
    public static Fields parseIfAny(Exchange exchange, Set<String> known) {
        return exchange.request().body().length == 0
                ? new Fields(Json.MAPPER.createObjectNode(), "", known)
                : exchange.body(known);
    }

    public boolean has(String name) {
        return object.has(name);
    }

    public boolean isEmptyList(String name) {
        return object.path(name).isArray() && object.path(name).isEmpty();
    }

    public String text(String name) {
        JsonNode value = object.path(name);
        if (!value.isString()) {
            throw invalid(name, value.isMissingNode() ? "is missing" : "must be a string");
        }
        return value.stringValue();
    }

    /** False if it is left out. */
    public boolean flag(String name) {
        JsonNode value = object.path(name);
        if (!value.isBoolean() && !value.isMissingNode()) {
            throw invalid(name, "must be true or false");
        }
        return value.asBoolean(false);
    }

    public String id(String name) {
        String text = text(name);
        return Ids.isValid(text) ? text : Valid.id(prefix + name, text);
    }

    public String currency(String name) {
        return Valid.currency(name, text(name));
    }

    public long amount(String name) {
        return whole(name, 1, Split.MAX_AMOUNT);
    }

    public long whole(String name, long min, long max, long fallback) {
        return has(name) ? whole(name, min, max) : fallback;
    }

    public long whole(String name, long min, long max) {
        JsonNode value = object.path(name);
        if (value.isNumber()) {
            try {
                long number =
                        value.isInt() ? value.intValue() : value.decimalValue().longValueExact();
                if (number >= min && number <= max) {
                    return number;
                }
            } catch (ArithmeticException _) {
                // It has a fraction or is huge, which the message covers.
            }
        }
        throw invalid(name, "must be a whole number from " + min + " to " + max);
    }

    public Fields object(String name, Set<String> known) {
        return new Fields(object.path(name), prefix + name + '.', known);
    }

    public List<Fields> objects(String name, int max, Set<String> known) {
        JsonNode array = object.path(name);
        if (!array.isArray() || array.isEmpty() || array.size() > max) {
            throw invalid(name, "must be a list of 1 to " + max + " objects");
        }
        List<Fields> items = new ArrayList<>(array.size());
        for (JsonNode item : array) {
            items.add(new Fields(item, prefix + name + '[' + items.size() + "].", known));
        }
        return items;
    }

    public List<String> texts(String name) {
        JsonNode array = object.path(name);
        if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isString)) {
            throw invalid(name, "must be a list of one or more strings");
        }
        return array.valueStream().map(JsonNode::stringValue).toList();
    }

    /** An object whose values are all strings. */
    public Map<String, String> textsByName(String name, int max) {
        JsonNode pairs = object.path(name);
        if (!pairs.isObject() || pairs.size() > max || !pairs.valueStream().allMatch(JsonNode::isString)) {
            throw invalid(name, "must be an object of at most " + max + " strings");
        }
        Map<String, String> texts = new LinkedHashMap<>();
        pairs.forEachEntry((key, value) -> texts.put(key, value.stringValue()));
        return texts;
    }

    /** With its place in the body, such as {@code legs[0].fee}. */
    public String nameOf(String name) {
        return prefix + name;
    }

    public Problem invalid(String name, String rule) {
        return Problem.invalid(prefix + name, rule);
    }
}
