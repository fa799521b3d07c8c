package pay.tessaly.cluster.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much heap one replica may count on, at this node and at those that share a shard with it. For each kind of shard, a node divides its
 * whole heap among the replicas of that kind, and the kind's leaders decide what part of that to fill. Any thread may use it.
 */
public final class ReplicaHeaps {
    /** With a zone of three lost, or any other node, a node gets no more than this times its replicas. */
    private static final double GROWTH = 1.5;

    /** A silent node's last word stands, since it has to load the shard when it is back. */
    private final Map<String, Map<String, Long>> byNode = new ConcurrentHashMap<>();

    public void note(String node, Map<String, Long> byKind) {
        byNode.put(node, byKind);
    }

    public boolean hasHeard(String node) {
        return byNode.containsKey(node);
    }

    public void keepMembersOf(Placement placement) {
        byNode.keySet().removeIf(node -> placement.member(node) == null);
    }

    /** The least among the nodes that have the shard or are getting it. */
    public long leastFor(Shard shard) {
        long least = Long.MAX_VALUE;
        for (int replicaId = 0; replicaId < shard.replicas(); replicaId++) {
            least = Math.min(
                    least, Math.min(at(shard.node(replicaId), shard), at(shard.destination(replicaId), shard)));
        }
        return least;
    }

    private long at(String node, Shard shard) {
        return byNode.getOrDefault(node, Map.of()).getOrDefault(shard.kind(), Long.MAX_VALUE);
    }

    /** A node's heap by kind, for as many replicas as it would have once a peer is lost and that peer's are placed anew. */
    public static Map<String, Long> divide(long heapBytes, Member self, Placement placement) {
        Map<String, Long> byKind = new HashMap<>();
        placement.shards().stream()
                .filter(shard -> shard.involves(self.name()))
                .map(Shard::kind)
                .distinct()
                .forEach(kind -> byKind.put(kind, (long) (heapBytes / mostReplicas(self, kind, placement))));
        return Map.copyOf(byKind);
    }

    /** The replicas of a lost node stay in its zone if they can, where the others share them. */
    private static double mostReplicas(Member self, String kind, Placement placement) {
        List<Shard> shards = placement.shards(kind);
        Map<String, Integer> hosted = new HashMap<>();
        for (Shard shard : shards) {
            for (int replicaId = 0; replicaId < shard.replicas(); replicaId++) {
                hosted.merge(shard.node(replicaId), 1, Integer::sum);
            }
        }
        List<Integer> ofMates = placement.members().stream()
                .filter(member -> member.zone().equals(self.zone()) && member.mayHost(kind))
                .filter(member -> !member.name().equals(self.name()))
                .map(member -> hosted.getOrDefault(member.name(), 0))
                .toList();
        long own = shards.stream().filter(shard -> shard.involves(self.name())).count();
        double inherited = ofMates.stream()
                .mapToDouble(count -> (double) count / ofMates.size())
                .max()
                .orElse(0);
        return Math.clamp(Math.max(GROWTH * own, own + inherited), 1, Math.max(1, shards.size()));
    }
}
