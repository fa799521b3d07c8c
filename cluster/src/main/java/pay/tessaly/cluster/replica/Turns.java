package pay.tessaly.cluster.replica;

import java.util.List;
import pay.tessaly.cluster.placement.Shard;

/**
 * Has the busy shards that a node should lead reach it one at a time. It may have just started, and needs each one's
 * load to warm up for the next. Their present leaders take turns by the time of day, so they needn't talk, and clocks
 * that differ only let two arrive together.
 */
final class Turns {
    static final long TURN_MS = 2000;
    /** A node with more shards than this gets several in a turn. */
    static final int MAX_TURNS = 8;

    private Turns() {}

    static boolean isDue(Shard shard, List<Shard> all, long wallMs) {
        String node = shard.node(shard.preferred());
        List<Integer> ids = all.stream()
                .filter(other -> other.node(other.preferred()).equals(node))
                .map(Shard::id)
                .toList();
        int turns = Math.min(ids.size(), MAX_TURNS);
        return Math.floorMod(wallMs / TURN_MS, turns) == ids.indexOf(shard.id()) % turns;
    }
}
