package pay.tessaly.cli.local;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.Founding.Shape;
import picocli.CommandLine.Option;

/** The shard counts of a new cluster. */
public final class ShardOptions {
    @Option(names = "--checkout-shards", paramLabel = "N", description = "Default: chosen to suit the cluster.")
    private @Nullable Integer checkoutShards;

    @Option(names = "--ledger-shards", paramLabel = "N", description = "Default: chosen to suit the cluster.")
    private @Nullable Integer ledgerShards;

    public Shape shape(int nodes) {
        return new Shape(nodes, checkoutShards, ledgerShards);
    }
}
