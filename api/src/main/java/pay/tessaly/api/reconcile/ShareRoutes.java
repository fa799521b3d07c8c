package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.Set;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.DisputeShares;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.reconcile.Booked;

/** Reads and changes which legs bear a chargeback of an order's one capture. */
public final class ShareRoutes {
    private static final String PATH = "/v1/late-facts/{id}/shares";

    public static final List<Route> ALL = List.of(
            new Route("PUT", PATH, Route.Access.FINANCE, ShareRoutes::divide)
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
            new Route("GET", PATH, Route.Access.READ, ShareRoutes::read));

    private ShareRoutes() {}

    private static void divide(Exchange exchange) {
        List<LegShare> shares = exchange
                .body(Set.of("legs"))
                .objects("legs", Order.MAX_LEGS, Set.of("seller", FundingJson.PLATFORM, "amount"))
                .stream()
                .map(leg -> new LegShare(FundingJson.party(leg), leg.amount("amount")))
                .toList();
        exchange.requireLevel(FeatureLevel.V0_7);
        AllocationRoutes.findChargeback(exchange, fact -> {
            requireShared(fact);
            exchange.key().limits().require(fact.currency(), fact.amount());
            var asked =
                    new CheckoutCommand.Divide(fact.checkout(), fact.movement().id(), shares);
            Runnable divide = () -> exchange.write(
                    AllocationRoutes.ownerOf(fact, exchange),
                    Requesters.sign(exchange, asked),
                    _ -> showOncePosted(exchange, fact, AllocationRoutes.POLLS));
            new Allowance(exchange).check(fact.currency(), fact.amount(), divide);
        });
    }

    private static void read(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        AllocationRoutes.findChargeback(exchange, fact -> {
            requireShared(fact);
            showOncePosted(exchange, fact, AllocationRoutes.POLLS);
        });
    }

    private static void requireShared(Booked fact) {
        if (!fact.seller().isEmpty()) {
            throw Problem.invalid("id", "must be that of a chargeback which several legs share");
        }
    }

    /** So a balance that is read afterwards agrees with the shares. */
    private static void showOncePosted(Exchange exchange, Booked fact, int pollsLeft) {
        var query = new Query.Find(
                DisputeShares.key(fact.checkout(), fact.movement().id()), Query.Until.NOW, 0);
        exchange.read(AllocationRoutes.ownerOf(fact, exchange), query, answer -> {
            List<LegShare> shares = answer.list(LegShare::read);
            if (!answer.flag()) {
                exchange.json(200, json -> LateFactRoute.writeLegs(shares, json));
            } else if (pollsLeft > 0) {
                exchange.reactor()
                        .loop()
                        .schedule(
                                AllocationRoutes.POLL_MS,
                                () -> exchange.run(() -> showOncePosted(exchange, fact, pollsLeft - 1)));
            } else {
                throw Problem.unavailable("the shares have yet to reach the ledger");
            }
        });
    }
}
