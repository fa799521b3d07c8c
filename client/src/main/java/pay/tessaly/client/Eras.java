package pay.tessaly.client;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each payment in the era of its first attempt. After a restore that lost history, a cluster takes a request that it has no record
 * of as new only if that names the present era. Another process may have made the first attempt, so an era is taken up only once the cluster
 * allows it, which is when its operator has said that no such repeats are left. Threads may share it.
 */
final class Eras {
    static final String HEADER = "Tpay-Era";
    static final String NEW_WITHIN = "Tpay-New-Within-Ms";
    private static final int MAX_REMEMBERED = 100_000;

    /** By path, the oldest first. */
    private final SequencedMap<String, Long> firstSentNanos = new LinkedHashMap<>();

    private volatile @Nullable Present present;

    /** What was first sent after this time is new. */
    private record Present(String era, long sinceNanos) {}

    /** The era of one call. */
    final class Call {
        private final @Nullable String chosen;
        private final long firstNanos;
        private String era;

        private Call(@Nullable String chosen, long firstNanos) {
            this.chosen = chosen;
            this.firstNanos = firstNanos;
            era = chosen == null ? eraAt(firstNanos, present) : chosen;
        }

        String era() {
            return era;
        }

        /** Returns whether the call is to be sent again, in the era that its refusal names. */
        boolean follow(Reply refusal) {
            String withinMs = refusal.header(NEW_WITHIN);
            if (chosen != null || !refusal.code().equals("old_era") || !withinMs.matches("[1-9][0-9]{0,11}")) {
                return false;
            }
            var learned = new Present(
                    refusal.header(HEADER),
                    System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(Long.parseLong(withinMs)));
            present = learned;
            String refused = era;
            era = eraAt(firstNanos, learned);
            return !era.isEmpty() && !era.equals(refused);
        }
    }

    private static String eraAt(long nanos, @Nullable Present known) {
        return known != null && nanos - known.sinceNanos > 0 ? known.era : "";
    }

    /** @param chosen null unless the program has named the era */
    Call begin(String method, String target, @Nullable String chosen) {
        return method.equals("PUT") && chosen == null
                ? new Call(null, remember(target.split("\\?", 2)[0]))
                : new Call(Objects.requireNonNullElse(chosen, ""), 0);
    }

    private synchronized long remember(String path) {
        long nanos = firstSentNanos.computeIfAbsent(path, unknown -> System.nanoTime());
        if (firstSentNanos.size() > MAX_REMEMBERED) {
            firstSentNanos.pollFirstEntry();
        }
        return nanos;
    }
}
