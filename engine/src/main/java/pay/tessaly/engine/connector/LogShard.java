package pay.tessaly.engine.connector;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.shard.ShardKinds;

/**
 * Says where the {@link TransactionLog} is. Every shard keeps its position in that log, so a backup must copy the log last. Only a
 * checkout shard can come last, since the ledger must be no newer than they are.
 */
public final class LogShard {
    /** Starts the account of a connector, as the cluster's settings have it. */
    static final String ACCOUNT_PREFIX = "built-in:";

    private LogShard() {}

    public static Shard in(Placement placement) {
        return placement.shards(ShardKinds.CHECKOUT).getFirst();
    }

    /** Whether the cluster is bound to a connector's account. */
    public static boolean isInUse(Placement placement) {
        String account = GatewayAccounts.of(placement).accountAt(0);
        return account != null && account.startsWith(ACCOUNT_PREFIX);
    }

    /** For whoever waits until reconciliation has reached the present. An idle cluster may not look at its provider for ten minutes. */
    public static void hurry(Reactor reactor) {
        hint(reactor, false);
    }

    /** For an event of the provider's. Its transaction may be listed late, so the sweeps must go over this time too. */
    public static void expectNews(Reactor reactor) {
        hint(reactor, true);
    }

    /** Whether the log takes {@link LogMessage.Recheck}. */
    public static boolean canRecheck(Placement placement) {
        return isInUse(placement) && placement.featureLevel().atLeast(FeatureLevel.V0_8);
    }

    static void hint(Reactor reactor, boolean isBusy) {
        if (reactor.view().hasPlacement() && isInUse(reactor.view().newest())) {
            reactor.router().read(in(reactor.view().newest()).id(), new LogMessage.Hint(isBusy), 0, _ -> {});
        }
    }
}
