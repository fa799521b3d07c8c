package pay.tessaly.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.SettingFamily;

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
    private static final String REVOKED_PREFIX = "revoked-key/";

    /** By the name, a slash and the hash. The state is in settings of its own. */
    private static final SettingFamily<ApiKey> STORED = new SettingFamily<>(PREFIX, ApiKey::parse, ApiKey::value);

    public Setting<ApiKey> setting() {
        return STORED.at(name + '/' + sha256);
    }

    /** How the setting of a key with this name starts. */
    public static String prefixOf(String name) {
        return PREFIX + name + '/';
    }

    private String value() {
        return scope.name() + ' ' + createdAtMs + limits.text();
    }

    public static Setting<Boolean> revocation(String name) {
        return Setting.flag(REVOKED_PREFIX + name, "yes");
    }

    public static int countRevoked(Placement placement) {
        return placement.settingsUnder(REVOKED_PREFIX).size();
    }

    /** Whether it can never work again. */
    public boolean isRetired(long nowMs) {
        return state == State.REVOKED || nowMs >= limits.expiresAtMs();
    }

    /** The changes that leave only its name in the settings. */
    public Map<String, String> forgetting() {
        return Setting.together(
                setting().removal(),
                suspension(name).removal(),
                revocation(name).to(true));
    }

    public static Setting<Boolean> suspension(String name) {
        return Setting.flag("suspended-key/" + name, "yes");
    }

    /** The settings that suspend every key of this cluster. */
    public static Map<String, String> suspendAll(Placement placement) {
        Map<String, String> suspensions = new TreeMap<>();
        all(placement).forEach(key -> suspensions.putAll(suspension(key.name()).to(true)));
        return suspensions;
    }

    private static State stateOf(String name, Placement placement) {
        if (revocation(name).in(placement)) {
            return State.REVOKED;
        }
        return suspension(name).in(placement) ? State.SUSPENDED : State.LIVE;
    }

    public static List<ApiKey> all(Placement placement) {
        return STORED.allIn(placement).values().stream()
                .map(key -> key.in(stateOf(key.name, placement)))
                .toList();
    }

    private ApiKey in(State other) {
        return new ApiKey(name, scope, sha256, createdAtMs, other, limits);
    }

    private static ApiKey parse(String key, String text) {
        String[] path = key.split("/");
        String[] fields = text.split(" ");
        return new ApiKey(
                path[0],
                Scope.valueOf(fields[0]),
                path[1],
                Long.parseLong(fields[1]),
                State.LIVE,
                KeyLimits.of(List.of(fields).subList(2, fields.length)));
    }
}
