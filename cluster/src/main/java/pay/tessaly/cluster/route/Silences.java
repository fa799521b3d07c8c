package pay.tessaly.cluster.route;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When each peer's gossip last came. A new leader of the directory has had no heartbeats, and goes by this. */
public final class Silences {
    private final Map<String, Long> heardMs = new ConcurrentHashMap<>();

    public void hear(String address, long nowMs) {
        heardMs.put(address, nowMs);
    }

    /** True too of a peer that this run has never heard. */
    public boolean isUnheardSince(String address, long sinceMs) {
        return heardMs.getOrDefault(address, Long.MIN_VALUE) < sinceMs;
    }
}
