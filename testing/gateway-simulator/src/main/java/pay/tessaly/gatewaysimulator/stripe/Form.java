package pay.tessaly.gatewaysimulator.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.http.Request;

/** A request's parameters, with the brackets still in their names. */
record Form(SortedMap<String, List<String>> fields) {
    private static final int METADATA_KEYS_MAX = 50;
    private static final int METADATA_KEY_CHARS_MAX = 40;
    private static final int METADATA_VALUE_CHARS_MAX = 500;

    static Form of(Request request) {
        try {
            boolean isRead = request.method().equals("GET");
            String text = isRead ? request.target() : new String(request.body(), UTF_8);
            return new Form(new TreeMap<>(new QueryStringDecoder(text, isRead).parameters()));
        } catch (IllegalArgumentException _) {
            throw ApiError.invalid("", "The parameters are not URL-encoded.");
        }
    }

    /** Every call also takes {@code expand}. */
    void allowOnly(Set<String> names) {
        for (String field : fields.keySet()) {
            String name = field.indexOf('[') < 0 ? field : field.substring(0, field.indexOf('['));
            if (!names.contains(name) && !name.equals("expand")) {
                throw ApiError.invalid("parameter_unknown", "Received unknown parameter: " + name)
                        .with("param", name);
            }
        }
    }

    /** Empty if it is missing. */
    String text(String name) {
        return fields.containsKey(name) ? fields.get(name).getLast() : "";
    }

    String required(String name) {
        if (text(name).isEmpty()) {
            throw ApiError.invalid("parameter_missing", "Missing required param: " + name)
                    .with("param", name);
        }
        return text(name);
    }

    boolean flag(String name) {
        return text(name).equals("true");
    }

    long number(String name, long standard, long least, long most) {
        String text = text(name);
        if (text.isEmpty()) {
            return standard;
        }
        if (!text.matches("-?[0-9]{1,18}") || Long.parseLong(text) < least || Long.parseLong(text) > most) {
            throw ApiError.invalid(
                            "parameter_invalid_integer", "%s must be from %d to %d.".formatted(name, least, most))
                    .with("param", name);
        }
        return Long.parseLong(text);
    }

    List<String> list(String name) {
        return under(name).values().stream().flatMap(List::stream).toList();
    }

    Map<String, String> metadata() {
        Map<String, String> metadata = new TreeMap<>();
        under("metadata")
                .forEach((name, values) -> metadata.put(
                        name.substring("metadata[".length(), name.length() - 1).intern(), values.getLast()));
        if (metadata.size() > METADATA_KEYS_MAX
                || metadata.entrySet().stream()
                        .anyMatch(each -> each.getKey().length() > METADATA_KEY_CHARS_MAX
                                || each.getValue().length() > METADATA_VALUE_CHARS_MAX)) {
            throw ApiError.invalid("", "Metadata has up to 50 keys of 40 characters, with values of 500.")
                    .with("param", "metadata");
        }
        return metadata;
    }

    private SortedMap<String, List<String>> under(String name) {
        return fields.subMap(name + '[', name + (char) ('[' + 1));
    }
}
