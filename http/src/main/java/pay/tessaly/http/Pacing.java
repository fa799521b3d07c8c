package pay.tessaly.http;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a busy event loop take its work in fewer, larger turns. Being woken, with the reads and writes that follow, costs
 * as much as dozens of calls, so a loop that runs out of work naps briefly and then takes all that has come meanwhile.
 * The nap grows with the loop's share of a core, and a quiet loop takes none.
 */
final class Pacing implements SelectStrategy {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MEASURE_NS = 50_000_000;
    private static final double NAP_FROM_BUSY = 0.3;
    private static final double FULL_NAP_BUSY = 0.6;
    private static final long MAX_TURN_NS = Long.getLong("tpay.nap.us", 0) * 1000;

    private long measuredAtNs = System.nanoTime();
    private long cpuNs;
    private long turnNs;
    private long nextTurnNs = measuredAtNs;

    @Override
    public int calculateStrategy(IntSupplier readyNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return readyNow.get();
        }
        long nowNs = System.nanoTime();
        if (nowNs - measuredAtNs > MEASURE_NS) {
            measure(nowNs);
        }
        long napNs = Math.max(0, nextTurnNs - nowNs);
        LockSupport.parkNanos(napNs);
        nextTurnNs = nowNs + napNs + turnNs;
        return SELECT;
    }

    private void measure(long nowNs) {
        long cpuNowNs = THREADS.getCurrentThreadCpuTime();
        double busy = (double) (cpuNowNs - cpuNs) / (nowNs - measuredAtNs);
        double wantedNs = MAX_TURN_NS * Math.clamp((busy - NAP_FROM_BUSY) / (FULL_NAP_BUSY - NAP_FROM_BUSY), 0, 1);
        turnNs += (long) ((wantedNs - turnNs) / 4);
        cpuNs = cpuNowNs;
        measuredAtNs = nowNs;
    }
}
