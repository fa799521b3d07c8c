package pay.tessaly.backoffice.payouts;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.saga.Reply;

/** Reads what the other ledger shards have at each gateway, for one that is about to pay. A shard that is slow to answer is left out. */
public final class OtherHoldings {
    private static final long PATIENCE_MS = 500;

    private final Consumer<Holdings> then;
    private Holdings sum;
    private int unanswered;

    private OtherHoldings(GatewayRoster gateways, int shards, Consumer<Holdings> then) {
        this.then = then;
        sum = Holdings.zero(gateways.count()).withRetired(gateways.retired());
        unanswered = shards;
    }

    /** Whether a payout has a choice of gateways. */
    static boolean matter(Placement placement) {
        return GatewayRoster.of(placement).count() > 1
                && placement.featureLevel().atLeast(FeatureLevel.V0_5);
    }

    /** For a reader that is no ledger shard. */
    public static void readAll(Reactor reactor, String currency, Consumer<Holdings> then) {
        read(reactor, Shard.DIRECTORY_ID, currency, then);
    }

    /** @param then runs once, and at once if nobody need be asked */
    public static void read(Reactor reactor, int payingShard, String currency, Consumer<Holdings> then) {
        Placement placement = reactor.view().newest();
        if (!matter(placement)) {
            then.accept(Holdings.NONE);
            return;
        }
        List<Shard> others = placement.shards(ShardKinds.LEDGER).stream()
                .filter(shard -> shard.id() != payingShard)
                .toList();
        var reading = new OtherHoldings(GatewayRoster.of(placement), others.size(), then);
        if (others.isEmpty()) {
            then.accept(reading.sum);
            return;
        }
        Query query = new Query.OfFinance(Subject.GATEWAY_FUNDS.of(currency));
        reactor.loop().schedule(PATIENCE_MS, reading::giveUp);
        others.forEach(shard -> reactor.router().read(shard.id(), query, 0, reading::take));
    }

    private void take(Answer answer) {
        if (answer instanceof Answer.Ok ok) {
            sum = sum.plus(Holdings.read(Reply.valueOf(ok.body())));
        }
        if (--unanswered == 0) {
            then.accept(sum);
        }
    }

    private void giveUp() {
        if (unanswered > 0) {
            unanswered = 0;
            then.accept(sum);
        }
    }
}
