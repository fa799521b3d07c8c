package pay.tessaly.cli.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import picocli.CommandLine.Option;

/** How far apart a run's nodes are, and what is wrong with the last of them. */
final class ConditionOptions {
    private static final int MAX_DELAY_MS = 10_000;

    @Option(
            names = "--rtt",
            paramLabel = "MS",
            description = "Add this round trip between nodes, or with --zones between zones.")
    private int roundTripMs;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deal the nodes to the zones z1 to zN in turn. Clients call only those in z1.")
    private int zones;

    @Option(names = "--leaders-near-clients", description = "Keep the leaders in z1. Needs --zones.")
    private boolean leadersNearClients;

    @Option(names = "--slow-network", paramLabel = "MS", description = "Delay what the last node sends to the others.")
    private @Nullable Integer networkMs;

    @Option(names = "--slow-disk", paramLabel = "MS", description = "Delay each sync of the last node. Needs cc.")
    private @Nullable Integer diskMs;

    @Option(
            names = "--slow-cpu",
            paramLabel = "PERCENT",
            description = "Let the last node run for only this share of each 100 ms.")
    private @Nullable Integer cpuPercent;

    @Option(names = "--slow-at", paramLabel = "S", description = "The second from which it is slow. Default: 0.")
    private @Nullable Double slowAtS;

    @Option(names = "--slow-for", paramLabel = "S", description = "Default: until the audit has ended.")
    private @Nullable Double slowForS;

    @Option(names = "--avoid-slow-node", description = "Clients call only the other nodes.")
    private boolean avoided;

    Topology topology(int nodes) {
        require(zones >= 0 && zones <= nodes, "--zones must be from 1 to the number of nodes, not " + zones);
        require(zones > 0 || !leadersNearClients, "--leaders-near-clients needs --zones");
        return new Topology(zones, delay("--rtt", roundTripMs), leadersNearClients);
    }

    @Nullable
    SlowNode slowNode(int nodes, double durationS) {
        List<Slowdown> asked = new ArrayList<>();
        if (networkMs != null) {
            asked.add(new Slowdown.Network(delay("--slow-network", networkMs)));
        }
        if (diskMs != null) {
            asked.add(new Slowdown.Disk(delay("--slow-disk", diskMs)));
        }
        if (cpuPercent != null) {
            require(cpuPercent > 0 && cpuPercent < 100, "--slow-cpu must be from 1 to 99, not " + cpuPercent);
            asked.add(new Slowdown.Cpu(cpuPercent));
        }
        if (asked.isEmpty() && slowAtS == null && slowForS == null && !avoided) {
            return null;
        }
        require(asked.size() == 1, "a slow node needs exactly one of --slow-network, --slow-disk and --slow-cpu");
        double fromS = slowAtS == null ? 0 : slowAtS;
        double forS = slowForS == null ? Double.POSITIVE_INFINITY : slowForS;
        require(fromS >= 0 && fromS < durationS, "--slow-at must be within the workload's " + durationS + " s");
        require(forS > 0, "--slow-for must be positive, not " + forS);
        return new SlowNode(nodes - 1, asked.getFirst(), fromS, fromS + forS, avoided);
    }

    private static Duration delay(String option, int ms) {
        require(ms >= 0 && ms <= MAX_DELAY_MS, option + " must be from 0 to " + MAX_DELAY_MS + " ms, not " + ms);
        return Duration.ofMillis(ms);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw CommandFailure.misuse(otherwise);
        }
    }
}
