package pay.tessaly.http;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop wait for I/O at most once an interval. Being woken costs as much as dozens of calls, so a loop
 * that was idle a moment ago naps instead, and then takes all that has arrived at once. A quiet loop never naps.
 */
final class Pacing implements SelectStrategy {
    private final long intervalNs;
    private long nextWaitNs = System.nanoTime();

    Pacing(long intervalNs) {
        this.intervalNs = intervalNs;
    }

    @Override
    public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return readyNow.get();
        }
        long nowNs = System.nanoTime();
        if (nowNs < nextWaitNs) {
            LockSupport.parkNanos(nextWaitNs - nowNs);
            nowNs = nextWaitNs;
        }
        nextWaitNs = nowNs + intervalNs;
        return SELECT;
    }
}
