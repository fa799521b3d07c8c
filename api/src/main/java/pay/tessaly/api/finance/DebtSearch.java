package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.statement.Debts;
import pay.tessaly.money.statement.LedgerQuery;

/** One page of the sellers whose payable balance is below zero. It goes through the ledger shards' accounts in order. */
public final class DebtSearch {
    public static final Route ROUTE =
            new Route("GET", "/v1/debts", Route.Access.READ, exchange -> new DebtSearch(exchange).step());

    /** After this long a page goes out as it is, even if it is empty. */
    private static final long PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final List<Shard> shards;
    private final String currency;
    private final int limit;
    private final long startedMs;
    private final List<Debts.Debt> found = new ArrayList<>();
    private int shard;
    private int row;

    private DebtSearch(Exchange exchange) {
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
        exchange.requireLevel(FeatureLevel.V0_3);
    }

    private void step() {
        var query = new LedgerQuery.InDebt(currency, row, limit - found.size());
        Ledgers.ask(exchange, shards.get(shard), query, answer -> {
            Debts debts = Debts.read(answer);
            found.addAll(debts.found());
            row = debts.nextRow();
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
            Json.objects(
                    json,
                    "debts",
                    found,
                    debt -> json.writeStringProperty("seller", debt.seller())
                            .writeStringProperty("currency", debt.currency())
                            .writeNumberProperty(
                                    "owed",
                                    debt.totals().balance(Account.PAYABLE).negate())
                            .writeNumberProperty("pending", debt.totals().balance(Account.PENDING)));
            Ledgers.next(
                    shard == shards.size() ? "" : new Cursor(0, new long[] {shard, row}).text(exchange.placement()),
                    json);
        });
    }
}
