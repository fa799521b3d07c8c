package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Verdicts;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.HeldTax;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Verdict;

/** Asks the home shard for some of the {@link HeldTax}, with a fresh reading for as long as it wants one. */
record TaxWithdrawal(
        Exchange exchange, String currency, long amount, Function<HeldTax.Reading, FinanceCommand> command) {
    private static final long AGAIN_MS = 40;
    private static final long LIMIT_MS = 3000;

    /** @param then gets the home shard's last answer, with its verdict */
    void ask(Consumer<Answer> then) {
        ask(exchange.reactor().loop().nowMs() + LIMIT_MS, then);
    }

    private void ask(long endMs, Consumer<Answer> then) {
        readDelivered(delivered -> readCollected(
                endMs,
                collected -> exchange.commit(
                        Ledgers.home(exchange).id(),
                        Requesters.signWithRequest(
                                exchange,
                                new LedgerCommand.OfFinance(command.apply(new HeldTax.Reading(collected, delivered)))),
                        ok -> Verdicts.of(ok) != Verdict.OK,
                        answer -> {
                            if (Verdicts.of(answer) == Verdict.READ_AGAIN
                                    && exchange.reactor().loop().nowMs() < endMs) {
                                exchange.reactor()
                                        .loop()
                                        .schedule(AGAIN_MS, () -> exchange.run(() -> ask(endMs, then)));
                            } else {
                                then.accept(answer);
                            }
                        })));
    }

    private void readDelivered(LongConsumer then) {
        if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_5)) {
            Ledgers.askHome(exchange, Subject.DELIVERED_TAX_CLAIMS.of(currency), sum -> then.accept(sum.number()));
        } else {
            then.accept(0);
        }
    }

    /** A failure is saved for good, so none may rest on a reading that only might be too low. */
    private void readCollected(long endMs, Consumer<BigInteger> then) {
        readTotals(earlier -> readTotals(later -> {
            if (!HeldTax.leavesOpen(earlier, later, amount)) {
                then.accept(HeldTax.collected(earlier, later));
            } else if (exchange.reactor().loop().nowMs() < endMs) {
                readCollected(endMs, then);
            } else {
                throw Problem.unavailable("the tax that is held keeps changing around this amount; send it again");
            }
        }));
    }

    private void readTotals(Consumer<Totals> then) {
        BalanceRoutes.sumShards(
                exchange,
                new Query.ShardTotals(),
                byCurrency -> then.accept(byCurrency.getOrDefault(currency, Totals.ofAllAccounts())));
    }
}
