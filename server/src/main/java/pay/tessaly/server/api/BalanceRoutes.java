package pay.tessaly.server.api;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.money.ledger.Account;
import pay.tessaly.money.ledger.Journal;
import pay.tessaly.money.ledger.Totals;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.shard.Kinds;
import pay.tessaly.server.shard.Query;

/** Balances. A platform account is the sum of every ledger shard's slice, each read linearizably. */
public final class BalanceRoutes {
    public static final List<Route> ALL = List.of(
            new Route("GET", "/v1/accounts/{name}", Route.Access.READ, BalanceRoutes::account),
            new Route("GET", "/v1/trial-balance", Route.Access.READ, BalanceRoutes::trialBalance));

    private BalanceRoutes() {}

    private static void account(Exchange exchange) {
        String name = exchange.target().segment(3);
        String[] parts = name.split(":");
        String seller = parts.length == 3 && Valid.isId(parts[1]) ? parts[1] : "?";
        Account account = Account.ALL.stream()
                .filter(each -> each.nameFor(seller).equals(name) && !name.contains("?"))
                .findFirst()
                .orElseThrow(() -> Problem.notFound("an account is one of "
                        + Account.ALL.stream().map(each -> each.nameFor("{id}")).toList()));
        String currency = Valid.currency("currency", exchange.target().parameter("currency"));
        Consumer<Totals> show = totals -> exchange.json(
                200,
                json -> json.writeStringProperty("account", name)
                        .writeStringProperty("currency", currency)
                        .writeNumberProperty("debits", totals.debits(account))
                        .writeNumberProperty("credits", totals.credits(account))
                        .writeNumberProperty("balance", totals.balance(account)));
        if (account.isPerSeller()) {
            exchange.read(
                    exchange.placement().owner(Kinds.LEDGER, seller),
                    new Query.SellerTotals(seller, currency),
                    answer -> show.accept(Totals.ofSeller().load(answer)));
        } else {
            sumShards(exchange, byCurrency -> show.accept(byCurrency.getOrDefault(currency, Totals.ofAllAccounts())));
        }
    }

    private static void trialBalance(Exchange exchange) {
        sumShards(
                exchange,
                byCurrency -> exchange.json(
                        200,
                        json -> Json.objects(
                                json,
                                "currencies",
                                byCurrency.entrySet(),
                                each -> json.writeStringProperty("currency", each.getKey())
                                        .writeNumberProperty("debits", sum(each.getValue()::debits))
                                        .writeNumberProperty("credits", sum(each.getValue()::credits)))));
    }

    private static BigInteger sum(Function<Account, BigInteger> side) {
        return Account.ALL.stream().map(side).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static void sumShards(Exchange exchange, Consumer<Map<String, Totals>> then) {
        exchange.readAll(Kinds.LEDGER, new Query.ShardTotals(), answers -> {
            Map<String, Totals> byCurrency = new TreeMap<>();
            answers.forEach(answer -> Journal.addTotals(answer, byCurrency));
            then.accept(byCurrency);
        });
    }
}
