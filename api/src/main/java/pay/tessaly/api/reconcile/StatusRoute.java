package pay.tessaly.api.reconcile;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.backoffice.reconcile.ShardStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.connector.LogMessage;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.OldOperations;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.reconcile.Position;
import pay.tessaly.money.reconcile.Sums;
import tools.jackson.databind.node.ObjectNode;

/** Both sides' totals, summed over the shards. */
public final class StatusRoute {
    public static final Route ROUTE = new Route("GET", "/v1/reconciliation", Route.Access.READ, StatusRoute::handle);

    private static final String RECHECK = "recheck_ms";

    private StatusRoute() {}

    private static void handle(Exchange exchange) {
        if ("true".equals(exchange.target().parameter("refresh"))) {
            LogShard.hurry(exchange.reactor());
        }
        if (exchange.target().parameter(RECHECK) == null || !LogShard.canRecheck(exchange.placement())) {
            readAll(exchange, Long.MAX_VALUE);
        } else {
            exchange.read(
                    LogShard.in(exchange.placement()),
                    new LogMessage.Recheck(exchange.target().whole(RECHECK, 0, Integer.MAX_VALUE, 0)),
                    ended -> readAll(exchange, ended.number()));
        }
    }

    /**
     * The clearing account is read between two looks at the shards. If every shard rested at the same place both
     * times, nothing was in flight, and the account must equal the gateway's total.
     *
     * @param mostLagMs a shard that is further behind may lack what the recheck has found, so its lag counts as unknown
     */
    private static void readAll(Exchange exchange, long mostLagMs) {
        readShards(
                exchange,
                before -> exchange.readAll(ShardKinds.LEDGER, new Query.ShardTotals(), answers -> {
                    Map<String, Totals> accounts = new TreeMap<>();
                    answers.forEach(answer -> Journal.addTotals(answer, accounts));
                    if (places(before).contains(ShardStatus.UNKNOWN)) {
                        answer(exchange, before, accounts, false, mostLagMs);
                    } else {
                        readShards(
                                exchange,
                                after -> answer(
                                        exchange,
                                        after,
                                        accounts,
                                        places(before).equals(places(after)),
                                        mostLagMs));
                    }
                }));
    }

    /** The positions are read last, so that as a rule they cover every row that the shards have seen. */
    private static void answer(
            Exchange exchange, List<ShardStatus> shards, Map<String, Totals> accounts, boolean atRest, long mostLagMs) {
        Map<Integer, Position> positions = new TreeMap<>();
        Runnable respond = () -> {
            GatewayRoster roster = GatewayRoster.of(exchange.placement());
            var status = (ObjectNode)
                    Json.MAPPER.readTree(Json.object(json -> show(shards, accounts, atRest, positions, roster, json)));
            status.put("covers_late_failures", !OldOperations.areUnread(exchange.placement()));
            if (LogShard.canRecheck(exchange.placement())) {
                status.put("can_recheck", true);
            }
            if (status.path("lag_ms").asLong(0) > mostLagMs) {
                status.remove("lag_ms");
            }
            exchange.respond(new Response(200, Headers.JSON, Json.MAPPER.writeValueAsBytes(Assessment.addTo(status))));
        };
        List<Shard> readers = exchange.placement().shards(ShardKinds.LEDGER).stream()
                .limit(shards.getFirst().feeds().size())
                .toList();
        exchange.readEach(readers, new ReconcileQuery.Positions(), answers -> {
            answers.forEach(each -> each.list(in -> positions.put(in.count(), Position.read(in))));
            respond.run();
        });
    }

    private static void showPosition(Position position, JsonBuffer json) {
        Json.objects(
                json.writeNumberProperty("balances_up_to", position.seq()),
                "balances",
                position.net().currencies(),
                currency -> json.writeStringProperty("currency", currency)
                        .writeNumberProperty("amount", position.net().of(currency)));
    }

    private static List<Long> places(List<ShardStatus> shards) {
        return shards.stream().map(ShardStatus::restsAt).toList();
    }

    private static void readShards(Exchange exchange, Consumer<List<ShardStatus>> then) {
        new AllShards(exchange)
                .survey(
                        new ReconcileQuery.Status(),
                        answers -> then.accept(
                                answers.stream().map(ShardStatus::read).toList()));
    }

    private static void show(
            List<ShardStatus> shards,
            Map<String, Totals> accounts,
            boolean atRest,
            Map<Integer, Position> positions,
            GatewayRoster roster,
            JsonBuffer json) {
        Sums gateway = new Sums();
        Sums ledger = new Sums();
        accounts.keySet().forEach(currency -> gateway.add(currency, 0));
        for (ShardStatus shard : shards) {
            gateway.add(shard.atGateway());
            ledger.add(shard.inLedger());
        }
        ledger.currencies().forEach(currency -> gateway.add(currency, 0));
        Function<String, Totals> totals = currency -> accounts.getOrDefault(currency, Totals.ofAllAccounts());
        Function<String, BigInteger> clearing =
                currency -> totals.apply(currency).balance(Account.CLEARING).negate();
        boolean match = gateway.currencies().stream()
                .allMatch(currency -> gateway.of(currency).equals(ledger.of(currency))
                        && (!atRest || gateway.of(currency).equals(clearing.apply(currency))));
        json.writeBooleanProperty("totals_match", match)
                .writeNumberProperty(
                        "open_breaks",
                        shards.stream().mapToLong(ShardStatus::openBreaks).sum())
                .writeNumberProperty(
                        "matched",
                        shards.stream().mapToLong(ShardStatus::matched).sum())
                .writeNumberProperty(
                        "in_flight",
                        shards.stream().mapToLong(ShardStatus::waiting).sum())
                .writeBooleanProperty("at_rest", atRest);
        if (shards.stream().noneMatch(shard -> shard.lagMs() == ShardStatus.UNKNOWN)) {
            json.writeNumberProperty(
                    "lag_ms",
                    shards.stream().mapToLong(ShardStatus::lagMs).max().orElseThrow());
        }
        Json.objects(
                json,
                "currencies",
                gateway.currencies(),
                currency -> json.writeStringProperty("currency", currency)
                        .writeNumberProperty("gateway", gateway.of(currency))
                        .writeNumberProperty("ledger", ledger.of(currency))
                        .writeNumberProperty("clearing", clearing.apply(currency))
                        .writeNumberProperty("suspense", totals.apply(currency).balance(Account.SUSPENSE)));
        int gateways =
                shards.stream().mapToInt(shard -> shard.feeds().size()).min().orElseThrow();
        Json.objects(json, "feeds", IntStream.range(0, gateways).boxed().toList(), index -> {
            List<ShardStatus.Feed> seen =
                    shards.stream().map(shard -> shard.feeds().get(index)).toList();
            json.writeStringProperty("gateway", roster.nameAt(index));
            if (roster.isRetired(index)) {
                json.writeBooleanProperty("retired", true);
            }
            json.writeNumberProperty(
                    "position",
                    seen.stream().mapToLong(ShardStatus.Feed::position).min().orElseThrow());
            Json.optional(
                    json,
                    "problem",
                    seen.stream()
                            .map(ShardStatus.Feed::problem)
                            .max(Comparator.naturalOrder())
                            .orElseThrow());
            Position position = positions.get(index);
            if (position != null) {
                Sums besideFeed = new Sums();
                shards.stream()
                        .flatMap(shard ->
                                shard.besideFeeds().stream().skip(index).limit(1))
                        .forEach(besideFeed::add);
                showPosition(position.plus(position.seq(), besideFeed), json);
            }
        });
    }
}
