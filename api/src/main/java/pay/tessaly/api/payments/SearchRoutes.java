package pay.tessaly.api.payments;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.LateFailures;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Valid;
import pay.tessaly.api.Views;
import pay.tessaly.backoffice.search.Term;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.statement.LedgerQuery;

/** The calls that an index answers. */
public final class SearchRoutes {
    public static final List<Route> ALL = List.of(
            Route.searching("/v1/search/checkouts", SearchRoutes::checkouts).alsoFor(Scope.SUPPORT),
            new Route("GET", "/v1/search/payouts", Route.Access.READ, SearchRoutes::payouts),
            Route.listing("/v1/checkouts/{id}/refunds", OrderSearch.MAX_LIMIT, SearchRoutes::refunds)
                    .alsoFor(Scope.CHECKOUT, Scope.SUPPORT));

    /** An id is unique at its gateway, so this is more than there can be. */
    private static final int MAX_PAYOUTS_A_SHARD = 100;

    private SearchRoutes() {}

    private static void checkouts(Exchange exchange) {
        String shopper = exchange.target().parameter("shopper");
        String operation = exchange.target().parameter("gateway_operation");
        if (shopper != null && operation == null) {
            byShopper(exchange, Valid.id("shopper", shopper));
        } else if (shopper == null && operation != null && !operation.isEmpty()) {
            byOperation(exchange, operation);
        } else {
            throw Problem.invalid("shopper", "or gateway_operation must be given, and not both");
        }
    }

    private static void byShopper(Exchange exchange, String shopper) {
        new OrderSearch(exchange, shards(exchange), new Term(Term.Field.SHOPPER, shopper))
                .run(page -> show(exchange, page));
    }

    /** Pending calls are asked for first, so that one which ends meanwhile is in the index. Several records of one checkout may have the operation. */
    private static void byOperation(Exchange exchange, String operation) {
        List<Shard> shards = shards(exchange);
        boolean asksPending = exchange.target().parameter("after") == null;
        exchange.readEach(
                asksPending ? shards : List.of(),
                new Query.Inspect(new InspectionQuery.PendingAs(operation)),
                answers -> {
                    List<String> pending = answers.stream()
                            .flatMap(each -> each.list(Decoder::text).stream())
                            .toList();
                    new OrderSearch(exchange, shards, new Term(Term.Field.OPERATION, operation))
                            .run(page -> showCurrent(
                                    exchange,
                                    Stream.concat(
                                                    pending.stream(),
                                                    page.sagas().stream().map(Saga::key))
                                            .distinct()
                                            .toList(),
                                    new ArrayList<>(),
                                    page));
                });
    }

    private static void showCurrent(Exchange exchange, List<String> ids, List<Saga> read, OrderSearch.Page page) {
        if (read.size() == ids.size()) {
            show(exchange, new OrderSearch.Page(read, page.next(), page.isComplete()));
            return;
        }
        String id = ids.get(read.size());
        exchange.read(ownerOf(exchange, id), new Query.Find(id, Query.Until.NOW, 0), answer -> {
            read.add(Checkout.read(id, answer));
            showCurrent(exchange, ids, read, page);
        });
    }

    private static void show(Exchange exchange, OrderSearch.Page page) {
        exchange.json(200, json -> {
            Json.objects(
                    json,
                    "checkouts",
                    page.sagas(),
                    each -> Views.foundCheckoutFor(exchange).accept((Checkout) each, json));
            page.writePaging(json.writeBooleanProperty("complete", page.isComplete()));
        });
    }

    private static void payouts(Exchange exchange) {
        String operation = exchange.target().parameter("gateway_operation");
        if (operation == null || operation.isEmpty()) {
            throw Problem.invalid("gateway_operation", "is missing");
        }

        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        Map<String, Payout> found = new LinkedHashMap<>();
        Consumer<List<Decoder>> take = answers -> answers.forEach(
                answer -> answer.list(in -> Payout.read(in.text(), in)).forEach(each -> found.put(each.key(), each)));
        exchange.readEach(shards, new Query.Inspect(new InspectionQuery.PendingAs(operation)), pending -> {
            take.accept(pending);
            var ended = new Query.OfLedger(new LedgerQuery.PayoutsWith(operation, MAX_PAYOUTS_A_SHARD));
            exchange.survey(
                    shards,
                    ended,
                    take.andThen(rests -> requireWholeIndex(found.isEmpty() ? rests : List.of()))
                            .andThen(_ -> exchange.json(
                                    200,
                                    json -> Json.objects(
                                            json,
                                            "payouts",
                                            found.values(),
                                            each -> Views.payout(
                                                    each, GatewayRoster.of(exchange.placement()), json)))));
        });
    }

    private static void requireWholeIndex(List<Decoder> afterPayouts) {
        for (Decoder rest : afterPayouts) {
            rest.number();
            if (rest.remaining() > 0 && rest.flag()) {
                throw Problem.unavailable("the payouts from before release 0.5 are still being indexed");
            }
        }
    }

    /** Unlike a search, this list never leaves out a refund that a client has been told of. */
    private static void refunds(Exchange exchange) {
        String id = exchange.id(3, "id");

        exchange.read(ownerOf(exchange, id), new Query.Find(id, Query.Until.NOW, 0), _ -> {
            Shard owner = ownerOf(exchange, id);
            new OrderSearch(exchange, List.of(owner), new Term(Term.Field.REFUNDS_OF, id)).run(page -> {
                if (!page.isComplete()) {
                    throw Problem.unavailable("the search index of this checkout's shard is catching up");
                }
                showRefunds(exchange, id, page);
            });
        });
    }

    private static void showRefunds(Exchange exchange, String checkout, OrderSearch.Page page) {
        List<Refund> refunds = page.sagas().stream().map(Refund.class::cast).toList();
        LateFailures.read(
                exchange,
                checkout,
                refunds.stream().map(Refund::step),
                failed -> exchange.json(200, json -> {
                    Json.objects(json, "refunds", refunds, each -> {
                        Views.refund(each, json);
                        failed.mark(each.step(), json);
                    });
                    page.writePaging(json);
                }));
    }

    private static List<Shard> shards(Exchange exchange) {

        return exchange.placement().shards(ShardKinds.CHECKOUT);
    }

    private static Shard ownerOf(Exchange exchange, String checkout) {
        return exchange.placement().owner(ShardKinds.CHECKOUT, checkout);
    }
}
