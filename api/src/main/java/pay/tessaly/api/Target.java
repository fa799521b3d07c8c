package pay.tessaly.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A request's path and query. */
public final class Target {
    private static final int USUAL_SEGMENTS = 4;
    private static final Set<String> WAITING = Set.of("wait", "until");

    private final String raw;
    /** Where each segment of the path ends. */
    private final int[] ends;

    private @Nullable Map<String, List<String>> parameters;
    /** The segment that was decoded last. A call asks for its id several times. */
    private String decodedSegment = "";

    private int decodedNumber = -1;

    Target(String raw) {
        this.raw = raw;
        int query = raw.indexOf('?');
        int pathEnd = query < 0 ? raw.length() : query;
        int[] found = new int[USUAL_SEGMENTS];
        int count = 0;
        for (int end = -1; end < pathEnd; found[count++] = end) {
            int slash = raw.indexOf('/', end + 1);
            end = slash < 0 ? pathEnd : Math.min(slash, pathEnd);
            found = count < found.length ? found : Arrays.copyOf(found, 2 * count);
        }
        ends = count == found.length ? found : Arrays.copyOf(found, count);
        parameters = query < 0 ? Map.of() : null;
    }

    int segmentCount() {
        return ends.length;
    }

    int initials(int number) {
        return initials(raw, start(number), ends[number]);
    }

    /** A segment's length and first character, as one number. */
    static int initials(String text, int from, int to) {
        return from == to ? 0 : ((to - from) << Character.SIZE) | text.charAt(from);
    }

    boolean asksToWait() {
        int pathEnd = ends[ends.length - 1];
        return pathEnd < raw.length() && raw.indexOf("wait=", pathEnd) >= 0;
    }

    /** Without decoding it. */
    boolean segmentIs(int number, String text) {
        return ends[number] - start(number) == text.length() && raw.startsWith(text, start(number));
    }

    /** The first segment, such as {@code v1}, is number 1. */
    public String segment(int number) {
        if (number != decodedNumber) {
            decodedSegment = decoded(() -> QueryStringDecoder.decodeComponent(rawSegment(number)));
            decodedNumber = number;
        }
        return decodedSegment;
    }

    /** One spelling of all that says what a write does, with which it can be sent again. How long it waits isn't part of that. */
    String repeatable() {
        var target = new QueryStringEncoder(
                IntStream.range(0, ends.length).mapToObj(this::segment).collect(Collectors.joining("/")));
        new TreeMap<>(parameters()).forEach((name, values) -> {
            if (!WAITING.contains(name)) {
                target.addParam(name, values.getFirst());
            }
        });
        return target.toString();
    }

    String rawSegment(int number) {
        return raw.substring(start(number), ends[number]);
    }

    private int start(int number) {
        return number == 0 ? 0 : ends[number - 1] + 1;
    }

    public @Nullable String parameter(String name) {
        List<String> values = parameters().get(name);
        return values == null ? null : values.getFirst();
    }

    /** Refuses a parameter that the call would ignore: one that it doesn't take, or a second value. */
    public void requireOnly(Set<String> known) {
        if (parameters().isEmpty()) {
            return;
        }
        parameters().forEach((name, values) -> {
            if (!known.contains(name)) {
                throw Problem.unknown(name, "query parameter");
            }
            if (values.size() > 1) {
                throw Problem.invalid(name, "is given more than once");
            }
        });
    }

    void forEachValue(Consumer<String> action) {
        parameters().values().forEach(values -> values.forEach(action));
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
