package pay.tessaly.backoffice.payouts;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.LeaderTime;
import pay.tessaly.money.journal.GatewayChoice;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Reply;

/**
 * A place in the home shard's queue, from before a reading of the gateways' funds until the paying shard's leader has the payouts
 * that rely on it. Of two shards that want the same money, the later therefore sees the other's payout, or its place.
 *
 * <p>It serves only while a cluster that is being upgraded is below V0_7. From then on, payouts go by {@link Allowances}.
 */
public final class FundsTicket {
    private static final long POLL_MS = 20;

    /** The rest allows for clocks that run at different speeds. */
    private static final long TRUSTED_MS = FinanceQuery.PLACE_KEPT_MS * 9 / 10;

    private final Reactor reactor;
    private final int shard;
    private final String currency;
    private final long amount;
    private final String id;
    private final long giveUpMs;

    /** Until then, it has the place that it had when it last asked what is ahead. */
    private long keptUntilMs = Long.MIN_VALUE;

    public FundsTicket(Reactor reactor, int shard, String currency, long amount) {
        this.reactor = reactor;
        this.shard = shard;
        this.currency = currency;
        this.amount = amount;
        Placement placement = reactor.view().newest();
        boolean isNeeded = OtherHoldings.matter(placement)
                && placement.featureLevel().atLeast(FeatureLevel.V0_6)
                && placement.shards(ShardKinds.LEDGER).size() > 1;
        id = isNeeded ? Long.toHexString(reactor.loop().random().nextLong()) : "";
        giveUpMs = reactor.loop().nowMs() + OtherHoldings.PATIENCE_MS;
    }

    /**
     * For a single payout. It waits while those ahead may empty its gateway.
     *
     * @param then gets the payout with the other shards' holdings, or null if they aren't known in time
     */
    public void read(LedgerCommand.PayOut asked, Consumer<LedgerCommand.@Nullable PayOut> then) {
        if (id.isEmpty()) {
            readInTurn(asked.seller(), read -> then.accept(read == null ? null : asked.beside(read, null)));
            return;
        }
        reactor.router().read(shard, new Query.OfFinance(FinanceQuery.Subject.LEADER_TIME.of("")), 0, answer -> {
            if (answer instanceof Answer.Ok ok) {
                // The leader's clock is past this by now, so a deadline that is counted from it comes early.
                LeaderTime told = LeaderTime.read(Reply.valueOf(ok.body()));
                long toldMs = reactor.loop().nowMs();
                readInTurn(
                        asked.seller(),
                        read -> then.accept(read == null ? null : asked.beside(read, told.plus(keptUntilMs - toldMs))));
            } else {
                then.accept(null);
            }
        });
    }

    /** If not, another payout may have been let through that a reading lacks. */
    boolean hasKeptPlace() {
        return id.isEmpty() || reactor.loop().nowMs() < keptUntilMs;
    }

    private void readInTurn(String seller, Consumer<@Nullable Holdings> then) {
        ask(
                () -> then.accept(null),
                ahead -> OtherHoldings.read(reactor, shard, currency, elsewhere -> {
                    if (ahead == 0 || elsewhere == null) {
                        then.accept(elsewhere);
                    } else {
                        readUnlessContested(seller, elsewhere, ahead, then);
                    }
                }));
    }

    private void readUnlessContested(String seller, Holdings elsewhere, long ahead, Consumer<@Nullable Holdings> then) {
        reactor.router()
                .read(
                        shard,
                        new Query.OfFinance(FinanceQuery.Subject.FUNDS_FOR_SELLER.of(seller, currency)),
                        0,
                        answer -> {
                            Holdings safe = answer instanceof Answer.Ok ok
                                    ? unlessContested(Reply.valueOf(ok.body()), elsewhere, ahead)
                                    : null;
                            if (safe == null) {
                                reactor.loop().schedule(POLL_MS, () -> readInTurn(seller, then));
                            } else {
                                then.accept(safe);
                            }
                        });
    }

    /** The shard chooses again when it applies the payout, and must then prefer no gateway that those ahead may empty. */
    private @Nullable Holdings unlessContested(Decoder own, Holdings elsewhere, long ahead) {
        var choice = new GatewayChoice(Holdings.read(own), null, elsewhere, (int) own.number(), amount);
        int place = choice.fewestDraws().getFirst().place();
        if (choice.spareAt(place) < 0) {
            return elsewhere;
        }
        return choice.spareAt(place) < ahead ? null : elsewhere.lessBeside(place, ahead);
    }

    /** For a step of a run, whose amount isn't known beforehand. */
    void awaitFront(Runnable then, Runnable giveUp) {
        ask(giveUp, ahead -> {
            if (ahead == 0) {
                then.run();
            } else {
                reactor.loop().schedule(POLL_MS, () -> awaitFront(then, giveUp));
            }
        });
    }

    private void ask(Runnable giveUp, LongConsumer ahead) {
        if (id.isEmpty()) {
            ahead.accept(0);
            return;
        }
        long sentMs = reactor.loop().nowMs();
        send(amount, answer -> {
            if (answer instanceof Answer.Ok ok && reactor.loop().nowMs() < giveUpMs) {
                keptUntilMs = sentMs + TRUSTED_MS;
                ahead.accept(Reply.valueOf(ok.body()).number());
            } else {
                giveUp.run();
            }
        });
    }

    /** @param isOver whether no payout that relies on it can still reach a leader. If that stays unknown, the place lapses */
    public void leaveWhen(BooleanSupplier isOver) {
        if (id.isEmpty()) {
            return;
        }
        if (isOver.getAsBoolean()) {
            send(0, _ -> {});
        } else if (hasKeptPlace()) {
            reactor.loop().schedule(POLL_MS, () -> leaveWhen(isOver));
        }
    }

    private void send(long wanted, Consumer<Answer> then) {
        int home = reactor.view()
                .newest()
                .shards(ShardKinds.LEDGER)
                .get(Finance.HOME)
                .id();
        reactor.router().read(home, new Query.OfFinance(FinanceQuery.queue(id, currency, wanted)), 0, then);
    }
}
