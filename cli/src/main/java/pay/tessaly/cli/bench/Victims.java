package pay.tessaly.cli.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.load.workload.NodeFault.Who;

/** Turns a fault's {@code who} into nodes. */
record Victims(LocalCluster cluster, UsageSampler usage) {
    private static final double BUSIEST_OVER_SECONDS = 5;

    List<LocalNode> choose(Who who, RandomGenerator random, double nowSeconds) throws InterruptedException {
        List<LocalNode> nodes = cluster.nodes();
        return switch (who) {
            case ANY -> List.of(nodes.get(random.nextInt(nodes.size())));
            case BUSIEST -> List.of(busiest(nowSeconds));
            case MINORITY -> minority(random);
            case ALL -> nodes;
        };
    }

    private LocalNode busiest(double nowSeconds) {
        Comparator<UsageHistory> byRecentCpu = Comparator.comparingDouble(
                history -> history.cpuSeconds(nowSeconds - BUSIEST_OVER_SECONDS, nowSeconds));
        return Collections.max(usage.nodes().entrySet(), Map.Entry.comparingByValue(byRecentCpu))
                .getKey();
    }

    private List<LocalNode> minority(RandomGenerator random) throws InterruptedException {
        List<String> names =
                new ArrayList<>(cluster.nodes().stream().map(LocalNode::name).toList());
        Collections.shuffle(names, random);
        Set<String> chosen = Minority.choose(names, placement());
        return cluster.nodes().stream()
                .filter(node -> chosen.contains(node.name()))
                .toList();
    }

    private List<List<String>> placement() throws InterruptedException {
        for (LocalNode node : cluster.nodes()) {
            if (node.process().isRunning()) {
                Answer answer = cluster.admin(node).get("/v1/cluster");
                if (answer.isOk()) {
                    return Minority.placement(answer.json());
                }
            }
        }
        return List.of();
    }
}
