package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.statement.AccountPage;
import pay.tessaly.money.statement.LedgerQuery;

/** One page of the sellers' balances, or of those that are below zero. It goes through the ledger shards' accounts in order. */
public final class AccountSearch {
    public static final List<Route> ROUTES = List.of(
            Route.searching("/v1/sellers", exchange -> new AccountSearch(exchange, false).step()),
            Route.searching("/v1/debts", exchange -> new AccountSearch(exchange, true).step()));

    /** After this long a page goes out as it is, even if it is empty. */
    private static final long PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final List<Shard> shards;
    private final String currency;
    private final boolean onlyInDebt;
    private final int limit;
    private final long startedMs;
    private final List<AccountPage.Row> found = new ArrayList<>();
    private int shard;
    private int row;

    private AccountSearch(Exchange exchange, boolean onlyInDebt) {
        this.onlyInDebt = onlyInDebt;
        this.exchange = exchange;
        shards = exchange.placement().shards(ShardKinds.LEDGER);
        String asked = exchange.target().parameter("currency");
        currency = asked == null ? "" : Valid.currency("currency", asked);
        limit = Ledgers.limit(exchange);
        startedMs = exchange.reactor().loop().nowMs();
        long[] place = Cursor.ofPage(exchange, 2).positions();
        if (place[0] < 0 || place[0] >= shards.size() || place[1] < 0 || place[1] > Integer.MAX_VALUE) {
            throw Problem.invalid("after", "is not a cursor of this list");
        }
        shard = (int) place[0];
        row = (int) place[1];
    }

    private void step() {
        var query = new LedgerQuery.Accounts(currency, onlyInDebt, row, limit - found.size());
        Ledgers.ask(exchange, shards.get(shard), query, answer -> {
            AccountPage page = AccountPage.read(answer);
            found.addAll(page.found());
            row = page.nextRow();
            shard += row == 0 ? 1 : 0;
            boolean isLate = exchange.reactor().loop().nowMs() - startedMs > PATIENCE_MS;
            if (shard == shards.size() || found.size() == limit || isLate) {
                show();
            } else {
                step();
            }
        });
    }

    private void show() {
        exchange.json(200, json -> {
            Json.objects(json, onlyInDebt ? "debts" : "balances", found, each -> show(each, json));
            Ledgers.next(
                    shard == shards.size() ? "" : new Cursor(0, new long[] {shard, row}).text(exchange.placement()),
                    json);
        });
    }

    private void show(AccountPage.Row account, JsonBuffer json) {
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
