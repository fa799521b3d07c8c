package pay.tessaly.cli.local;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.Founding.Shape;
import picocli.CommandLine.Option;

/** The shard and replica counts of a new cluster. */
public final class ShardOptions {
    @Option(
            names = "--checkout-shards",
            paramLabel = "N",
            description = "Default: chosen to suit the cluster, and split as it grows.")
    private @Nullable Integer checkoutShards;

    @Option(names = "--ledger-shards", paramLabel = "N", description = "Default: chosen to suit the cluster.")
    private @Nullable Integer ledgerShards;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "Of each shard, for good. Three survive the loss of one node, and five of two. "
                    + "Default: 5 if five nodes have each role, but 3 for bench.")
    private @Nullable Integer replicas;

    @Option(
            names = "--directory-replicas",
            paramLabel = "3|5",
            description = "The cluster can never shrink to fewer nodes. Default: 5, from five nodes up.")
    private @Nullable Integer directoryReplicas;

    public Shape shape(int nodes) {
        return new Shape(nodes, checkoutShards, ledgerShards, replicas, directoryReplicas);
    }
}
