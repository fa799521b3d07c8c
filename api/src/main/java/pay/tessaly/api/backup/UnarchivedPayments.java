package pay.tessaly.api.backup;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.backoffice.reconcile.ShardStatus;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.connector.LogShard;

/**
 * Whether the gateways' feeds show payments that a standby's archive lacks. A store that was down can't know that its cluster was
 * told to go on without it.
 */
final class UnarchivedPayments {

    private static final long GIVEN_UP_AFTER_MS = 30_000;

    private long firstAskedMs;
    private boolean wasFenced;
    private long givenUpMs = Long.MIN_VALUE;

    /** By shard, for those that have judged those rows. A shard needn't do so again under its next leader. */
    private final Map<Integer, Boolean> verdicts = new ConcurrentHashMap<>();

    /**
     * It answers 503 until every row is judged that the feeds had when this node was first asked.
     *
     * @param isFenced whether the old nodes can add no more rows. What was found before that doesn't count
     * @param archiveEnd for the operator, who may have to decide without the feeds
     */
    void find(Exchange exchange, boolean isFenced, String archiveEnd, Consumer<Boolean> then) {
        long nowMs = exchange.reactor().loop().nowMs();
        LogShard.hurry(exchange.reactor());
        long askedForMs = askedForMs(nowMs, isFenced);
        AllShards all = new AllShards(exchange);
        AtomicLong rowsTaken = new AtomicLong();
        Fanout.forEach(
                unjudged(all),
                (shard, done) -> ask(all, shard, new ReconcileQuery.Status(), done, answer -> {
                    ShardStatus status = ShardStatus.read(answer);
                    status.feeds().stream()
                            .mapToLong(ShardStatus.Feed::position)
                            .filter(seq -> seq != Long.MAX_VALUE)
                            .forEach(rowsTaken::addAndGet);
                    if (status.lagMs() == ShardStatus.UNKNOWN || status.lagMs() > askedForMs) {
                        done.run();
                    } else {
                        ask(all, shard, new ReconcileQuery.HasUnarchived(), done, verdict -> {
                            verdicts.put(shard.id(), verdict.flag());
                            done.run();
                        });
                    }
                }),
                () -> {
                    if (!unjudged(all).isEmpty()) {
                        throw Problem.unavailable(
                                "the gateways' feeds are being compared with the archive (at step %d.%d); %s. If a feed is down, decide with `tpay promote --recover`, or `--no-recover --without-feeds`"
                                        .formatted(verdicts.size(), rowsTaken.get(), archiveEnd));
                    }
                    then.accept(verdicts.containsValue(true));
                });
    }

    /** A shard that refuses mustn't keep the others' verdicts from being noted. */
    private static void ask(AllShards all, Shard shard, Encodable query, Runnable ifRefused, Consumer<Decoder> then) {
        Exchange exchange = all.exchange();
        exchange.reactor()
                .router()
                .read(
                        shard.id(),
                        all.checked(query),
                        0,
                        answer -> exchange.run(
                                answer instanceof Answer.Ok ? () -> then.accept(Exchange.open(answer)) : ifRefused));
    }

    /** A promotion that was given up starts anew, since the feeds have gone on. */
    private synchronized long askedForMs(long nowMs, boolean isFenced) {
        if (nowMs >= givenUpMs || isFenced != wasFenced) {
            wasFenced = isFenced;
            firstAskedMs = nowMs;
            verdicts.clear();
        }
        givenUpMs = nowMs + GIVEN_UP_AFTER_MS;
        return nowMs - firstAskedMs;
    }

    /** A parent judges the rows of a child that is still filling. */
    private List<Shard> unjudged(AllShards all) {
        return all.list().stream()
                .filter(shard -> !all.isFilling(shard) && !verdicts.containsKey(shard.id()))
                .toList();
    }
}
