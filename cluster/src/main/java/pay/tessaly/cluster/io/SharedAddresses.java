package pay.tessaly.cluster.io;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What a {@link PeerNetwork} knows of addresses that two live processes use, as after a DNS name has moved. Any thread may use it. */
final class SharedAddresses {
    static final long CHECK_EVERY_MS = 1000;

    private static final long STANDS_MS = 3 * CHECK_EVERY_MS;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Map<String, Long> seenMs = new ConcurrentHashMap<>();
    private volatile long firstToldMs = NEVER;
    private volatile long lastToldMs = NEVER;

    void noteShared(String address) {
        seenMs.put(address, nowMs());
    }

    Set<String> shared() {
        seenMs.values().removeIf(ms -> nowMs() - ms > STANDS_MS);
        return Set.copyOf(seenMs.keySet());
    }

    /** A peer has dialled this node's address, and reached another process. */
    void onToldOfRival() {
        if (firstToldMs == NEVER || nowMs() - lastToldMs > STANDS_MS) {
            firstToldMs = nowMs();
        }
        lastToldMs = nowMs();
    }

    void onPacket() {
        if (firstToldMs != NEVER) {
            firstToldMs = NEVER;
        }
    }

    long supplantedMs() {
        long sinceMs = firstToldMs;
        return sinceMs == NEVER ? 0 : lastToldMs - sinceMs;
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
