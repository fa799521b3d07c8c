package pay.tessaly.engine.secret;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;

/**
 * Keeps a challenge's link out of logs, backups and archives, since a provider's may hold a secret with which its payment can be confirmed.
 * A sealed link is still a URL, of a host that can't exist, so nothing between the connector and the API need know of it.
 */
public final class SealedLinks {
    private static final String PREFIX = "https://sealed.invalid/";

    private SealedLinks() {}

    public static String close(String url, Seal seal) {
        return PREFIX + seal.closeAlike(url);
    }

    /** An adapter's link is given as it is. Null if it was closed under another cluster secret. */
    public static @Nullable String open(String stored, Seal seal) {
        try {
            return stored.startsWith(PREFIX) ? seal.open(stored.substring(PREFIX.length())) : stored;
        } catch (IllegalArgumentException | MalformedException _) {
            // Only an adapter that imitates the prefix can cause this.
            return null;
        }
    }
}
