package pay.tessaly.api.payments;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.RequestId;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.Scope;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.Split;

/** Captures and cancels one leg of a manual checkout. */
public final class LegRoutes {
    private static final String LEG = "/v1/checkouts/{id}/legs/{seller}";
    private static final Set<String> TERMS = Set.of("id", "amount", "fee", "tax");

    public static final List<Route> ALL = List.of(
            new Route("POST", LEG + "/capture", Access.CHECKOUT, LegRoutes::capture)
                    .judging("id", "seller", Route.WHOLE_BODY)
                    .that(Trait.CHECKS_AMOUNT),
            new Route("POST", LEG + "/cancel", Access.CHECKOUT, LegRoutes::cancel)
                    .judging("id", "seller")
                    .alsoFor(Scope.SUPPORT)
                    .that(Trait.CHECKS_AMOUNT));

    private LegRoutes() {}

    private static void capture(Exchange exchange) {
        String seller = exchange.id(5, "seller");
        SagaCall<Checkout> call = about(exchange, seller);
        if (!call.admit()) {
            return;
        }
        LegTerms terms = exchange.request().body().length == 0 ? LegTerms.WHOLE : terms(exchange);
        String id = exchange.target().segment(3);
        Shard shard = exchange.placement().owner(ShardKinds.CHECKOUT, id);
        var find = new Query.Find(id, Query.Until.NOW, 0);
        var capture = new CheckoutCommand.CaptureLeg(id, seller, terms);
        CardCheck cards = new CardCheck(exchange);
        Runnable save = () -> new RulesForNew(exchange, shard, find)
                .check(
                        () -> {
                            if (cards.isStrict()) {
                                cards.named("id", terms.id());
                            }
                        },
                        saved -> hasCapture(Checkout.read(id, saved), terms.id()),
                        () -> call.write(capture));
        CheckoutLimit.check(exchange, seller, checkout -> CheckoutLimit.legOf(checkout, seller), save);
    }

    private static boolean hasCapture(Checkout checkout, String id) {
        PerLeg legs = checkout.perLeg();
        return legs != null
                && IntStream.range(0, checkout.order().legCount()).anyMatch(leg -> id.equals(legs.captureId(leg)));
    }

    private static LegTerms terms(Exchange exchange) {
        Fields body = exchange.body(TERMS);
        boolean mayBeOneOfTwo = body.has("amount")
                && !body.has("id")
                && exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6);
        return new LegTerms(
                body.whole("amount", 1, Split.MAX_AMOUNT, LegTerms.UNSET),
                body.whole("fee", 0, Split.MAX_AMOUNT, LegTerms.UNSET),
                body.whole("tax", 0, Split.MAX_AMOUNT, LegTerms.UNSET),
                body.has("id") ? body.id("id") : "",
                mayBeOneOfTwo ? RequestId.of(exchange, "capture") >>> 1 : 0);
    }

    private static void cancel(Exchange exchange) {
        String seller = exchange.id(5, "seller");
        SagaCall<Checkout> call = about(exchange, seller);
        CheckoutLimit.check(
                exchange,
                seller,
                checkout -> CheckoutLimit.legOf(checkout, seller),
                () -> call.write(new CheckoutCommand.CancelLeg(exchange.target().segment(3), seller)));
    }

    /** A call on the checkout whose wait and status code go by this seller's leg. */
    static SagaCall<Checkout> about(Exchange exchange, String seller) {

        return PaymentRoutes.checkout(exchange).aboutLeg(seller);
    }
}
