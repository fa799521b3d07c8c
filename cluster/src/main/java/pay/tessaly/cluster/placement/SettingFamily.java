package pay.tessaly.cluster.placement;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A {@link Setting} for each of several things, such as webhooks. Each one's name is the prefix and then its key.
 *
 * @param parse takes the key and the stored text
 */
public record SettingFamily<T>(String prefix, BiFunction<String, String, T> parse, Function<T, String> format) {
    public static SettingFamily<Long> ofNumbers(String prefix) {
        return new SettingFamily<>(prefix, (_, text) -> Long.valueOf(text), String::valueOf);
    }

    public Setting<T> at(String key) {
        return Setting.of(prefix + key, text -> parse.apply(key, text), format);
    }

    public Setting<T> at(int key) {
        return at(Integer.toString(key));
    }

    /** The values of those that are set, by their keys. */
    public SortedMap<String, T> allIn(Placement placement) {
        SortedMap<String, T> all = new TreeMap<>();
        for (Map.Entry<String, String> stored : placement.settingsUnder(prefix).entrySet()) {
            String key = stored.getKey().substring(prefix.length());
            all.put(key, parse.apply(key, stored.getValue()));
        }
        return all;
    }
}
