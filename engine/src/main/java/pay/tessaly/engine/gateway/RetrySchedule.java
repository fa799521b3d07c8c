package pay.tessaly.engine.gateway;

import java.util.random.RandomGenerator;

/** How long a call that has no answer pauses before its next request. No safety rests on it. */
final class RetrySchedule {
    static final long FIRST_PAUSE_MS = 200;
    static final long MAX_PAUSE_MS = 4000;

    /** A gateway's Retry-After counts up to this, so that a payment still ends soon after the gateway is back. */
    private static final long MAX_RETRY_AFTER_MS = 5000;

    private static final long PASSING_ON_MS = 2000;

    private RetrySchedule() {}

    static long pauseMs(int pausesBefore, RandomGenerator random) {
        long ceilingMs = Math.min(MAX_PAUSE_MS, FIRST_PAUSE_MS << Math.min(pausesBefore, Byte.SIZE));
        return random.nextLong(ceilingMs / 2, ceilingMs);
    }

    /** How long an answer asks the call to stay away. */
    static long askedPauseMs(GatewayResult answer) {
        return answer instanceof GatewayResult.Throttled(long retryAfterMs)
                ? Math.min(retryAfterMs, MAX_RETRY_AFTER_MS)
                : 0;
    }

    /** How long an earlier leader gets to pass an answer on. Nearly all come sooner. */
    static long passingOnMs(RandomGenerator random) {
        return PASSING_ON_MS + random.nextLong(PASSING_ON_MS / 2);
    }
}
