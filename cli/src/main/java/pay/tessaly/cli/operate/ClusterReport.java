package pay.tessaly.cli.operate;

import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cli.local.Survival;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.Table;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.SilentZones;
import pay.tessaly.engine.gateway.GatewayWatch;
import tools.jackson.databind.JsonNode;

/** The answer to {@code GET /v1/cluster}, as an operator wants to see it. */
public record ClusterReport(JsonNode json) {
    private static final int MAX_LINES_SHOWN = 8;

    /**
     * A node that is cut off takes the others for dead. So the view of a minority is believed only once more nodes than it
     * has were asked, which the connection does in turn.
     */
    static ClusterReport fetch(Remote remote) throws InterruptedException {
        for (int asked = 1; ; asked++) {
            ClusterReport report = new ClusterReport(remote.get("/v1/cluster"));
            long alive = report.nodes()
                    .filter(node -> node.path("alive").asBoolean())
                    .count();
            if (report.json.path("from_directory").asBoolean(true)
                    || 2 * alive > report.nodes().count()
                    || asked > alive) {
                return report;
            }
        }
    }

    public Stream<JsonNode> nodes() {
        return json.path("nodes").valueStream();
    }

    public Stream<JsonNode> shards() {
        return json.path("shards").valueStream();
    }

    /** The shards of which this node still has a copy that the cluster counts on. */
    public Stream<JsonNode> shardsAt(String node) {
        return shards().filter(shard -> texts(shard.path("replicas")).contains(node)
                || node.equals(shard.path("move").path("from").asString("")));
    }

    /** Whether every shard has a leader and only current replicas. */
    public boolean isHealthy() {
        return shards().allMatch(ClusterReport::isWhole);
    }

    boolean failsGraveCheck() {
        return nodes().flatMap(node -> node.path("failing_checks").valueStream())
                .anyMatch(check -> List.of(
                                HealthReport.NAME_CHECK,
                                HealthReport.ROLLBACK_CHECK,
                                HealthReport.COMPARISON_CHECK,
                                GatewayWatch.CHECK)
                        .contains(check.path("check").asString()));
    }

    /** Whether it is healthy, no shard is splitting, and no replica or leader is on its way to another node. */
    public boolean isSettled() {
        return isHealthy()
                && shards().allMatch(shard ->
                        !isChanging(shard) && shard.path("leader").equals(shard.path("preferred_leader")));
    }

    private static boolean isChanging(JsonNode shard) {
        return shard.has("move") || shard.has("splitting_from");
    }

    private static boolean isWhole(JsonNode shard) {
        return shard.has("leader")
                && texts(shard.path("replica_states")).stream().allMatch("current"::equals);
    }

    /** @param archive a sentence on that */
    void print(PrintStream out, String archive) {
        Map<String, Long> replicas = count(shards().flatMap(shard -> texts(shard.path("replicas")).stream()));
        Map<String, Long> leaders =
                count(shards().map(shard -> shard.path("leader").asString("")));
        Table rows = new Table("NODE", "ADDRESS", "ZONE", "ROLES", "CORES", "STATE", "REPLICAS", "LEADERS");
        nodes().forEach(node -> {
            String name = node.path("name").asString();
            rows.add(List.of(
                    name,
                    node.path("address").asString(),
                    node.path("zone").asString(),
                    String.join(",", texts(node.path("roles"))),
                    node.path("cores").asString(),
                    node.path("state").asString()
                            + (node.path("alive").asBoolean() ? "" : ", down")
                            + (node.path("impaired").asBoolean(false) ? ", impaired" : ""),
                    replicas.getOrDefault(name, 0L).toString(),
                    leaders.getOrDefault(name, 0L).toString()));
        });
        rows.print(out);
        if (json().has("leader_zone")) {
            out.println(Stream.concat(
                            Stream.of(json.path("leader_zone").asString()), texts(json.path("fallback_zones")).stream())
                    .collect(Collectors.joining(", or else in ", "Leaders are kept in the zone ", ".")));
            for (String zone : texts(json.path("silent_zones"))) {
                out.printf(
                        "No node of the zone %s answers. Its replicas are rebuilt once that has lasted %d minutes, or"
                                + " when you remove its nodes.%n",
                        zone, SilentZones.PATIENCE.toMinutes());
            }
        }
        new Survival(json).describe().ifPresent(line -> out.println(line + marginNow()));
        out.println(archive);
        // Nodes before 0.7 name no level.
        String level = json.path("feature_level").asString("");
        if (level.isEmpty() || json.has("upgrade_awaits_gateways")) {
            out.printf(
                    "The upgrade isn't over. It ends once every member runs release %s.%n",
                    FeatureLevel.LATEST.release());
        }
        for (String gateway : texts(json.path("upgrade_awaits_gateways"))) {
            out.printf(
                    "The cluster stays at the feature level of %s until the gateway %s has stated its account at"
                            + " GET /v1/profile. `tpay gateways` shows what is wrong with it.%n",
                    level, gateway);
        }
        printSome(nodes().flatMap(ClusterReport::failingChecks).toList(), out);
        List<JsonNode> notable = shards().filter(shard -> !isWhole(shard) || isChanging(shard))
                .sorted(Comparator.comparing(shard -> shard.has("leader")))
                .toList();
        printSome(notable.stream().map(ClusterReport::describe).toList(), out);
        out.printf(
                "Cluster %s has %d nodes and %d shards: %d without a leader, %d short of a replica, %d moving.%n",
                json.path("cluster").asString(),
                nodes().count(),
                shards().count(),
                leaders.getOrDefault("", 0L),
                shards().filter(shard -> shard.has("leader") && !isWhole(shard)).count(),
                shards().filter(shard -> shard.has("move")).count());
        printSome(new Outage(this).advice(), out);
    }

    /** Empty while no shard is short of a replica. */
    private String marginNow() {
        long spare = shards().mapToLong(shard -> {
                    List<String> states = texts(shard.path("replica_states"));
                    return states.stream().filter("current"::equals).count() - Shard.majorityOf(states.size());
                })
                .min()
                .orElse(0);
        return isHealthy() ? "" : " Right now it can spare " + (spare > 0 ? spare + " more." : "no node.");
    }

    private static Stream<String> failingChecks(JsonNode node) {
        return node.path("failing_checks")
                .valueStream()
                .map(check -> "Node %s fails the check %s: %s"
                        .formatted(
                                node.path("name").asString(),
                                check.path("check").asString(),
                                check.path("detail").asString()));
    }

    private static void printSome(List<String> lines, PrintStream out) {
        lines.stream().limit(MAX_LINES_SHOWN).forEach(out::println);
        if (lines.size() > MAX_LINES_SHOWN) {
            out.println("And " + (lines.size() - MAX_LINES_SHOWN) + " more, which --json lists.");
        }
    }

    public static String describe(JsonNode shard) {
        List<String> nodes = texts(shard.path("replicas"));
        List<String> states = texts(shard.path("replica_states"));
        JsonNode move = shard.path("move");
        return "Shard %s (%s): %s%s%s"
                .formatted(
                        shard.path("id").asString(),
                        shard.path("kind").asString(),
                        IntStream.range(0, nodes.size())
                                .mapToObj(replicaId -> nodes.get(replicaId) + " " + states.get(replicaId))
                                .collect(Collectors.joining(", ")),
                        (shard.has("leader") ? "" : "; no leader")
                                + (shard.has("splitting_from")
                                        ? "; taking half of shard "
                                                + shard.path("splitting_from").asString()
                                        : ""),
                        move.isObject()
                                ? "; moving from " + move.path("from").asString() + " to "
                                        + move.path("to").asString()
                                : "");
    }

    private static Map<String, Long> count(Stream<String> names) {
        return names.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    public static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asString).toList();
    }
}
