package pay.tessaly.server.reconcile;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.server.api.Exchange;
import pay.tessaly.server.shard.Kinds;

/**
 * How far reconciliation has got, over all shards.
 *
 * @param caughtUp whether every shard has, under its present leader, judged the feed up to about now
 */
public record Standing(boolean caughtUp, long openPayoutBreaks) {
    private static final long MAX_LAG_MS = 60_000;

    public static void read(Exchange exchange, Consumer<Standing> then) {
        List<Shard> shards = Kinds.shards(exchange.placement());
        exchange.readEach(shards, new ReconcileQuery.Status(), answers -> {
            boolean caughtUp = true;
            long payoutBreaks = 0;
            for (int i = 0; i < shards.size(); i++) {
                ShardStatus status = ShardStatus.read(answers.get(i));
                caughtUp &= status.lagMs() != ShardStatus.UNKNOWN && status.lagMs() <= MAX_LAG_MS;
                payoutBreaks += shards.get(i).kind().equals(Kinds.LEDGER) ? status.openBreaks() : 0;
            }
            then.accept(new Standing(caughtUp, payoutBreaks));
        });
    }
}
