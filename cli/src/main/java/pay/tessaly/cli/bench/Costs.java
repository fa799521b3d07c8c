package pay.tessaly.cli.bench;

import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Tools;
import pay.tessaly.load.report.Figure;
import pay.tessaly.load.report.Report;

/**
 * What a run cost. The components are fields of the JSON report.
 *
 * <p>CPU is user plus system time in the window that the report's rate is from, and is divided by the checkouts
 * completed in it, so compensations, reads and payouts are all charged to them. Disk is what the nodes' folders hold
 * after they stop, Raft logs included, divided by the checkouts accepted.
 */
record Costs(
        double cpuFromS,
        double cpuToS,
        double serverCpuUsPerCheckout,
        List<Double> nodeCores,
        double gatewayCores,
        double loadCores,
        int toolCpus,
        long peakNodeRssBytes,
        List<Long> peakNodeRssBytesByMinute,
        long peakGatewayRssBytes,
        long peakLoadRssBytes,
        double diskBytesPerCheckoutPerReplica,
        Map<String, Long> diskBytesByFolder) {
    private static final double MEBIBYTE = 1 << 20;
    private static final double END = Double.MAX_VALUE;

    static Costs measure(UsageSampler usage, Report report, double durationS, int replicas) {
        double fromS = report.figure(Figure.MEASURED_FROM_S);
        double toS = report.figure(Figure.MEASURED_TO_S);
        ToDoubleFunction<UsageHistory> cores = process -> process.cpuSeconds(fromS, toS) / (toS - fromS);
        Collection<UsageHistory> nodes = usage.nodes().values();
        Map<String, Long> disk = diskBytes(usage.nodes().keySet());
        long diskBytes = disk.values().stream().mapToLong(Long::longValue).sum();
        return new Costs(
                fromS,
                toS,
                nodes.stream().mapToDouble(cores).sum() * 1e6 / report.figure(Figure.COMPLETED_PER_S),
                nodes.stream().map(cores::applyAsDouble).toList(),
                cores.applyAsDouble(usage.gateway()),
                cores.applyAsDouble(usage.load()),
                CpuSet.allowed().size(),
                peakResidentBytes(nodes, 0, END),
                IntStream.range(0, (int) Math.ceil(durationS / 60))
                        .mapToObj(minute -> peakResidentBytes(nodes, minute * 60.0, (minute + 1) * 60.0))
                        .toList(),
                usage.gateway().peakResidentBytes(0, END),
                usage.load().peakResidentBytes(0, END),
                (double) diskBytes / replicas / report.figure(Figure.ACCEPTED),
                disk);
    }

    void print(PrintStream out) {
        out.printf(
                Locale.ROOT,
                """

                Costs (CPU from %.0f s to %.0f s)
                  Server CPU     %,.0f us a completed checkout, all replicas; cores by node: %s
                  Tools' CPU     gateway %.2f and load generator %.2f cores, of %d
                  Node memory    peak %,.0f MiB; by minute: %s
                  Tools' memory  gateway %,.0f MiB, load generator and audit %,.0f MiB
                  Disk           %,.0f bytes a checkout a replica; MiB on all nodes: %s
                """,
                cpuFromS,
                cpuToS,
                serverCpuUsPerCheckout,
                join(nodeCores.stream().map(cores -> String.format(Locale.ROOT, "%.2f", cores))),
                gatewayCores,
                loadCores,
                toolCpus,
                peakNodeRssBytes / MEBIBYTE,
                join(peakNodeRssBytesByMinute.stream().map(bytes -> "" + Math.round(bytes / MEBIBYTE))),
                peakGatewayRssBytes / MEBIBYTE,
                peakLoadRssBytes / MEBIBYTE,
                diskBytesPerCheckoutPerReplica,
                join(diskBytesByFolder.entrySet().stream()
                        .map(folder -> folder.getKey() + " " + Math.round(folder.getValue() / MEBIBYTE))));
    }

    private static long peakResidentBytes(Collection<UsageHistory> nodes, double fromSeconds, double toSeconds) {
        return nodes.stream()
                .mapToLong(node -> node.peakResidentBytes(fromSeconds, toSeconds))
                .max()
                .orElse(0);
    }

    /** Allocated bytes under each top-level name, summed over the nodes. du counts a hard-linked file once. */
    private static Map<String, Long> diskBytes(Collection<LocalNode> nodes) {
        Map<String, Long> bytes = new TreeMap<>();
        for (LocalNode node : nodes) {
            for (String line : Tools.run(
                            "du",
                            "--all",
                            "--max-depth=1",
                            "--block-size=1",
                            node.data().toString())
                    .split("\n")) {
                String[] sizeAndPath = line.split("\t", 2);
                Path path = Path.of(sizeAndPath[1]);
                if (!path.equals(node.data())) {
                    bytes.merge(path.getFileName().toString(), Long.parseLong(sizeAndPath[0]), Long::sum);
                }
            }
        }
        return bytes;
    }

    private static String join(Stream<String> items) {
        return String.join(", ", items.toList());
    }
}
