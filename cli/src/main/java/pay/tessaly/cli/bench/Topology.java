package pay.tessaly.cli.bench;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.Relays;

/**
 * Where a run's nodes are. They are dealt to the zones in turn, and the clients are in the first.
 *
 * @param zones 0 for nodes that name no zone, and are all {@code roundTrip} apart
 * @param roundTrip between nodes that don't share a zone
 */
record Topology(int zones, Duration roundTrip, boolean leadersNearClients) {
    private static final Duration GATHER_TIMEOUT = Duration.ofMinutes(2);

    static final Topology LOOPBACK = new Topology(0, Duration.ZERO, false);

    List<String> arguments(int node) {
        return zones == 0 ? List.of() : List.of("--zone=" + zone(node));
    }

    String zone(int node) {
        return "z" + (node % zones + 1);
    }

    boolean isNearClients(int node) {
        return zones == 0 || node % zones == 0;
    }

    boolean needsRelays() {
        return roundTrip.isPositive();
    }

    /** Asks for the leaders to be kept in the clients' zone, and waits until they are there. */
    void gatherLeaders(LocalCluster cluster) throws InterruptedException {
        AdminClient admin = cluster.admin(cluster.nodes().getFirst());
        List<String> near = IntStream.range(0, cluster.nodes().size())
                .filter(this::isNearClients)
                .mapToObj(node -> cluster.nodes().get(node).name())
                .toList();
        Founding waits = new Founding(GATHER_TIMEOUT, () -> {}, System.out::println);
        waits.retry(() -> admin.send("PUT", "/v1/cluster/leader-zone", "{\"zone\": \"" + zone(0) + "\"}"));
        waits.retry(() -> {
            Answer status = admin.get("/v1/cluster");
            boolean gathered = status.json()
                    .path("shards")
                    .valueStream()
                    .allMatch(shard -> near.contains(shard.path("leader").asString("")));
            return gathered ? status : new Answer(0, "some leaders are outside " + zone(0));
        });
    }

    void delay(Relays relays, int nodes) {
        for (int source = 0; source < nodes; source++) {
            for (int target = 0; target < nodes; target++) {
                if (zones == 0 ? source != target : source % zones != target % zones) {
                    relays.addDelay(source, target, roundTrip.dividedBy(2));
                }
            }
        }
    }
}
