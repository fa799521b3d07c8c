package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.backoffice.payouts.OtherHoldings;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.statement.LedgerQuery;

/** What a payout run would pay, and whom one didn't. */
public final class RunReports {
    public static final List<Route> ROUTES = List.of(
            Route.searching("/v1/payout-run-preview", RunReports::preview),
            Route.searching("/v1/payout-runs/{id}/unpaid", UnpaidSellers::list));

    private RunReports() {}

    private static void preview(Exchange exchange) {
        String group = exchange.target().parameter("group");
        Terms terms = new Terms(
                Valid.currency("currency", exchange.target().parameter("currency")),
                minimum(exchange),
                GatewayNumber.BY_HASH,
                group == null ? "" : RunRoutes.group(exchange, group));

        List<Progress> steps = new ArrayList<>();
        Fanout.forEach(
                exchange.placement().shards(ShardKinds.LEDGER),
                (shard, done) -> previewFrom(new LedgerQuery.RunPreview(0, terms), exchange, shard, steps, done),
                () -> BalanceRoutes.sumShards(
                        exchange,
                        new Query.ShardTotals(),
                        byCurrency -> OtherHoldings.readAll(
                                exchange.reactor(),
                                terms.currency(),
                                held -> exchange.run(() -> exchange.json(200, json -> {
                                    Progress sum = Progress.sum(steps);
                                    RunRoutes.show(exchange, terms, json);
                                    RunRoutes.show("due", sum.of(Progress.Fate.PENDING), json);
                                    RunRoutes.show("held", sum.of(Progress.Fate.HELD), json);
                                    RunRoutes.show("in_debt", sum.of(Progress.Fate.IN_DEBT), json);
                                    showCover(
                                            sum.of(Progress.Fate.PENDING).amount(),
                                            byCurrency.getOrDefault(terms.currency(), Totals.ofAllAccounts()),
                                            held,
                                            json);
                                })))));
    }

    /** What a source has paid for a sale never reaches a gateway. Payouts and refunds that are under way have their share of it first, and a retired gateway pays nothing. */
    private static void showCover(BigInteger due, Totals totals, @Nullable Holdings held, JsonBuffer json) {
        if (held == null) {
            throw Problem.unavailable(OtherHoldings.UNKNOWN);
        }
        BigInteger available = GatewayFunds.available(totals)
                .subtract(BigInteger.valueOf(
                        held.retired().places().mapToLong(held::at).sum()));
        json.writeNumberProperty("available", available)
                .writeNumberProperty("pay_in", due.subtract(available).max(BigInteger.ZERO));
    }

    private static long minimum(Exchange exchange) {
        String text = exchange.target().parameter("minimum");
        if (text != null && (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > Split.MAX_AMOUNT)) {
            throw Problem.invalid("minimum", "must be a whole number from 0 to " + Split.MAX_AMOUNT);
        }
        return text == null ? 0 : Long.parseLong(text);
    }

    private static void previewFrom(
            LedgerQuery.RunPreview query, Exchange exchange, Shard shard, List<Progress> steps, Runnable done) {
        Ledgers.ask(exchange, shard, query, answer -> {
            Progress step = Progress.read(answer);
            steps.add(step);
            if (step.examined() < step.accounts()) {
                previewFrom(new LedgerQuery.RunPreview(step.examined(), query.terms()), exchange, shard, steps, done);
            } else {
                done.run();
            }
        });
    }
}
