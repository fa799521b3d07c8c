package pay.tessaly.cli.operate;

import static pay.tessaly.cli.operate.ClusterReport.texts;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Why shards have no leader, and what an operator can do about it. */
record Outage(ClusterReport report) {
    static final String RISK =
            "If a node that is left was put back from a snapshot of its disk, " + "acknowledged writes may be lost.";

    /** One paragraph for each cause. */
    List<String> advice() {
        Map<String, Long> counts =
                stopped().collect(Collectors.groupingBy(Outage::advise, TreeMap::new, Collectors.counting()));
        return counts.entrySet().stream()
                .map(each ->
                        (each.getValue() == 1 ? "1 shard has " : each.getValue() + " shards have ") + each.getKey())
                .toList();
    }

    /** Whether some shard has most of its replicas up, and no leader, while this node is down. */
    boolean waitsFor(String node) {
        return stopped()
                .anyMatch(shard -> hasMajority(shard) && in("down", shard).contains(node));
    }

    /** Whether some shard of this node can't get a leader unless someone acts. */
    boolean blocks(String node) {
        return stoppedOf(node)
                .anyMatch(shard -> !hasMajority(shard) || !in("halted", shard).isEmpty());
    }

    boolean hasStopped(String node) {
        return stoppedOf(node).findAny().isPresent();
    }

    /** The other nodes that are down, if each stopped shard of this node has one of them, and no replica that is still loading. */
    List<String> othersAwaitedBeside(String node) {
        List<List<String>> others = stoppedOf(node)
                .map(shard -> in("down", shard).stream()
                        .filter(down ->
                                !down.equals(node) && in("loading", shard).isEmpty())
                        .toList())
                .toList();
        return others.contains(List.of())
                ? List.of()
                : others.stream().flatMap(List::stream).distinct().sorted().toList();
    }

    private Stream<JsonNode> stoppedOf(String node) {
        return stopped()
                .filter(shard ->
                        isDirectory(shard) || texts(shard.path("replicas")).contains(node));
    }

    private Stream<JsonNode> stopped() {
        return report.shards().filter(shard -> !shard.has("leader"));
    }

    private static String advise(JsonNode shard) {
        List<String> down = in("down", shard);
        String names = String.join(" and ", down);
        if (!hasMajority(shard)) {
            return ("no majority, since %s are down. Start them again; nothing is lost if their data folders are intact. "
                            + "If those are gone for good, start nodes of the same names on empty folders and follow "
                            + "ReplicaHalted in docs/operating/runbook.md, or restore a backup.")
                    .formatted(names);
        }
        if (!in("halted", shard).isEmpty()) {
            return "halted, since too many replicas have lost data. Follow ReplicaHalted in docs/operating/runbook.md.";
        }
        if (!down.isEmpty()) {
            return "no leader while %s %s down. If that lasts over a few seconds, start %s again, which loses nothing, or run %s. %s"
                    .formatted(
                            names,
                            down.size() == 1 ? "is" : "are",
                            down.size() == 1 ? "it" : "them",
                            down.stream()
                                    .map(node -> "`tpay cluster start-without " + node + '`')
                                    .collect(Collectors.joining(" and ")),
                            RISK);
        }
        return "no leader, with every replica's node up. If that lasts, follow ShardWithoutLeader in docs/operating/runbook.md.";
    }

    private static boolean isDirectory(JsonNode shard) {
        return shard.path("kind").asString().equals("directory");
    }

    private static boolean hasMajority(JsonNode shard) {
        return 2 * in("down", shard).size() < shard.path("replicas").size();
    }

    /** The nodes whose replicas are in this state. */
    private static List<String> in(String state, JsonNode shard) {
        List<String> nodes = texts(shard.path("replicas"));
        List<String> states = texts(shard.path("replica_states"));
        return IntStream.range(0, nodes.size())
                .filter(replicaId -> states.get(replicaId).equals(state))
                .mapToObj(nodes::get)
                .sorted()
                .toList();
    }
}
