package pay.tessaly.cluster.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What leading a shard of a scarce kind costs, in leaders of the most numerous kind. Every request passes through each
 * kind, so the fewer shards a kind has, the busier each is. That matters only where few nodes can lead one: a kind with a
 * leader on most nodes burdens them alike.
 */
public final class LeaderWeights {
    /** In a smaller cluster, nodes have too few shards to trade. */
    private static final int MIN_NODES = 16;

    /** A scarce kind is taken to have a third of the numerous one's work in all. */
    private static final int LIGHTER_BY = 3;

    private final Map<String, Integer> byKind = new HashMap<>();

    public LeaderWeights(List<Shard> shards, int nodes) {
        Map<String, Integer> counts = new HashMap<>();
        shards.forEach(shard -> counts.merge(shard.kind(), 1, Integer::sum));
        counts.remove(Shard.DIRECTORY_KIND);
        int most = counts.values().stream().mapToInt(Integer::intValue).max().orElse(0);
        counts.forEach((kind, count) -> {
            if (nodes >= MIN_NODES && 2 * count <= nodes) {
                byKind.put(kind, most / (LIGHTER_BY * count));
            }
        });
    }

    /** It is 0 for a kind that isn't scarce. */
    public int of(String kind) {
        return byKind.getOrDefault(kind, 0);
    }
}
