package pay.tessaly.api.finance;

import java.util.List;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Target;
import pay.tessaly.api.Valid;
import pay.tessaly.api.Views;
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
            new Route("GET", "/v1/sellers/{seller}/statement", Access.READ, StatementRoutes::statement),
            new Route("GET", "/v1/sellers/{seller}/payouts", Access.READ, StatementRoutes::payouts),
            new Route("GET", "/v1/checkouts/{id}/entries", Access.READ, CheckoutEntries::serve));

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
        boolean major = Ledgers.isSecond(target, "amounts", "minor", "major");
        if (major && !csv) {
            throw Problem.invalid("amounts", "may be major only with format=csv");
        }
        long[] spans = Cursor.ofPage(exchange, 4).positions();
        var query = new LedgerQuery.StatementPage(
                seller,
                Valid.currency("currency", target.parameter("currency")),
                timesMs,
                new Span(spans[0], spans[1]),
                new Span(spans[2], spans[3]),
                Ledgers.limit(exchange),
                Ledgers.isSecond(target, "order", "oldest", "newest"));
        PeriodClose.await(
                exchange,
                List.of(Ledgers.of(exchange, seller)),
                timesMs.to(),
                closed -> Ledgers.ask(exchange, Ledgers.of(exchange, seller), query, answer -> {
                    var view = new StatementView(
                            exchange.placement(),
                            Ledgers.of(exchange, seller).index(),
                            query,
                            Statement.read(answer),
                            closed);
                    if (csv) {
                        exchange.respond(view.csv(major));
                    } else {
                        exchange.json(200, view::json);
                    }
                }));
    }

    private static void payouts(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                new LedgerQuery.Payouts(seller, Ledgers.after(exchange), Ledgers.limit(exchange)),
                page -> Ledgers.showPage(exchange, "payouts", page, in -> Payout.read(in.text(), in), Views::payout));
    }
}
