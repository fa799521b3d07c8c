package pay.tessaly.gatewaysimulator.rules;

import java.util.concurrent.atomic.AtomicLong;

/** A bucket one second deep, kept as the time up to which its tokens are spent, so that threads share one word. */
public final class TokenBucket {
    private static final long DEPTH_NS = 1_000_000_000;

    private final AtomicLong spentUntilNs = new AtomicLong(Long.MIN_VALUE);

    public boolean take(long nowUs, double tokensPerS) {
        if (tokensPerS <= 0) {
            return false;
        }
        long nowNs = nowUs * 1000;
        long costNs = Math.round(DEPTH_NS / tokensPerS);
        while (true) {
            long spent = spentUntilNs.get();
            long next = Math.max(spent, nowNs - Math.max(DEPTH_NS, costNs)) + costNs;
            if (next > nowNs) {
                return false;
            }
            if (spentUntilNs.compareAndSet(spent, next)) {
                return true;
            }
        }
    }
}
