package pay.tessaly.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The nodes that have lately said that their disks are nearly full, and the shards that can't commit without one. Any thread may use it. */
public final class ShortDisks {
    /** Several announcements long, so that a lost one changes nothing. */
    private static final long FORGET_MS = 3000;

    private final Map<String, Long> heardMs = new ConcurrentHashMap<>();

    private final Map<Integer, Long> shardsHeardMs = new ConcurrentHashMap<>();
    private final Set<Integer> toAnnounce = ConcurrentHashMap.newKeySet();

    public void note(String node, boolean isShort, long nowMs) {
        heardMs.compute(node, (_, _) -> isShort ? nowMs : null);
    }

    /** From the shard's leader on this node, for as long as {@link #areNeededBy} holds. Only it knows who is out. */
    public void announce(int shard) {
        toAnnounce.add(shard);
    }

    public List<Integer> takeAnnounced() {
        List<Integer> shards = toAnnounce.stream().sorted().toList();
        shards.forEach(toAnnounce::remove);
        return shards;
    }

    public void noteShard(int shard, boolean isShort, long nowMs) {
        shardsHeardMs.compute(shard, (_, _) -> isShort ? nowMs : null);
    }

    /** Whether the leader of any of these has lately said that it needs such a disk. */
    public boolean areNeededByAny(List<Shard> shards, long nowMs) {
        if (shardsHeardMs.isEmpty()) {
            return false;
        }
        shardsHeardMs.values().removeIf(atMs -> nowMs - atMs > FORGET_MS);
        return shards.stream().anyMatch(shard -> shardsHeardMs.containsKey(shard.id()));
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
