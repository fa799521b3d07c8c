package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.backoffice.reconcile.ShardStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.shard.ShardKinds;

/**
 * How far reconciliation has got, over all shards.
 *
 * @param lagMs every shard has, under its present leader, judged the feed up to this long ago
 */
public record Standing(long lagMs, long openPayoutBreaks) {

    public static void read(Exchange exchange, Consumer<Standing> then) {
        LogShard.hurry(exchange.reactor());
        AllShards all = new AllShards(exchange);
        List<Shard> shards = all.list();
        all.survey(new ReconcileQuery.Status(), answers -> {
            long lagMs = 0;
            long payoutBreaks = 0;

            for (int i = 0; i < shards.size(); i++) {
                ShardStatus status = ShardStatus.read(answers.get(i));
                lagMs = Math.max(lagMs, status.lagMs() == ShardStatus.UNKNOWN ? Long.MAX_VALUE : status.lagMs());

                payoutBreaks += shards.get(i).kind().equals(ShardKinds.LEDGER) ? status.openBreaks() : 0;
            }
            then.accept(new Standing(lagMs, payoutBreaks));
        });
    }
}
