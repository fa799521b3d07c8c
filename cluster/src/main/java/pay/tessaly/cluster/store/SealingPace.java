package pay.tessaly.cluster.store;

import pay.tessaly.cluster.host.Loop;

/**
 * Puts one replica's sealing off while its loop is busy. Compression takes about a tenth of a busy node's CPU, which a burst of payments
 * needs more. That only moves the work, so it has a limit. Beyond it a busy replica seals as fast as its history grows, and no faster, even if
 * it has an earlier release's whole history to convert.
 */
final class SealingPace {
    private static final long WINDOW_MS = 1000;

    /** Of the loop's time. A loop shares its core with other threads, so on a full node it may get only a third. */
    private static final double BUSY_SHARE = 0.25;

    private final Loop loop;
    private final int segmentBytes;
    private long sinceMs;
    private long sinceCpuUs = -1;
    private boolean isBusy;

    /** The growth of the history up to here has been matched by sealing, or needn't be. */
    private long matchedUpTo;

    SealingPace(Loop loop, int segmentBytes) {
        this.loop = loop;
        this.segmentBytes = segmentBytes;
    }

    /** @param mayWait whether the node has room for more unsealed history */
    boolean allows(long historyEnd, boolean mayWait) {
        measure();
        if (!isBusy || mayWait) {
            matchedUpTo = historyEnd;
        }
        return !isBusy || dueSegments(historyEnd) > 0;
    }

    /** How many a busy replica has to seal to keep up. It is 0 for one that isn't busy. */
    long dueSegments(long historyEnd) {
        return (historyEnd - matchedUpTo) / segmentBytes;
    }

    void onSealing() {
        matchedUpTo += segmentBytes;
    }

    private void measure() {
        long elapsedMs = loop.nowMs() - sinceMs;
        if (sinceCpuUs < 0 || elapsedMs >= WINDOW_MS) {
            long cpuUs = loop.cpuUs();
            isBusy = sinceCpuUs >= 0 && cpuUs - sinceCpuUs > BUSY_SHARE * 1000 * elapsedMs;
            sinceMs = loop.nowMs();
            sinceCpuUs = cpuUs;
        }
    }
}
