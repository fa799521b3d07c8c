package pay.tessaly.cli.sandbox;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.Child;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import tools.jackson.databind.JsonNode;

/** The controls of one local cluster. Only {@link SandboxServer}'s thread uses it. */
public final class Sandbox {
    private static final int MAX_TRAFFIC_PER_S = 500;

    private static final Map<String, String> WEATHERS = Map.of(
            "healthy", "{\"preset\": \"healthy\"}",
            "slow", "{\"preset\": \"slow\"}",
            "flaky", "{\"preset\": \"flaky\"}",
            "outage", "{\"preset\": \"silent\"}");

    private record GatewayCall(String path, String body) {}

    private static final Map<String, GatewayCall> SURPRISES = Map.of(
            "chargeback", new GatewayCall("/sim/chargebacks", "{\"count\": 1}"),
            "payout_return", new GatewayCall("/sim/payout-returns", "{\"count\": 1}"),
            "breaks", new GatewayCall("/sim/breaks", "{\"kinds\": [\"extra\", \"duplicate\", \"wrong_amount\"]}"));

    record State(int trafficPerS, String weather, List<String> nodes, List<String> stoppedNodes) {}

    /** A field that is left out stays as it is. */
    record Change(
            @Nullable Integer trafficPerS,
            @Nullable String weather,
            @Nullable String kill,
            @Nullable String restart) {}

    record Surprise(@Nullable String kind) {}

    private final LocalCluster cluster;
    private final AdminClient gateway;
    private final Shoppers shoppers;
    private final Set<String> killed = new HashSet<>();
    private String weather = "healthy";

    public Sandbox(LocalCluster cluster, String gatewayKey) {
        this.cluster = cluster;
        gateway = new AdminClient(cluster.gatewayUrl(), gatewayKey);
        shoppers = new Shoppers(cluster.nodes().stream().map(cluster::admin).toList());
    }

    State state() {
        return new State(
                shoppers.perSecond(),
                weather,
                cluster.nodes().stream().map(LocalNode::name).toList(),
                cluster.nodes().stream()
                        .filter(node -> !node.process().isRunning())
                        .map(LocalNode::name)
                        .toList());
    }

    /** Checks every field before it acts on any. */
    void change(Change change) throws InterruptedException {
        if (change.trafficPerS != null && (change.trafficPerS < 0 || change.trafficPerS > MAX_TRAFFIC_PER_S)) {
            throw new CommandFailure("traffic_per_s must be from 0 to " + MAX_TRAFFIC_PER_S);
        }
        Child victim = change.kill == null ? null : process("kill", change.kill);
        Child revived = change.restart == null ? null : process("restart", change.restart);
        if (change.weather != null) {
            gateway.require("PUT", "/sim/weather", choose("weather", WEATHERS, change.weather));
            weather = change.weather;
        }
        if (change.trafficPerS != null) {
            shoppers.arriveAt(change.trafficPerS);
        }
        if (victim != null) {
            kill(victim);
        }
        if (revived != null && !revived.isRunning()) {
            // It may have been killed from a terminal, which its Child has yet to count.
            kill(revived);
            killed.remove(revived.name());
            revived.start();
        }
    }

    void spring(Surprise surprise) throws InterruptedException {
        GatewayCall call = choose("kind", SURPRISES, String.valueOf(surprise.kind));
        JsonNode made = gateway.require("POST", call.path, call.body).path("operations");
        if (made.isArray() && made.isEmpty()) {
            throw new CommandFailure("the gateway found nothing to take back; start some traffic first");
        }
    }

    private void kill(Child process) {
        if (killed.add(process.name())) {
            process.kill();
        }
    }

    private Child process(String field, String name) {
        return cluster.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandFailure(field + " must name a node"))
                .process();
    }

    private static <T> T choose(String field, Map<String, T> choices, String name) {
        T choice = choices.get(name);
        if (choice == null) {
            throw new CommandFailure(field + " must be one of " + new TreeSet<>(choices.keySet()));
        }
        return choice;
    }
}
