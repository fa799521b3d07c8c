package pay.tessaly.client;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each payment in the era of its first attempt. After a restore that lost history, a cluster takes a request that it has no record
 * of as new only if that names the present era. Threads may share it.
 */
final class Eras {
    static final String HEADER = "Tpay-Era";

    private static final int MAX_REMEMBERED = 100_000;

    /** By path, the oldest first. */
    private final SequencedMap<String, String> firstSent = new LinkedHashMap<>();

    private String latest = "";

    /** The era of one call. */
    final class Call {
        private final String path;
        private String era;
        private boolean isNew;

        private Call(String path, String era, boolean isNew) {
            this.path = path;
            this.era = era;
            this.isNew = isNew;
        }

        String era() {
            return era;
        }

        /** Returns whether the call is to be sent again, in the era that its refusal names. A repeat never is, even of this call's own attempt. */
        boolean follow(Reply refusal, boolean mayBeSaved) {
            if (!refusal.code().equals("old_era")) {
                return false;
            }
            boolean follows = isNew && !mayBeSaved;
            isNew = false;
            era = follows ? refusal.header(HEADER) : era;
            learn(path, era, refusal.header(HEADER));
            return follows;
        }
    }

    /** @param chosen null unless the program has named the era */
    Call begin(String method, String target, @Nullable String chosen) {
        return method.equals("PUT") && chosen == null
                ? remember(target.split("\\?", 2)[0])
                : new Call("", Objects.requireNonNullElse(chosen, ""), false);
    }

    private synchronized Call remember(String path) {
        String known = firstSent.putIfAbsent(path, latest);
        if (firstSent.size() > MAX_REMEMBERED) {
            firstSent.pollFirstEntry();
        }
        return new Call(path, known == null ? latest : known, known == null);
    }

    private synchronized void learn(String path, String era, String present) {
        latest = present;
        firstSent.replace(path, era);
    }
}
