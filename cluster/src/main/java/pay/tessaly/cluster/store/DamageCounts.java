package pay.tessaly.cluster.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How often a node has found its data damaged since it started, and how often that was repaired. For any thread. */
public final class DamageCounts {
    public enum Part {
        LOG,
        CHECKPOINT,
        HISTORY,
        INDEX
    }

    private final Map<Part, Long> found = new ConcurrentHashMap<>();
    private final Map<Part, Long> repaired = new ConcurrentHashMap<>();

    void countFound(Part part) {
        found.merge(part, 1L, Long::sum);
    }

    void countRepaired(Part part) {
        repaired.merge(part, 1L, Long::sum);
    }

    public long found(Part part) {
        return found.getOrDefault(part, 0L);
    }

    public long repaired(Part part) {
        return repaired.getOrDefault(part, 0L);
    }
}
