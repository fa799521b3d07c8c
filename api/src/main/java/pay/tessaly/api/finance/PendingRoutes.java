package pay.tessaly.api.finance;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.Positions;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.statement.LedgerQuery;

/** The funds of legs that aren't payable at once. They are kept by the seller's ledger shard. */
public final class PendingRoutes {
    private static final String LEG = "/v1/checkouts/{id}/legs/{seller}";

    public static final List<Route> ALL = List.of(
            new Route("POST", LEG + "/release", Access.CHECKOUT, PendingRoutes::release)
                    .judging("id", "seller")
                    .that(Trait.CHECKS_AMOUNT),
            new Route("GET", LEG + "/funds", Access.READ, PendingRoutes::read).alsoFor(Scope.CHECKOUT),
            Route.listing("/v1/sellers/{seller}/pending-funds", Ledgers.MAX_LIMIT, PendingRoutes::list));

    private static final String UNTOLD = "the release is on its way to its checkout's shard; send it again";

    private PendingRoutes() {}

    private static void release(Exchange exchange) {
        String id = exchange.id(3, "id");
        String seller = exchange.id(5, "seller");

        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, id),
                new Query.Find(id, Query.Until.KNOWN, 0),
                found -> {
                    Checkout checkout = Checkout.read(id, found);
                    requireDeferredSale(checkout, seller);
                    exchange.key()
                            .limits()
                            .require(
                                    checkout.order().currency(),
                                    checkout.sold(checkout.order().legOf(seller))
                                            .split()
                                            .amount());
                    exchange.write(
                            Ledgers.of(exchange, seller),
                            Requesters.signUnlessBy(
                                    checkout.requester().key(),
                                    exchange,
                                    new LedgerCommand.Release(
                                            id, seller, hasPlainLegs(exchange) ? checkout.createdAtMs() : 0)),
                            answer -> {
                                if (!answer.flag()) {
                                    // An earlier copy of the command may yet arrive behind the sale.
                                    throw new Problem(
                                            504,
                                            "outcome_unknown",
                                            "the leg's sale is on its way to the ledger; send it again");
                                }
                                showOnceTold(exchange, answer, new Problem(504, "outcome_unknown", UNTOLD));
                            });
                });
    }

    private static void requireDeferredSale(Checkout checkout, String seller) {
        int leg = checkout.order().legOf(seller);
        if (leg < 0) {
            throw Problem.notFound("the seller has no leg in this checkout");
        }
        if (checkout.order().deferral(leg) == null) {
            throw new Problem(409, "not_deferred", "this leg's funds are payable from its sale on");
        }
        if (!checkout.isSold(leg, FeatureLevel.V0_3)) {
            throw new Problem(409, "not_sold", "this leg has no sale, so it has no funds to release");
        }
    }

    private static void read(Exchange exchange) {
        String seller = exchange.id(5, "seller");
        String id = exchange.id(3, "id");
        String preview = exchange.target().parameter("preview");
        if (preview != null && !preview.equals("release")) {
            throw Problem.invalid("preview", "must be release, or be left out");
        }

        LongConsumer ask = placedAtMs -> Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                new LedgerQuery.FundsOf(id, seller, placedAtMs),
                answer -> showOnceTold(exchange, answer, Problem.unavailable(UNTOLD)));
        if (hasPlainLegs(exchange)) {
            exchange.read(
                    exchange.placement().owner(ShardKinds.CHECKOUT, id),
                    new Query.Find(id, Query.Until.NOW, 0),
                    found -> ask.accept(Checkout.read(id, found).createdAtMs()));
        } else {
            ask.accept(0);
        }
    }

    /** The ledger finds those only by the time at which their checkout was placed. */
    private static boolean hasPlainLegs(Exchange exchange) {
        return exchange.placement().featureLevel().atLeast(FeatureLevel.V0_7);
    }

    /** The feed has every outcome that a client has been shown, so a release that is still on its way there is taken along first. */
    private static void showOnceTold(Exchange exchange, Decoder shown, Problem ifUntold) {
        Funds funds = Funds.read(shown);
        Runnable respond = () -> show(exchange, funds);
        if (shown.remaining() == 0) {
            respond.run();
            return;
        }
        int shard = exchange.placement()
                .owner(ShardKinds.CHECKOUT, funds.checkout())
                .id();
        exchange.reactor()
                .router()
                .write(
                        shard,
                        ReleaseEvents.announce(List.of(funds)),
                        answer -> exchange.run(() -> {
                            if (!(answer instanceof Answer.Ok ok
                                    && Reply.valueOf(ok.body())
                                            .list(Decoder::flag)
                                            .getFirst())) {
                                throw ifUntold;
                            }
                            respond.run();
                        }));
    }

    private static void show(Exchange exchange, Funds funds) {
        boolean isPreview = "release".equals(exchange.target().parameter("preview"));
        if (isPreview
                && funds.isPending()
                && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            Ledgers.ask(
                    exchange,
                    Ledgers.of(exchange, funds.seller()),
                    new LedgerQuery.ReserveShare(funds.seller(), funds.currency(), funds.amount()),
                    share -> exchange.json(
                            200, json -> view(funds, json.writeNumberProperty("to_reserve", share.number()))));
        } else {
            exchange.json(200, json -> view(funds, json));
        }
    }

    private static void list(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        var from = new Positions(
                Arrays.stream(Cursor.ofPage(exchange).positions()).boxed().toList());
        var query = new LedgerQuery.PendingLegs(seller, from, Ledgers.limit(exchange));

        Ledgers.ask(
                exchange,
                Ledgers.of(exchange, seller),
                query,
                page -> exchange.json(200, json -> {
                    Json.objects(json, "funds", page.list(Funds::read), funds -> view(funds, json));
                    long[] next = Positions.read(page).all().stream()
                            .mapToLong(Long::longValue)
                            .toArray();
                    Ledgers.next(next.length == 0 ? "" : new Cursor(0, next).text(exchange.placement()), json);
                }));
    }

    public static void view(Funds funds, JsonBuffer json) {
        json.writeStringProperty("checkout", funds.checkout())
                .writeStringProperty("seller", funds.seller())
                .writeStringProperty("status", funds.isPending() ? "pending" : "released")
                .writeStringProperty("currency", funds.currency())
                .writeNumberProperty("amount", funds.amount());
        if (funds.deferral().hasTime()) {
            json.writeStringProperty("payable_at", Json.time(funds.deferral().payableAtMs()));
        }
        json.writeStringProperty("created_at", Json.time(funds.createdAtMs()));
        if (!funds.isPending()) {
            json.writeStringProperty("released_at", Json.time(funds.releasedAtMs()))
                    .writeStringProperty(
                            "released_by", funds.state() == Funds.State.RELEASED_BY_CALL ? "call" : "time");
        }
    }
}
