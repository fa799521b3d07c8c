package pay.tessaly.server.access;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/**
 * A key as the cluster's settings hold it. A key has 256 random bits, so a fast hash hides it as well as a slow one.
 *
 * <p>A revocation is a setting of its own that is never removed. So no order in which commands arrive can bring a key
 * back, and a name in the books always means the same key.
 */
public record ApiKey(String name, Scope scope, String sha256, long createdAtMs, boolean revoked) {
    /** {@code TPAY_ADMIN_KEY}, which isn't stored. */
    public static final ApiKey ROOT = new ApiKey("admin", Scope.ADMIN, "", 0, false);

    private static final String PREFIX = "key/";

    /** It has the hash in it, so that the second of two racing creations can't replace a key that was given out. */
    String setting() {
        return PREFIX + name + '/' + sha256;
    }

    String value() {
        return scope.name() + ' ' + createdAtMs;
    }

    static String revocation(String name) {
        return "revoked-key/" + name;
    }

    static List<ApiKey> all(NavigableMap<String, String> settings) {
        List<ApiKey> keys = new ArrayList<>();
        settings.subMap(PREFIX, PREFIX + Character.MAX_VALUE).forEach((setting, value) -> {
            String[] path = setting.split("/");
            String[] fields = value.split(" ");
            keys.add(new ApiKey(
                    path[1],
                    Scope.valueOf(fields[0]),
                    path[2],
                    Long.parseLong(fields[1]),
                    settings.containsKey(revocation(path[1]))));
        });
        return keys;
    }

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
