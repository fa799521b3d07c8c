package pay.tessaly.cluster.plan;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.cluster.placement.Member;

/**
 * How many of something each node has. Balance means the least sum of count² / cores. Every step that is taken lowers
 * that sum, so nothing ever moves back and forth.
 */
final class Tally {
    private final Map<String, Integer> counts = new HashMap<>();

    int of(String node) {
        return counts.getOrDefault(node, 0);
    }

    void add(String node, int change) {
        counts.merge(node, change, Integer::sum);
    }

    double costOfOneMore(Member node) {
        return (2.0 * of(node.name()) + 1) / node.cores();
    }

    double gainOfOneLess(Member node) {
        return (2.0 * of(node.name()) - 1) / node.cores();
    }
}
