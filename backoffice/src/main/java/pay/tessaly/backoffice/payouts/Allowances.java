package pay.tessaly.backoffice.payouts;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Fanout;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.FundsSurvey;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Loans;
import pay.tessaly.money.journal.ShardFunds;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Reply;

/**
 * Reads the ledger shards' allowances in one currency, and arranges {@link Loans} for one that is about to pay. It keeps no state that
 * matters, so any node may do this, and may die at any step.
 */
public record Allowances(Reactor reactor, int shard, String currency) {
    private static final long ASK_AGAIN_MS = 100;

    /** Whether payouts that choose a gateway go by allowances. Before that, they go by a {@link FundsTicket}. */
    public static boolean apply(Placement placement) {
        return OtherHoldings.matter(placement) && placement.featureLevel().atLeast(FeatureLevel.V0_7);
    }

    /**
     * For a single payout, which the shard still refuses if another has spent the loan first.
     *
     * @param then gets what the other shards have, or null if that isn't known in time
     */
    public void provideFor(String seller, long amount, Consumer<@Nullable Holdings> then) {
        provideFor(seller, amount, reactor.loop().nowMs(), then);
    }

    private void provideFor(String seller, long amount, long sinceMs, Consumer<@Nullable Holdings> then) {
        survey(seller, survey -> {
            List<Draw> shortfall = survey == null ? List.of() : survey.shortfallOf(shard, amount);
            if (survey == null || shortfall.isEmpty() || reactor.loop().nowMs() - sinceMs > OtherHoldings.PATIENCE_MS) {
                then.accept(survey == null ? null : survey.beside(shard));
            } else {
                borrow(survey, shortfall, sinceMs, () -> provideFor(seller, amount, sinceMs, then));
            }
        });
    }

    /** @param then gets null unless every shard tells in time */
    void survey(String seller, Consumer<@Nullable FundsSurvey> then) {
        new Survey(seller, then).start();
    }

    /**
     * Tries once, and goes on whether or not it has worked. Two shards that are short may take each other's money, so each first
     * pauses at random, and the longer it has been trying, the longer.
     */
    void borrow(FundsSurvey survey, List<Draw> shortfall, long sinceMs, Runnable then) {
        long triedMs = Math.min(OtherHoldings.PATIENCE_MS, reactor.loop().nowMs() - sinceMs);
        List<FundsSurvey.Loan> undelivered = survey.undelivered();
        List<FundsSurvey.Loan> loans = shortfall.stream()
                .flatMap(each -> survey.loansFor(shard, each).stream())
                .toList();
        reactor.loop().schedule(1 + reactor.loop().random().nextLong(1 + triedMs / 2), () -> {
            if (undelivered.isEmpty()) {
                Fanout.forEach(loans, this::lend, then);
            } else {
                Fanout.forEach(undelivered, (loan, done) -> deliver(loan, loan.total(), done), then);
            }
        });
    }

    private void lend(FundsSurvey.Loan loan, Runnable then) {
        var asked = new Loans.Total(loan.borrower(), loan.gateway(), loan.total());
        write(loan.lender(), new FinanceCommand.Lend(clusterId(), currency, asked), answer -> {
            if (answer instanceof Answer.Ok ok) {
                deliver(loan, Reply.valueOf(ok.body()).number(), then);
            } else {
                then.run();
            }
        });
    }

    private void deliver(FundsSurvey.Loan loan, long committed, Runnable then) {
        var total = new Loans.Total(loan.lender(), loan.gateway(), committed);
        write(loan.borrower(), new FinanceCommand.TakeLoans(clusterId(), currency, List.of(total)), _ -> then.run());
    }

    private void write(int to, FinanceCommand command, Consumer<Answer> then) {
        reactor.router().write(to, new LedgerCommand.OfFinance(command), then);
    }

    private long clusterId() {
        return reactor.view().newest().clusterId();
    }

    private final class Survey {
        private final String seller;
        private final Consumer<@Nullable FundsSurvey> then;
        private final List<Shard> shards = reactor.view().newest().shards(ShardKinds.LEDGER);
        private final SortedMap<Integer, ShardFunds> told = new TreeMap<>();
        private boolean isOver;

        Survey(String seller, Consumer<@Nullable FundsSurvey> then) {
            this.seller = seller;
            this.then = then;
        }

        void start() {
            reactor.loop().schedule(OtherHoldings.PATIENCE_MS, () -> end(null));
            shards.forEach(each -> ask(each.id()));
        }

        private void ask(int asked) {
            if (!isOver) {
                var query = FinanceQuery.allowance(asked == shard ? seller : "", currency, clusterId());
                reactor.router().read(asked, new Query.OfFinance(query), 0, answer -> take(asked, answer));
            }
        }

        private void take(int asked, Answer answer) {
            ShardFunds funds = answer instanceof Answer.Ok ok ? ShardFunds.read(Reply.valueOf(ok.body())) : null;
            Runnable askAgain = () -> reactor.loop().schedule(ASK_AGAIN_MS, () -> ask(asked));
            if (funds == null || funds.slice().gateways() == 0) {
                askAgain.run();
            } else if (funds.hasForeignLoans()) {
                write(asked, new FinanceCommand.TakeLoans(clusterId(), currency, List.of()), _ -> askAgain.run());
            } else {
                told.put(asked, funds);
                if (told.size() == shards.size()) {
                    GatewayRoster roster = GatewayRoster.of(reactor.view().newest());
                    end(new FundsSurvey(told, roster.count(), roster.retired()));
                }
            }
        }

        private void end(@Nullable FundsSurvey survey) {
            if (!isOver) {
                isOver = true;
                then.accept(survey);
            }
        }
    }
}
