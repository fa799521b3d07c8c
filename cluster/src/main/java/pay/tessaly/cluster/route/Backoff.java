package pay.tessaly.cluster.route;

import java.util.random.RandomGenerator;

/** The pause before another try at something that keeps failing. It grows exponentially, with jitter. */
public final class Backoff {
    private static final long MIN_PAUSE_MS = 20;
    private static final long MAX_PAUSE_MS = 2000;

    /** A pause is at most this fraction of the failure so far, and so adds no more than that to an outage. */
    private static final int SHARE = 4;

    private Backoff() {}

    public static long pauseMs(long failingForMs, RandomGenerator random) {
        long mostMs = Math.clamp(failingForMs / SHARE, MIN_PAUSE_MS, MAX_PAUSE_MS);
        return mostMs - random.nextLong(mostMs / 4);
    }
}
