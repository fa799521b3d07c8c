package pay.tessaly.api.finance;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Target;
import pay.tessaly.api.Times;
import pay.tessaly.api.Valid;
import pay.tessaly.api.Views;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;
import pay.tessaly.money.statement.Statement;

/** A seller's balances, statement and payouts, and a checkout's entries. */
public final class StatementRoutes {
    public static final List<Route> ALL = List.of(
            new Route("GET", "/v1/sellers/{seller}/balances", Access.READ, StatementRoutes::balances),
            Route.listing("/v1/sellers/{seller}/statement", Ledgers.MAX_LIMIT, StatementRoutes::statement),
            Route.listing("/v1/sellers/{seller}/payouts", Ledgers.MAX_LIMIT, StatementRoutes::payouts),
            Route.searching("/v1/checkouts/{id}/entries", CheckoutEntries::serve));

    private record Balance(String currency, Totals totals) {}

    private StatementRoutes() {}

    private static void balances(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        Ledgers.ask(exchange, Ledgers.of(exchange, seller), new LedgerQuery.SellerBalances(seller), answer -> {
            List<Balance> balances =
                    answer.list(in -> new Balance(in.text(), Totals.ofSeller().load(in)));
            exchange.json(
                    200,
                    json -> Json.objects(
                            json.writeStringProperty("seller", seller),
                            "balances",
                            balances,
                            each -> StatementView.balances(
                                    each.totals, json.writeStringProperty("currency", each.currency))));
        });
    }

    private static void statement(Exchange exchange) {
        Target target = exchange.target();
        String seller = exchange.id(3, "seller");
        Span timesMs = Times.period(target);
        boolean csv = Ledgers.isSecond(target, "format", "json", "csv");
        boolean major = Csv.wantsMajorUnits(target, csv);
        long[] spans = Cursor.ofPage(exchange, 4).positions();
        var query = new LedgerQuery.StatementPage(
                seller,
                Valid.currency("currency", target.parameter("currency")),
                timesMs,
                new Span(spans[0], spans[1]),
                new Span(spans[2], spans[3]),
                Ledgers.limit(exchange),
                Ledgers.isSecond(target, "order", "oldest", "newest"));
        Shard shard = Ledgers.of(exchange, seller);
        Consumer<Boolean> answer = closed -> Ledgers.ask(exchange, shard, query, page -> {
            var view = new StatementView(exchange.placement(), shard.index(), query, Statement.read(page), closed);
            if (csv) {
                exchange.respond(view.csv(major));
            } else {
                exchange.json(200, view::json);
            }
        });
        PeriodClose.await(exchange, List.of(shard), timesMs.to(), closed -> {
            if (closed && !query.whole().equals(Span.UNSET)) {
                // The first page fixed the entries of all, and may have been read while more could be posted.
                var anew = new LedgerQuery.StatementPage(
                        seller, query.currency(), timesMs, Span.UNSET, Span.UNSET, 1, false);
                Ledgers.ask(
                        exchange,
                        shard,
                        anew,
                        first -> answer.accept(Statement.read(first).whole().equals(query.whole())));
            } else {
                answer.accept(closed);
            }
        });
    }

    private static void payouts(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                new LedgerQuery.Payouts(seller, Ledgers.after(exchange), Ledgers.limit(exchange)),
                page -> Ledgers.showPage(
                        exchange,
                        "payouts",
                        page,
                        in -> Payout.read(in.text(), in),
                        (payout, json) -> Views.payout(payout, GatewayRoster.of(exchange.placement()), json)));
    }
}
