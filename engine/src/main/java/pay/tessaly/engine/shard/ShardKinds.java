package pay.tessaly.engine.shard;

import java.util.List;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.plan.SplitPlanner;
import pay.tessaly.money.saga.OperationRef;

/** The two kinds of shard. Their names are also the roles that a node can have. */
public final class ShardKinds {
    public static final String CHECKOUT = "orchestrator";
    public static final String LEDGER = "ledger";
    public static final List<String> ALL = List.of(CHECKOUT, LEDGER);

    /** Ledger shards stay few, so that outbox batches stay full and platform balances cheap to read. */
    private static final int FEW_LEDGER_SHARDS = 12;

    /** But many large nodes take a rate at which one of twelve, on a slow machine, falls behind. See journal/fan-in.md. */
    private static final int MANY_LEDGER_SHARDS = 48;

    private static final int MANY_NODES = 16;
    private static final int LARGE_NODE_CORES = 4;

    private static final int MAX_CHECKOUT_SHARDS = 2048;

    public static final List<SplitPlanner.Kind> SPLITTABLE =
            List.of(new SplitPlanner.Kind(CHECKOUT, MAX_CHECKOUT_SHARDS));

    private ShardKinds() {}

    /**
     * A count of 0 is chosen to suit the nodes.
     *
     * @param cores of one of them
     */
    public static Founding founding(
            int nodes, int cores, Founding.Replicas replicas, int checkoutShards, int ledgerShards) {
        int mostLedgerShards =
                nodes >= MANY_NODES && cores >= LARGE_NODE_CORES ? MANY_LEDGER_SHARDS : FEW_LEDGER_SHARDS;
        return new Founding(
                nodes,
                replicas,
                List.of(
                        new Founding.Kind(CHECKOUT, checkoutShards, MAX_CHECKOUT_SHARDS),
                        new Founding.Kind(LEDGER, ledgerShards, mostLedgerShards)));
    }

    /** The kind of shard whose saga makes this operation. */
    public static String of(OperationRef ref) {
        return of(ref.kind());
    }

    public static String of(OperationRef.Kind kind) {
        return kind == OperationRef.Kind.PAYOUT ? LEDGER : CHECKOUT;
    }

    /** Every working checkout and ledger shard, in the order of their ids. */
    public static List<Shard> shards(Placement placement) {
        return placement.workingShards().stream()
                .filter(shard -> ALL.contains(shard.kind()))
                .toList();
    }
}
