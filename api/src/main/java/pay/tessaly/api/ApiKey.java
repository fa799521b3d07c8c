package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A key as the cluster's settings hold it. A key has 256 random bits, so a fast hash hides it as well as a slow one.
 *
 * <p>A revocation is a setting of its own that is never removed. So no order in which commands arrive can bring a key
 * back, and a name in the books always means the same key.
 */
public record ApiKey(String name, Scope scope, String sha256, long createdAtMs, State state, KeyLimits limits) {
    public enum State {
        LIVE,
        /** It came from a backup, and may have been revoked since. */
        SUSPENDED,
        REVOKED
    }

    /** {@code TPAY_ADMIN_KEY}, which isn't stored. */
    public static final ApiKey ROOT = new ApiKey("admin", Scope.ADMIN, "", 0, State.LIVE, KeyLimits.NONE);

    private static final String PREFIX = "key/";

    public String setting() {
        return prefixOf(name) + sha256;
    }

    /** How the setting of a key with this name starts. */
    public static String prefixOf(String name) {
        return PREFIX + name + '/';
    }

    public String value() {
        return scope.name() + ' ' + createdAtMs + limits.text();
    }

    public static String revocation(String name) {
        return "revoked-key/" + name;
    }

    /** Whether it can never work again. */
    public boolean isRetired(long nowMs) {
        return state == State.REVOKED || nowMs >= limits.expiresAtMs();
    }

    /** The changes that leave only its name in the settings. */
    public Map<String, String> forgetting() {
        return Map.of(setting(), "", suspension(name), "", revocation(name), "yes");
    }

    public static String suspension(String name) {
        return "suspended-key/" + name;
    }

    /** The settings that suspend every key that these have. */
    public static Map<String, String> suspendAll(NavigableMap<String, String> settings) {
        Map<String, String> suspensions = new TreeMap<>();
        all(settings).forEach(key -> suspensions.put(suspension(key.name()), "yes"));
        return suspensions;
    }

    private static State stateOf(String name, Map<String, String> settings) {
        if (settings.containsKey(revocation(name))) {
            return State.REVOKED;
        }
        return settings.containsKey(suspension(name)) ? State.SUSPENDED : State.LIVE;
    }

    public static List<ApiKey> all(NavigableMap<String, String> settings) {
        List<ApiKey> keys = new ArrayList<>();
        settings.subMap(PREFIX, PREFIX + Character.MAX_VALUE).forEach((setting, value) -> {
            String[] path = setting.split("/");
            String[] fields = value.split(" ");
            keys.add(new ApiKey(
                    path[1],
                    Scope.valueOf(fields[0]),
                    path[2],
                    Long.parseLong(fields[1]),
                    stateOf(path[1], settings),
                    KeyLimits.of(List.of(fields).subList(2, fields.length))));
        });
        return keys;
    }
}
