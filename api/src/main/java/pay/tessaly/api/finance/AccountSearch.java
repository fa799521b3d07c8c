package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.statement.AccountPage;
import pay.tessaly.money.statement.LedgerQuery;

/** One page of the sellers' balances, of those that are below zero, or of a run's payouts. It goes through the ledger shards' accounts in order. */
public final class AccountSearch<T> {
    public static final List<Route> ROUTES = List.of(
            Route.searching("/v1/sellers", exchange -> listBalances(exchange, false)),
            Route.searching("/v1/debts", exchange -> listBalances(exchange, true)),
            Route.searching("/v1/payout-runs/{id}/payouts", AccountSearch::listPayouts));

    /** After this long a page goes out as it is, even if it is empty. */
    private static final long PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final List<Shard> shards;
    private final String name;
    private final BiFunction<Integer, Integer, LedgerQuery> query;
    private final Function<Decoder, T> reader;
    private final BiConsumer<T, JsonBuffer> view;
    private final int limit;
    private final long startedMs;
    private final List<T> found = new ArrayList<>();
    private int shard;
    private int row;

    /** @param query asks from a row on, up to a limit. Its answer is a list, and then the next row or 0 */
    private AccountSearch(
            Exchange exchange,
            String name,
            BiFunction<Integer, Integer, LedgerQuery> query,
            Function<Decoder, T> reader,
            BiConsumer<T, JsonBuffer> view) {
        this.name = name;
        this.query = query;
        this.reader = reader;
        this.view = view;
        this.exchange = exchange;
        shards = exchange.placement().shards(ShardKinds.LEDGER);
        limit = Ledgers.limit(exchange);
        startedMs = exchange.reactor().loop().nowMs();
        long[] place = Cursor.ofPage(exchange, 2).positions();
        if (place[0] < 0 || place[0] >= shards.size() || place[1] < 0 || place[1] > Integer.MAX_VALUE) {
            throw Problem.invalid("after", "is not a cursor of this list");
        }
        shard = (int) place[0];
        row = (int) place[1];
    }

    private static void listBalances(Exchange exchange, boolean onlyInDebt) {
        String asked = exchange.target().parameter("currency");
        String currency = asked == null ? "" : Valid.currency("currency", asked);
        new AccountSearch<>(
                        exchange,
                        onlyInDebt ? "debts" : "balances",
                        (row, most) -> new LedgerQuery.Accounts(currency, onlyInDebt, row, most),
                        AccountPage.Row::read,
                        (account, json) -> show(account, onlyInDebt, json))
                .step();
    }

    private static void listPayouts(Exchange exchange) {

        Ledgers.askHome(exchange, FinanceQuery.Subject.RUN.of(exchange.id(3, "id")), answer -> {
            Run run = Run.read(answer);
            new AccountSearch<>(
                            exchange,
                            "payouts",
                            (row, most) -> new LedgerQuery.PayoutsOfRun(
                                    run.id(), run.terms().currency(), row, most),
                            in -> Payout.read(in.text(), in),
                            (payout, json) -> Views.payout(payout, GatewayRoster.of(exchange.placement()), json))
                    .step();
        });
    }

    private void step() {
        Ledgers.ask(exchange, shards.get(shard), query.apply(row, limit - found.size()), answer -> {
            found.addAll(answer.list(reader));
            row = answer.count();
            shard += row == 0 ? 1 : 0;
            boolean isLate = exchange.reactor().loop().nowMs() - startedMs > PATIENCE_MS;
            if (shard == shards.size() || found.size() >= limit || isLate) {
                show();
            } else {
                step();
            }
        });
    }

    private void show() {
        exchange.json(200, json -> {
            Json.objects(json, name, found, each -> view.accept(each, json));
            Ledgers.next(
                    shard == shards.size() ? "" : new Cursor(0, new long[] {shard, row}).text(exchange.placement()),
                    json);
        });
    }

    private static void show(AccountPage.Row account, boolean onlyInDebt, JsonBuffer json) {
        json.writeStringProperty("seller", account.seller()).writeStringProperty("currency", account.currency());
        if (onlyInDebt) {
            json.writeNumberProperty(
                            "owed", account.totals().balance(Account.PAYABLE).negate())
                    .writeNumberProperty("pending", account.totals().balance(Account.PENDING));
        } else {
            StatementView.balances(account.totals(), json);
        }
    }
}
