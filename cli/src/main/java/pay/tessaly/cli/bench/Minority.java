package pay.tessaly.cli.bench;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Picks nodes whose loss leaves every shard its majority. */
final class Minority {
    private Minority() {}

    /** The replicas of each shard in an answer to {@code GET /v1/cluster}. */
    static List<List<String>> placement(JsonNode cluster) {
        return cluster.path("shards")
                .valueStream()
                .map(shard -> shard.path("replicas")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList())
                .toList();
    }

    /**
     * Takes candidates in order, up to a third of them, skipping any that shares a shard with one already taken. With
     * no placement to go by, only one node is safe.
     */
    static Set<String> choose(List<String> candidates, List<List<String>> placement) {
        int wanted = placement.isEmpty() ? 1 : candidates.size() / 3;
        Set<String> chosen = new HashSet<>();
        Set<String> barred = new HashSet<>();
        for (String candidate : candidates) {
            if (chosen.size() < wanted && !barred.contains(candidate)) {
                chosen.add(candidate);
                placement.stream()
                        .filter(replicas -> replicas.contains(candidate))
                        .forEach(barred::addAll);
            }
        }
        return chosen;
    }
}
