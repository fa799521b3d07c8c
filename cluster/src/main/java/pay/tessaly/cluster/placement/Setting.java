package pay.tessaly.cluster.placement;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One of the cluster's settings: its name, how its value is stored as text, and its default. Folders, backups and archives
 * hold the name and the text, so neither may ever change.
 *
 * <p>Settings are changed by a map of names to texts, in which an empty text removes one. So no setting is ever set to a value
 * whose text is empty.
 */
public final class Setting<T> {
    private final String name;
    private final Function<String, T> parse;
    private final Function<T, String> format;
    private final @Nullable T byDefault;

    private Setting(String name, Function<String, T> parse, Function<T, String> format, @Nullable T byDefault) {
        this.name = name;
        this.parse = parse;
        this.format = format;
        this.byDefault = byDefault;
    }

    public static <T> Setting<T> of(String name, Function<String, T> parse, Function<T, String> format) {
        return new Setting<>(name, parse, format, null);
    }

    public static Setting<String> text(String name) {
        return of(name, text -> text, text -> text);
    }

    public static Setting<Long> number(String name) {
        return of(name, Long::valueOf, String::valueOf);
    }

    /** True while it is set, to any text. */
    public static Setting<Boolean> flag(String name, String textIfTrue) {
        return Setting.<Boolean>of(name, _ -> true, isOn -> isOn ? textIfTrue : "")
                .withDefault(false);
    }

    public Setting<T> withDefault(T value) {
        return new Setting<>(name, parse, format, value);
    }

    public String name() {
        return name;
    }

    public boolean isSetIn(Placement placement) {
        return isSetIn(placement.settings());
    }

    public boolean isSetIn(Map<String, String> settings) {
        return !settings.getOrDefault(name, "").isEmpty();
    }

    /** Its value, or else its default. Without a default, it must be set. */
    public T in(Placement placement) {
        return in(placement.settings());
    }

    public T in(Map<String, String> settings) {
        String text = settings.getOrDefault(name, "");
        return text.isEmpty() ? requireNonNull(byDefault, name) : parse(text);
    }

    /** Empty unless it is set, whatever its default. */
    public Optional<T> findIn(Placement placement) {
        return findIn(placement.settings());
    }

    public Optional<T> findIn(Map<String, String> settings) {
        String text = settings.getOrDefault(name, "");
        return text.isEmpty() ? Optional.empty() : Optional.of(parse(text));
    }

    /** The change that sets it. */
    public Map<String, String> to(T value) {
        return Map.of(name, textOf(value));
    }

    /** The change that removes it. */
    public Map<String, String> removal() {
        return Map.of(name, "");
    }

    public String textOf(T value) {
        return format.apply(value);
    }

    public T parse(String text) {
        return parse.apply(text);
    }

    /** These changes as one. A later one of a setting takes the place of an earlier one. */
    @SafeVarargs
    public static Map<String, String> together(Map<String, String>... changes) {
        Map<String, String> all = new TreeMap<>();
        for (Map<String, String> change : changes) {
            all.putAll(change);
        }
        return Collections.unmodifiableMap(all);
    }
}
