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
import pay.tessaly.api.SingleChange;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.DisputeShares;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.reconcile.Booked;

/** Reads and changes which legs bear a chargeback of an order's one capture. */
public final class ShareRoutes {
    private static final String PATH = "/v1/late-facts/{id}/shares";

    public static final List<Route> ALL = List.of(
            new Route("PUT", PATH, Route.Access.FINANCE, ShareRoutes::divide)
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
            new Route("GET", PATH, Route.Access.READ, ShareRoutes::read));

    /** @param version 0 at a shard below V0_8 */
    private record Shares(List<LegShare> legs, boolean isPosting, long version) {
        static Shares read(Decoder in) {
            return new Shares(in.list(LegShare::read), in.flag(), in.remaining() > 0 ? in.number() : 0);
        }

        boolean are(List<LegShare> asked) {
            return asked.size() == legs.size()
                    && legs.stream()
                            .allMatch(leg -> asked.stream()
                                    .anyMatch(each -> each.amount() == leg.amount()
                                            && Party.isCalled(leg.seller(), each.seller())));
        }
    }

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
            exchange.read(
                    AllocationRoutes.ownerOf(fact, exchange),
                    sharesOf(fact),
                    known -> replace(exchange, fact, Shares.read(known), shares));
        });
    }

    /** The command names the version that was read, so one that is held up inside the cluster undoes nothing. */
    private static void replace(Exchange exchange, Booked fact, Shares known, List<LegShare> shares) {
        Runnable show = () -> showOncePosted(exchange, fact, AllocationRoutes.POLLS);
        if (Allowance.applies(exchange) && known.version == 0) {
            throw Problem.unavailable("this needs every node to run release 0.8 or later");
        }
        var allowance = new Allowance(exchange, AllocationRoutes.ownerOf(fact, exchange), fact.checkout());
        var asked = new CheckoutCommand.Divide(fact.checkout(), fact.movement().id(), shares, known.version);
        Runnable divide = () -> SingleChange.write(allowance, Requesters.sign(exchange, asked), _ -> show.run(), show);
        if (!known.are(shares)) {
            allowance.checkReplacing(known.version, fact.currency(), fact.amount(), divide);
        } else if (Allowance.applies(exchange)) {
            show.run();
        } else {
            // This spends the request's permit, in case an earlier copy is still on its way.
            divide.run();
        }
    }

    private static Query sharesOf(Booked fact) {
        return new Query.Find(DisputeShares.key(fact.checkout(), fact.movement().id()), Query.Until.NOW, 0);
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
        exchange.read(AllocationRoutes.ownerOf(fact, exchange), sharesOf(fact), answer -> {
            Shares shares = Shares.read(answer);
            if (!shares.isPosting) {
                exchange.json(200, json -> LateFactRoute.writeLegs(shares.legs, json));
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
