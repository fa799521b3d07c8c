package pay.tessaly.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request's path and query. */
public final class Target {
    private final String raw;
    private final String[] segments;
    private @Nullable Map<String, List<String>> parameters;

    Target(String raw) {
        this.raw = raw;
        int query = raw.indexOf('?');
        segments = (query < 0 ? raw : raw.substring(0, query)).split("/", -1);
        parameters = query < 0 ? Map.of() : null;
    }

    /** Whether the path is this pattern's, in which a segment in braces stands for any. */
    boolean matches(String[] pattern) {
        boolean matches = pattern.length == segments.length;
        for (int i = segments.length - 1; matches && i >= 0; i--) {
            matches = pattern[i].startsWith("{") || pattern[i].equals(segments[i]);
        }
        return matches;
    }

    /** The first segment, such as {@code v1}, is number 1. */
    public String segment(int number) {
        return decoded(() -> QueryStringDecoder.decodeComponent(segments[number]));
    }

    String rawSegment(int number) {
        return segments[number];
    }

    public @Nullable String parameter(String name) {
        List<String> values = parameters().get(name);
        return values == null ? null : values.getFirst();
    }

    /** Refuses a parameter that the call would ignore: one that it doesn't take, or a second value. */
    public void requireOnly(Set<String> known) {
        parameters().forEach((name, values) -> {
            if (!known.contains(name)) {
                throw Problem.unknown(name, "query parameter");
            }
            if (values.size() > 1) {
                throw Problem.invalid(name, "is given more than once");
            }
        });
    }

    private Map<String, List<String>> parameters() {
        if (parameters == null) {
            parameters = decoded(() -> QueryStringDecoder.builder()
                    .semicolonIsNormalChar(true)
                    .build(raw)
                    .parameters());
        }
        return parameters;
    }

    public int whole(String name, int min, int max, int fallback) {
        String text = parameter(name);
        if (text == null) {
            return fallback;
        }
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < min || Integer.parseInt(text) > max) {
            throw Problem.invalid(name, "must be a whole number from " + min + " to " + max);
        }
        return Integer.parseInt(text);
    }

    private static <T> T decoded(Supplier<T> decoding) {
        try {
            return decoding.get();
        } catch (IllegalArgumentException _) {
            throw Problem.invalid("the URL", "has a bad percent escape");
        }
    }
}
