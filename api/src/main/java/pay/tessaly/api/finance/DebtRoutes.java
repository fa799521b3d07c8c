package pay.tessaly.api.finance;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Views;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.DebtSettlement;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Origin;

/** Repayments and write-offs of a seller's debt. Each is one entry, and the answer is that entry. */
public record DebtRoutes(EntryKind kind, FinanceQuery.Subject subject) {
    public static final List<Route> ALL = Stream.concat(
                    new DebtRoutes(EntryKind.DEBT_REPAID, FinanceQuery.Subject.REPAYMENT)
                            .at("/v1/sellers/{seller}/repayments/{id}"),
                    new DebtRoutes(EntryKind.DEBT_WRITTEN_OFF, FinanceQuery.Subject.WRITE_OFF)
                            .at("/v1/sellers/{seller}/write-offs/{id}"))
            .toList();

    private Stream<Route> at(String path) {
        return Stream.of(
                new Route("PUT", path, Route.Access.FINANCE, this::post)
                        .judging("seller", "reason")
                        .alsoFor(Scope.ADJUSTMENTS)
                        .that(Route.Trait.CHECKS_AMOUNT, Route.Trait.CHECKS_ALLOWANCE),
                new Route("GET", path, Route.Access.READ, this::read));
    }

    private void post(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String seller = exchange.id(3, "seller");
        String id = exchange.id(5, "id");
        Fields body = exchange.body(Set.of("currency", "amount", "reason"));
        String reason = Ledgers.reason(body);
        long amount = body.amount("amount");
        Entry entry = new Entry(kind, seller, body.currency("currency"), Split.whole(amount), "", id, "")
                .from(Origin.by(Requesters.of(exchange)));
        exchange.key().limits().require(entry.currency(), amount);
        Shard shard = Ledgers.of(exchange, seller);
        Runnable save = () -> Ledgers.write(
                exchange, shard, new FinanceCommand.SettleDebt(entry, reason), answer -> answer(exchange, answer));
        Ledgers.checkTexts(
                exchange,
                shard,
                subject,
                seller,
                id,
                reason,
                saved -> DebtSettlement.read(saved).reason(),
                () -> new Allowance(exchange, shard)
                        .checkIfNew(new Query.OfFinance(subject.of(seller, id)), entry.currency(), amount, save));
    }

    private void read(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String seller = exchange.id(3, "seller");
        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                subject.of(seller, exchange.id(5, "id")),
                answer -> answer(exchange, answer));
    }

    private static void answer(Exchange exchange, Decoder answer) {
        exchange.json(200, json -> show(DebtSettlement.read(answer), exchange.placement(), json));
    }

    public static void show(DebtSettlement settled, Placement placement, JsonBuffer json) {
        PlacedEntry placed = settled.placed();
        int ledgerShard =
                placement.owner(ShardKinds.LEDGER, placed.entry().seller()).index();
        Views.entry(ledgerShard, placed.position(), placed.posted(), GatewayRoster.of(placement), json);
        json.writeStringProperty("reason", settled.reason());
    }
}
