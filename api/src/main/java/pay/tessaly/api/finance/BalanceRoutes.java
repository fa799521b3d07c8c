package pay.tessaly.api.finance;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Times;
import pay.tessaly.api.Valid;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.statement.LedgerQuery;

/** Balances. A platform account is the sum of every ledger shard's slice, each read linearizably. */
public final class BalanceRoutes {
    public static final List<Route> ALL = List.of(
            new Route("GET", "/v1/accounts/{name}", Route.Access.READ, BalanceRoutes::account),
            new Route("GET", "/v1/trial-balance", Route.Access.READ, BalanceRoutes::trialBalance),
            new Route("GET", "/v1/ledger-summary", Route.Access.READ, exchange -> new LedgerSummary(exchange).run()));

    private BalanceRoutes() {}

    private static void account(Exchange exchange) {
        String name = exchange.target().segment(3);
        String[] parts = name.split(":");
        String id = parts.length == 3 ? parts[name.startsWith("seller:") ? 1 : 2] : "";
        GatewayEntry gateway = name.startsWith("gateway:") && name.matches("gateway:[^:]+:clearing")
                ? GatewayRoster.of(exchange.placement()).named(parts[1])
                : null;
        Account account = gateway != null
                ? Account.CLEARING
                : Account.ALL.stream()
                        .filter(each -> each.isPerSeller() == name.startsWith("seller:")
                                && each.nameFor(id).equals(name)
                                && (Ids.isValid(id) || !(each.isPerSeller() || each.isNamed())))
                        .findFirst()
                        .orElseThrow(() -> Problem.notFound("an account is one of "
                                + Account.ALL.stream()
                                        .map(each -> each.nameFor("{id}"))
                                        .toList() + ", or gateway:{name}:clearing for one of the gateways"));
        String currency = Valid.currency("currency", exchange.target().parameter("currency"));
        Consumer<Totals> show = totals -> exchange.json(
                200,
                json -> sides(
                        totals,
                        account,
                        json.writeStringProperty("account", name).writeStringProperty("currency", currency)));
        var row = new Query.SellerTotals(account.partyNamed(id), currency);
        if (gateway != null && GatewayRoster.of(exchange.placement()).count() > 1) {
            sumShardsAt(gateway.place(), exchange, currency, show);
        } else if (account.isPerSeller()) {
            exchange.read(
                    Ledgers.of(exchange, id),
                    row,
                    answer -> show.accept(Totals.ofSeller().load(answer)));
        } else if (account.isNamed()) {
            exchange.readAll(ShardKinds.LEDGER, row, answers -> {
                Totals sum = Totals.ofSeller();
                answers.forEach(answer -> sum.add(Totals.ofSeller().load(answer)));
                show.accept(sum);
            });
        } else {
            sumShards(
                    exchange,
                    new Query.ShardTotals(),
                    byCurrency -> show.accept(byCurrency.getOrDefault(currency, Totals.ofAllAccounts())));
        }
    }

    private static void sumShardsAt(int gateway, Exchange exchange, String currency, Consumer<Totals> then) {

        exchange.readAll(
                ShardKinds.LEDGER, new Query.OfFinance(FinanceQuery.Subject.GATEWAY_CLEARING.of(currency)), answers -> {
                    Totals sum = Totals.ofAllAccounts();
                    for (Decoder answer : answers) {
                        if (!answer.flag()) {
                            throw Problem.unavailable("the ledger is still sorting its older entries by gateway");
                        }
                        answer.list(from -> Totals.ofAllAccounts().load(from)).stream()
                                .skip(gateway)
                                .limit(1)
                                .forEach(sum::add);
                    }
                    then.accept(sum);
                });
    }

    private static void trialBalance(Exchange exchange) {
        String asOf = exchange.target().parameter("as_of");
        if (asOf == null) {
            trialBalance(exchange, new Query.ShardTotals());
            return;
        }
        long day = Times.pastDay("as_of", asOf, exchange.reactor().loop().wallMs());
        PeriodClose.await(
                exchange,
                exchange.placement().shards(ShardKinds.LEDGER),
                TimeUnit.DAYS.toMillis(day + 1),
                _ -> trialBalance(exchange, new Query.OfLedger(new LedgerQuery.TotalsAtEndOf(day))));
    }

    private static void trialBalance(Exchange exchange, Query totals) {
        sumShards(
                exchange,
                totals,
                byCurrency -> exchange.json(
                        200,
                        json -> Json.objects(
                                json,
                                "currencies",
                                byCurrency.entrySet(),
                                each -> byClass(
                                        each.getValue(), json.writeStringProperty("currency", each.getKey())))));
    }

    private static void byClass(Totals totals, JsonBuffer json) {
        json.writeNumberProperty("debits", sum(totals::debits)).writeNumberProperty("credits", sum(totals::credits));
        Json.objects(
                json,
                "accounts",
                Account.ALL,
                account -> sides(totals, account, json.writeStringProperty("account", account.nameFor("*"))));
    }

    private static void sides(Totals totals, Account account, JsonBuffer json) {
        json.writeNumberProperty("debits", totals.debits(account))
                .writeNumberProperty("credits", totals.credits(account))
                .writeNumberProperty("balance", totals.balance(account));
    }

    private static BigInteger sum(Function<Account, BigInteger> side) {
        return Account.ALL.stream().map(side).reduce(BigInteger.ZERO, BigInteger::add);
    }

    public static void sumShards(Exchange exchange, Query query, Consumer<Map<String, Totals>> then) {
        exchange.readAll(ShardKinds.LEDGER, query, answers -> {
            Map<String, Totals> byCurrency = new TreeMap<>();
            answers.forEach(answer -> Journal.addTotals(answer, byCurrency));
            then.accept(byCurrency);
        });
    }
}
