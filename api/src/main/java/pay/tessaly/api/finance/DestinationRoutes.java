package pay.tessaly.api.finance;

import java.util.List;
import java.util.Set;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Verdicts;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.ledger.Destination;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.money.statement.LedgerQuery;

/**
 * Where a seller's payouts go. Even the first one directs all that they have earned, so a key with a limit on its amounts can't set
 * it, and one with an allowance needs approval.
 */
public final class DestinationRoutes {
    private static final String PATH = "/v1/sellers/{seller}/destination";

    public static final List<Route> ALL = List.of(
            new Route("PUT", PATH, Access.FINANCE, DestinationRoutes::set)
                    .alsoFor(Scope.PAYOUTS)
                    .that(Route.Trait.CHECKS_ALLOWANCE),
            new Route("GET", PATH, Access.READ, DestinationRoutes::read));

    private DestinationRoutes() {}

    private static void set(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String seller = exchange.id(3, "seller");
        Fields body = exchange.body(Set.of("account", "if_version"));
        var set = new LedgerCommand.SetDestination(
                seller, body.id("account"), body.whole("if_version", 0, Integer.MAX_VALUE, 0), exchange.keyName());
        Shard shard = Ledgers.of(exchange, seller);
        var find = new Query.OfLedger(new LedgerQuery.DestinationOf(seller));
        exchange.reactor()
                .router()
                .read(shard.id(), find, 0, answer -> exchange.run(() -> change(exchange, shard, set, answer)));
    }

    private static void change(Exchange exchange, Shard shard, LedgerCommand.SetDestination set, Answer found) {
        Destination known = Verdicts.of(found) == Verdict.NOT_FOUND ? null : Destination.read(Exchange.open(found));
        new VersionedChange(exchange, shard, set.ifVersion(), Verdict.DESTINATION_CHANGED)
                .make(
                        known == null ? 0 : known.version(),
                        known != null && known.account().equals(set.account()),
                        () -> show(exchange, set.seller(), Exchange.open(found)),
                        () -> exchange.write(
                                shard,
                                Requesters.signWithRequest(exchange, set),
                                saved -> show(exchange, set.seller(), saved)));
    }

    private static void read(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String seller = exchange.id(3, "seller");
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                new LedgerQuery.DestinationOf(seller),
                answer -> show(exchange, seller, answer));
    }

    private static void show(Exchange exchange, String seller, Decoder answer) {
        Destination destination = Destination.read(answer);
        exchange.json(
                200,
                json -> json.writeStringProperty("seller", seller)
                        .writeStringProperty("account", destination.account())
                        .writeNumberProperty("version", destination.version())
                        .writeStringProperty("key", destination.keyName())
                        .writeStringProperty("set_at", Json.time(destination.setAtMs())));
    }
}
