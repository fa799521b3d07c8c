package pay.tessaly.backoffice.payouts;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.saga.Reply;

/** Reads what the other ledger shards have at each gateway, for one that is about to pay. Unless each of them tells, there is no sum. */
public final class OtherHoldings {
    public static final String UNKNOWN = "a ledger shard has yet to say what it has at each gateway";

    static final long PATIENCE_MS = 2000;
    private static final long ASK_AGAIN_MS = 100;

    private final Reactor reactor;
    private final FinanceQuery query;
    private final BiConsumer<Shard, Decoder> rest;
    private final Consumer<@Nullable Holdings> then;
    private Holdings sum;
    private int unanswered;

    /** @param rest gets what follows the holdings in each answer */
    OtherHoldings(
            Reactor reactor, FinanceQuery query, BiConsumer<Shard, Decoder> rest, Consumer<@Nullable Holdings> then) {
        this.reactor = reactor;
        this.query = query;
        this.rest = rest;
        this.then = then;
        sum = Holdings.zero(GatewayRoster.of(reactor.view().newest()).count());
    }

    /** Whether a payout has a choice of gateways. */
    static boolean matter(Placement placement) {
        return GatewayRoster.of(placement).count() > 1
                && placement.featureLevel().atLeast(FeatureLevel.V0_5);
    }

    /** For a reader that is no ledger shard. */
    public static void readAll(Reactor reactor, String currency, Consumer<@Nullable Holdings> then) {
        read(reactor, Shard.DIRECTORY_ID, currency, then);
    }

    /** @param then runs once, and at once if nobody need be asked. It gets null if the sum isn't known in time */
    static void read(Reactor reactor, int payingShard, String currency, Consumer<@Nullable Holdings> then) {
        if (matter(reactor.view().newest())) {
            new OtherHoldings(reactor, Subject.GATEWAY_FUNDS.of(currency), (_, _) -> {}, then).readBeside(payingShard);
        } else {
            then.accept(Holdings.NONE);
        }
    }

    void readBeside(int payingShard) {
        List<Shard> others = reactor.view().newest().shards(ShardKinds.LEDGER).stream()
                .filter(shard -> shard.id() != payingShard)
                .toList();
        unanswered = others.size() + 1;
        reactor.loop().schedule(PATIENCE_MS, this::giveUp);
        others.forEach(this::ask);
        countAnswer();
    }

    private void ask(Shard shard) {
        if (unanswered > 0) {
            reactor.router().read(shard.id(), new Query.OfFinance(query), 0, answer -> take(shard, answer));
        }
    }

    private void take(Shard shard, Answer answer) {
        if (answer instanceof Answer.Ok ok) {
            Decoder in = Reply.valueOf(ok.body());
            Holdings held = Holdings.read(in);
            if (held.gateways() > 0 || !reactor.view().newest().featureLevel().atLeast(FeatureLevel.V0_6)) {
                sum = sum.plus(held);
                rest.accept(shard, in);
                countAnswer();
                return;
            }
        }
        reactor.loop().schedule(ASK_AGAIN_MS, () -> ask(shard));
    }

    private void countAnswer() {
        if (--unanswered == 0) {
            then.accept(
                    sum.withRetired(GatewayRoster.of(reactor.view().newest()).retired()));
        }
    }

    private void giveUp() {
        if (unanswered > 0) {
            unanswered = 0;
            then.accept(null);
        }
    }
}
