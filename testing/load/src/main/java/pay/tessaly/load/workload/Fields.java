package pay.tessaly.load.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads one JSON object. Every complaint gives the field's whole path, and unread fields are remembered. */
final class Fields {
    private final JsonNode object;
    private final String path;
    private final String prefix;
    private final Set<String> read = new HashSet<>();
    private final List<Fields> children = new ArrayList<>();

    Fields(JsonNode object, String path) {
        if (!object.isObject()) {
            throw new InvalidWorkloadException((path.isEmpty() ? "the file" : path) + " must be a JSON object");
        }
        this.object = object;
        this.path = path;
        this.prefix = path.isEmpty() ? "" : path + ".";
    }

    InvalidWorkloadException invalid(String name, String problem) {
        return new InvalidWorkloadException(prefix + name + " " + problem);
    }

    InvalidWorkloadException invalid(String problem) {
        return new InvalidWorkloadException(path + ": " + problem);
    }

    boolean has(String name) {
        read.add(name);
        return object.hasNonNull(name);
    }

    List<String> names() {
        return List.copyOf(object.propertyNames());
    }

    private JsonNode required(String name) {
        if (!has(name)) {
            throw invalid(name, "is missing");
        }
        return object.get(name);
    }

    double number(String name, double min, double max) {
        return inRange(name, required(name), min, max);
    }

    private double inRange(String name, JsonNode value, double min, double max) {
        if (!value.isNumber() || value.doubleValue() < min || value.doubleValue() > max) {
            throw invalid(name, "must be a number from " + plain(min) + " to " + plain(max) + ", not " + value);
        }
        return value.doubleValue();
    }

    OptionalDouble optional(String name, double min, double max) {
        return has(name) ? OptionalDouble.of(number(name, min, max)) : OptionalDouble.empty();
    }

    /** A probability, 0 if left out. */
    double share(String name) {
        return optional(name, 0, 1).orElse(0);
    }

    long whole(String name, long min, long max) {
        JsonNode value = required(name);
        if (!value.canConvertToLong() || value.longValue() < min || value.longValue() > max) {
            throw invalid(name, "must be a whole number from " + min + " to " + max + ", not " + value);
        }
        return value.longValue();
    }

    boolean flag(String name) {
        if (has(name) && !object.get(name).isBoolean()) {
            throw invalid(name, "must be true or false, not " + object.get(name));
        }
        return has(name) && object.get(name).booleanValue();
    }

    String text(String name) {
        JsonNode value = required(name);
        if (!value.isString()) {
            throw invalid(name, "must be a string, not " + value);
        }
        return value.stringValue();
    }

    <E extends Enum<E>> E choice(String name, E[] choices) {
        List<String> words = Arrays.stream(choices)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
        int index = words.indexOf(text(name));
        if (index < 0) {
            throw invalid(name, "must be one of " + words + ", not " + required(name));
        }
        return choices[index];
    }

    /** A nested object, empty if left out. */
    Fields object(String name) {
        return child(has(name) ? object.get(name) : JsonNodeFactory.instance.objectNode(), name);
    }

    /** A list of objects, empty if left out. */
    List<Fields> list(String name) {
        List<Fields> items = new ArrayList<>();
        if (has(name)) {
            if (!object.get(name).isArray()) {
                throw invalid(name, "must be a list");
            }
            for (JsonNode item : object.get(name)) {
                items.add(child(item, name + "[" + items.size() + "]"));
            }
        }
        return items;
    }

    private Fields child(JsonNode node, String name) {
        Fields child = new Fields(node, prefix + name);
        children.add(child);
        return child;
    }

    /** The paths of the fields, here and below, that nobody asked for. */
    List<String> unread() {
        List<String> paths = new ArrayList<>();
        names().stream().filter(name -> !read.contains(name)).forEach(name -> paths.add(prefix + name));
        children.forEach(child -> paths.addAll(child.unread()));
        return List.copyOf(paths);
    }

    /** A copy without the unread fields, for an object that holds no list of objects. */
    JsonNode known() {
        ObjectNode copy = ((ObjectNode) object).deepCopy().retain(read);
        children.forEach(child -> copy.set(child.path.substring(prefix.length()), child.known()));
        return copy;
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
