package pay.tessaly.cluster.placement;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The peers that have lately said that their disks are nearly full. Any thread may use it. */
public final class ShortDisks {
    /** Several announcements long, so that a lost one changes nothing. */
    private static final long FORGET_MS = 3000;

    private final Map<String, Long> heardMs = new ConcurrentHashMap<>();

    public void note(String node, long nowMs) {
        heardMs.put(node, nowMs);
    }

    /**
     * Whether every majority of the shard includes a disk that is nearly full.
     *
     * @param isOut whether no commit rests on a replica
     */
    public boolean areNeededBy(Shard shard, IntPredicate isOut, long nowMs) {
        if (heardMs.isEmpty()) {
            return false;
        }
        heardMs.values().removeIf(atMs -> nowMs - atMs > FORGET_MS);
        IntPredicate isShort = replicaId -> heardMs.containsKey(shard.node(replicaId));
        return IntStream.range(0, shard.replicas()).anyMatch(isShort)
                && IntStream.range(0, shard.replicas())
                                .filter(isShort.or(isOut).negate())
                                .count()
                        < shard.majority();
    }
}
