package pay.tessaly.api.console;

import pay.tessaly.cluster.host.Loop;

/**
 * Notices that this node has stood still. It then has an old view of the leaders, and its peers have dropped their
 * connections, so its overview would blame them for its own silence.
 */
final class StallWatch {
    private static final long BEAT_MS = 500;
    private static final long STALL_MS = 2000;

    /** In this time it has reconnected, and heard from the directory. */
    private static final long RECOVERY_MS = 3000;

    private final Loop loop;
    private long lastBeatMs = Long.MAX_VALUE;
    private long recoveredAtMs = Long.MIN_VALUE;

    StallWatch(Loop loop) {
        this.loop = loop;
    }

    void start() {
        notice();
        loop.schedule(BEAT_MS, this::start);
    }

    private void notice() {
        long nowMs = loop.nowMs();
        if (lastBeatMs < nowMs - STALL_MS) {
            recoveredAtMs = nowMs + RECOVERY_MS;
        }
        lastBeatMs = nowMs;
    }

    /** 0 unless it has just stood still. */
    long recoveryLeftMs() {
        if (lastBeatMs != Long.MAX_VALUE) {
            notice();
        }
        return recoveredAtMs > loop.nowMs() ? recoveredAtMs - loop.nowMs() : 0;
    }
}
