package pay.tessaly.api.finance;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.api.SeenVersion;
import pay.tessaly.api.backup.RestoreHolds;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.finance.Hold;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Origin;

/** Holds on payouts. The calls for one seller and for all differ only in their path. */
public record HoldRoutes(boolean forAll) {
    public static final List<Route> ALL = Stream.of(true, false)
            .flatMap(forAll -> new HoldRoutes(forAll).routes())
            .toList();

    private Stream<Route> routes() {
        String holds = forAll ? "/v1/payout-holds" : "/v1/sellers/{seller}/payout-holds";
        return Stream.of(
                new Route("PUT", holds + "/{id}", Access.FINANCE, this::place)
                        .alsoFor(Scope.PAYOUTS, Scope.ADJUSTMENTS)
                        .judging("seller", "id", "reason")
                        .that(Trait.MOVES_NO_MONEY),
                new Route("DELETE", holds + "/{id}", Access.FINANCE, this::release)
                        .judging("seller", "id")
                        .alsoFor(Scope.PAYOUTS)
                        .that(Trait.CHECKS_ALLOWANCE),
                new Route("GET", holds + "/{id}", Access.READ, this::read),
                new Route("GET", holds, Access.READ, this::list));
    }

    private void place(Exchange exchange) {
        String reason = Ledgers.reason(exchange.body(Set.of("reason")));
        var place = new FinanceCommand.PlaceHold(seller(exchange), id(exchange), reason, exchange.keyName());
        Ledgers.checkTexts(
                exchange,
                shard(exchange),
                Subject.HOLD,
                place.seller(),
                place.id(),
                reason,
                saved -> Hold.read(saved).reason(),
                () -> write(exchange, place));
    }

    private void release(Exchange exchange) {
        FinanceQuery find = Subject.HOLD.of(seller(exchange), id(exchange));
        if (SeenVersion.isMissing(exchange)) {
            // An id is never used again, so a release that is sent once its hold exists can meet no later one.
            Ledgers.ask(exchange, shard(exchange), find, _ -> SeenVersion.require(exchange));
            return;
        }
        Origin origin = Origin.by(Requesters.of(exchange))
                .readableAt(exchange.placement().featureLevel());
        var release = new FinanceCommand.ReleaseHold(seller(exchange), id(exchange), origin);
        Ledgers.screenNames(
                exchange,
                shard(exchange),
                find,
                List.of(release.seller(), release.id()),
                () -> RestoreHolds.requireBooked(
                        exchange,
                        release.seller(),
                        release.id(),
                        () -> onceAllowed(exchange, find, () -> write(exchange, release))));
    }

    private void onceAllowed(Exchange exchange, FinanceQuery find, Runnable then) {
        if (!Allowance.applies(exchange)) {
            then.run();
            return;
        }
        Ledgers.ask(exchange, shard(exchange), find, hold -> {
            if (Hold.read(hold).released()) {
                then.run();
            } else {
                // A hold in force has only one version, since its id is never used again.
                new Allowance(exchange, shard(exchange)).checkReplacing(1, "", 0, then);
            }
        });
    }

    private void write(Exchange exchange, FinanceCommand command) {
        Ledgers.write(exchange, shard(exchange), command, answer -> {
            Hold hold = Hold.read(answer);
            if (hold.released() && command instanceof FinanceCommand.PlaceHold) {
                throw new Problem(
                        409, "already_released", "the hold with this id was released; a new one needs a new id");
            }
            if (forAll && hold.released()) {
                // A copy from here could overtake the cancel of a run that the hold keeps waiting.
                NoticeWait.await(exchange, () -> exchange.json(200, json -> show(hold, json)));
            } else if (forAll) {
                copyToAll(exchange, hold);
            } else {
                exchange.json(200, json -> show(hold, json));
            }
        });
    }

    /** The home shard would spread it anyway. Doing so here too means that a 200 says: it is in force everywhere. */
    private static void copyToAll(Exchange exchange, Hold hold) {
        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        var copy = new LedgerCommand.OfFinance(new FinanceCommand.CopyHold(hold));
        int[] unanswered = {shards.size()};
        for (Shard shard : shards) {
            exchange.commit(shard.id(), copy, _ -> false, answer -> {
                Exchange.body(answer);
                if (--unanswered[0] == 0) {
                    exchange.json(200, json -> show(hold, json));
                }
            });
        }
    }

    private void read(Exchange exchange) {
        Ledgers.ask(
                exchange,
                shard(exchange),
                Subject.HOLD.of(seller(exchange), id(exchange)),
                answer -> exchange.json(200, json -> show(Hold.read(answer), json)));
    }

    private void list(Exchange exchange) {
        Ledgers.ask(
                exchange,
                shard(exchange),
                Subject.HOLDS.of(seller(exchange), ""),
                answer -> exchange.json(
                        200, json -> Json.objects(json, "holds", answer.list(Hold::read), hold -> show(hold, json))));
    }

    public static void show(Hold hold, JsonBuffer json) {
        json.writeStringProperty("id", hold.id())
                .writeStringProperty("status", hold.released() ? "released" : "active")
                .writeNumberProperty("version", hold.released() ? 2 : 1);
        Json.optional(json, "seller", hold.seller());
        json.writeStringProperty("reason", hold.reason())
                .writeStringProperty("key", hold.keyName())
                .writeStringProperty("created_at", Json.time(hold.createdAtMs()));
        Hold.Release release = hold.release();
        if (release != null && !release.equals(Hold.Release.UNRECORDED)) {
            Json.optional(json, "released_by", release.keyName());
            json.writeStringProperty("released_at", Json.time(release.atMs()));
        }
    }

    private String seller(Exchange exchange) {
        return forAll ? Hold.ALL_SELLERS : exchange.id(3, "seller");
    }

    private String id(Exchange exchange) {
        return exchange.id(forAll ? 3 : 5, "id");
    }

    private Shard shard(Exchange exchange) {
        return forAll ? Ledgers.home(exchange) : Ledgers.of(exchange, seller(exchange));
    }
}
