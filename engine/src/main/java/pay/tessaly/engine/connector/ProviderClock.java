package pay.tessaly.engine.connector;

import org.jspecify.annotations.Nullable;
import pay.tessaly.http.HttpDates;
import pay.tessaly.http.Response;

/**
 * The provider's time of day, from the {@code Date} of its answers and a node's steady clock. The provider dates its transactions, so a
 * node with a wrong time of day would skip some. It is never ahead, since a date is cut to the second and takes time to arrive.
 *
 * <p>A date that contradicts it may be a stray one, or show that one of the two clocks has stepped. So it counts only once it has lasted.
 */
public final class ProviderClock {
    private static final long NO_DATE = -1;

    /** Dates that differ by no more than this, beyond what cutting and delay explain, agree. */
    static final long DRIFT_MS = 3000;

    private static final long LASTING_MS = 10_000;

    /** How far the provider's clock is ahead of the steady one. */
    private record Offset(long leastMs, long mostMs) {
        boolean agreesWith(Offset other) {
            return other.leastMs <= mostMs + DRIFT_MS && leastMs <= other.mostMs + DRIFT_MS;
        }

        Offset narrowedBy(Offset other) {
            long least = Math.max(leastMs, other.leastMs);
            return new Offset(least, Math.max(least, Math.min(mostMs, other.mostMs)));
        }
    }

    private volatile @Nullable Offset believed;

    /** What all dates have said since then. */
    private @Nullable Offset rival;

    private long rivalSinceMs;

    /** The times are of the steady clock. */
    synchronized void hear(Response answer, long askedMs, long answeredMs) {
        long dateMs = HttpDates.parse(answer.headers().get("date"), NO_DATE);
        if (dateMs == NO_DATE) {
            return;
        }
        var heard = new Offset(dateMs - answeredMs, dateMs + 1000 - askedMs);
        Offset known = believed;
        if (known == null || known.agreesWith(heard)) {
            believed = known == null ? heard : known.narrowedBy(heard);
            rival = null;
        } else if (rival == null || !rival.agreesWith(heard)) {
            rival = heard;
            rivalSinceMs = answeredMs;
        } else if (answeredMs - rivalSinceMs >= LASTING_MS) {
            believed = rival.narrowedBy(heard);
            rival = null;
        }
    }

    /** Negative until the provider has answered. */
    long at(long steadyMs) {
        Offset known = believed;
        return known == null ? Long.MIN_VALUE / 2 : steadyMs + known.leastMs;
    }
}
