package pay.tessaly.api.payments;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.AttemptsJson;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.api.ThreeDSecureJson;
import pay.tessaly.api.Valid;
import pay.tessaly.api.Views;
import pay.tessaly.backoffice.payouts.Allowances;
import pay.tessaly.backoffice.payouts.FundsTicket;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Allocation;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PaymentMethod;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.ThreeDSecure;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** Checkouts, refunds and payouts. */
public final class PaymentRoutes {
    private static final Set<String> ORDER_FIELDS = Set.of(
            "shopper",
            "currency",
            "payment_method",
            GatewayJson.METHODS,
            "legs",
            "timeout_s",
            "capture",
            "metadata",
            AttemptsJson.RETRY_UNTIL,
            ThreeDSecureJson.FIELD);

    private static final String CHECKOUT = "/v1/checkouts/{id}";
    private static final String REFUND = "/v1/checkouts/{checkout}/refunds/{id}";
    private static final String PAYOUT = "/v1/sellers/{seller}/payouts/{id}";

    private PaymentRoutes() {}

    public static List<Route> all(ResentPayments resent) {
        return List.of(
                new Route("PUT", CHECKOUT, Access.CHECKOUT, exchange -> submit(exchange, resent))
                        .judging("id", Route.WHOLE_BODY)
                        .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE, Trait.CHARGES_A_SHOPPER),
                new Route("GET", CHECKOUT, Access.READ, PaymentRoutes::readCheckout)
                        .alsoFor(Scope.CHECKOUT, Scope.SUPPORT),
                new Route(
                                "POST",
                                CHECKOUT + "/cancel",
                                Access.CHECKOUT,
                                exchange -> signal(exchange, CheckoutCommand.Action.CANCEL))
                        .judging("id")
                        .alsoFor(Scope.SUPPORT)
                        .that(Trait.CHECKS_AMOUNT),
                new Route(
                                "POST",
                                CHECKOUT + "/capture",
                                Access.CHECKOUT,
                                exchange -> signal(exchange, CheckoutCommand.Action.CAPTURE))
                        .judging("id")
                        .that(Trait.CHECKS_AMOUNT),
                new Route("POST", CHECKOUT + "/resume", Access.CHECKOUT, PaymentRoutes::resume)
                        .judging("id")
                        .that(Trait.MOVES_NO_MONEY),
                new Route("PUT", REFUND, Access.CHECKOUT, exchange -> askRefund(exchange, resent))
                        .judging("checkout", "id", Route.WHOLE_BODY)
                        .alsoFor(Scope.SUPPORT)
                        .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
                new Route(
                                "GET",
                                REFUND,
                                Access.READ,
                                exchange -> refund(exchange).read())
                        .alsoFor(Scope.CHECKOUT, Scope.SUPPORT),
                new Route("PUT", PAYOUT, Access.FINANCE, exchange -> payOut(exchange, resent))
                        .judging("seller", "id", "gateway")
                        .alsoFor(Scope.PAYOUTS)
                        .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
                new Route(
                        "GET", PAYOUT, Access.READ, exchange -> payout(exchange).read()));
    }

    private static void readCheckout(Exchange exchange) {
        String leg = exchange.target().parameter("leg");
        (leg == null ? checkout(exchange) : LegRoutes.about(exchange, Valid.id("leg", leg))).read();
    }

    private static void submit(Exchange exchange, ResentPayments resent) {
        SagaCall<Checkout> call = checkout(exchange);
        String id = exchange.target().segment(3);
        boolean hasRoom = call.hasRoom();
        if (!hasRoom && !exchange.admissions().mayKnowOrder(id)) {
            exchange.refuseAtCapacity();
            return;
        }
        Fields body = exchange.body(ORDER_FIELDS);
        OrderFields asked = OrderFields.read(exchange, body);
        Order plain = asked.order();
        List<PaymentMethod> methods = GatewayJson.methods(exchange, body);
        if (!body.has("payment_method") && methods.isEmpty() && plain.needsCard()) {
            throw body.invalid("payment_method", "is missing, and is needed unless funding pays every leg whole");
        }
        long retryUntilMs =
                AttemptsJson.retryUntilMs(body, exchange.reactor().loop().wallMs());
        boolean allowsChallenge = body.has(ThreeDSecureJson.FIELD);
        Order order =
                (allowsChallenge ? plain.with(ThreeDSecureJson.read(body)) : plain).withMethods(methods, retryUntilMs);
        if (allowsChallenge || retryUntilMs != 0) {
            call.stopAtChallenge();
        }
        exchange.requireLevel(order.since());
        if (exchange.key().limits().hasMaxAmounts()) {
            exchange.key().limits().require(order.currency(), order.grossTotal());
        }
        Predicate<Checkout> isSame = saved -> saved.order().meansSameAs(order);
        if (!hasRoom) {
            call.showIfSaved(isSame);
            return;
        }
        exchange.admissions().noteOrder(id, exchange.reactor().loop().recentMs());
        CardCheck cards = new CardCheck(exchange);
        Runnable rules = () -> {
            Valid.requireInUse("currency", asked.currency());
            cards.text("id", id);
            cards.text("shopper", asked.shopper());
            cards.token("payment_method", asked.paymentMethod());
            methods.forEach(method -> cards.token("a token of " + GatewayJson.METHODS, method.token()));
            Notes.requireNoCardNumber(asked.metadata(), cards);
            LegFields.requireNoCardNumber(asked.legs(), cards);
            ThreeDSecure allowed = order.threeDSecure();
            if (allowed != null) {
                cards.newlyChecked("return_url", allowed.returnUrl());
            }
        };
        var submit = new CheckoutCommand.Submit(id, order, originOfOrder(exchange, methods), false);
        cards.sellers(
                asked.sellers(),
                ofSellers -> call.checkIfNew(
                        () -> {
                            rules.run();
                            ofSellers.run();
                        },
                        isSame,
                        () -> checkFunding(exchange, call, order, () -> call.write(submit, resent))));
    }

    private static void checkFunding(Exchange exchange, SagaCall<Checkout> call, Order order, Runnable then) {
        if (Allowance.applies(exchange) && order.hasFunding()) {
            call.checkAllowance(order.currency(), order.grossTotal() - order.cardTotal(), then);
        } else {
            then.run();
        }
    }

    private static void resume(Exchange exchange) {
        SagaCall<Checkout> call = checkout(exchange);
        call.stopAtDecline();
        tell(exchange, call, CheckoutCommand.Resume::new);
    }

    /** For a command that moves no money, and has only the checkout's id. */
    static void tell(Exchange exchange, Function<String, Command> command) {
        tell(exchange, checkout(exchange), command);
    }

    private static void tell(Exchange exchange, SagaCall<Checkout> call, Function<String, Command> command) {
        CheckoutLimit.check(
                exchange,
                "",
                _ -> 0,
                () -> call.write(command.apply(exchange.target().segment(3))));
    }

    private static void signal(Exchange exchange, CheckoutCommand.Action action) {
        SagaCall<Checkout> call = checkout(exchange);
        if (!call.admit()) {
            return;
        }
        CheckoutLimit.check(
                exchange,
                "",
                checkout -> checkout.order().grossTotal(),
                () -> call.write(new CheckoutCommand.Signal(exchange.target().segment(3), action)));
    }

    private static void askRefund(Exchange exchange, ResentPayments resent) {
        SagaCall<Refund> call = refund(exchange);
        if (!call.admit()) {
            return;
        }
        Fields body = exchange.body(Set.of(
                "seller", FundingJson.PLATFORM, "amount", "fee", "tax", "platform_share", "refund_reason", "metadata"));
        var asked = new CheckoutCommand.AskRefund(
                exchange.target().segment(3),
                exchange.target().segment(5),
                FundingJson.party(body),
                body.amount("amount"),
                allocation(body),
                Notes.ofRefund(exchange, body));
        exchange.requireLevel(asked.since());
        CardCheck cards = new CardCheck(exchange);
        call.checkIfNew(
                () -> {
                    cards.text("id", exchange.target().segment(5));
                    Notes.requireNoCardNumber(asked.note(), cards);
                },
                saved -> Notes.isSaved(asked.note(), saved.note()),
                () -> CheckoutLimit.check(
                        exchange,
                        asked.seller(),
                        _ -> asked.amount(),
                        () -> checkGoodwill(exchange, call, asked, () -> call.write(asked, resent))));
    }

    /** Only the platform's share counts, since the rest of a refund gives back what the seller or the platform took. */
    private static void checkGoodwill(
            Exchange exchange, SagaCall<Refund> call, CheckoutCommand.AskRefund asked, Runnable then) {
        long goodwill = asked.allocation().platformShare();
        if (goodwill == 0 || !Allowance.applies(exchange)) {
            then.run();
            return;
        }
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, asked.checkout()),
                new Query.Find(asked.checkout(), Query.Until.NOW, 0),
                saved -> {
                    Checkout checkout = Checkout.read(asked.checkout(), saved);
                    if (CheckoutLimit.legOf(checkout, asked.seller()) == 0) {
                        throw Problem.of(Verdict.SELLER_NOT_IN_CHECKOUT);
                    }
                    call.checkAllowance(checkout.order().currency(), goodwill, then);
                });
    }

    private static Allocation allocation(Fields body) {
        var asked = new Allocation(
                body.whole("fee", 0, Split.MAX_AMOUNT, Allocation.UNSET),
                body.whole("tax", 0, Split.MAX_AMOUNT, Allocation.UNSET),
                body.whole("platform_share", 0, Split.MAX_AMOUNT, 0));
        if (asked.stated() > body.amount("amount")) {
            throw body.invalid("amount", "must be at least fee plus tax plus platform_share");
        }
        return asked;
    }

    private static void payOut(Exchange exchange, ResentPayments resent) {
        SagaCall<Payout> call = payout(exchange);
        if (!call.admit()) {
            return;
        }
        Fields body = exchange.body(Set.of("currency", "amount", "gateway"));
        String seller = exchange.target().segment(3);
        String id = exchange.target().segment(5);
        String currency = body.currency("currency");
        long amount = body.amount("amount");
        exchange.key().limits().require(currency, amount);
        Origin origin = Origin.by(Requesters.of(exchange))
                .readableAt(exchange.placement().featureLevel());
        GatewayNumber wanted = GatewayJson.wanted(exchange, body);

        CardCheck cards = new CardCheck(exchange);
        cards.sellers(
                List.of(seller),
                ofSeller -> call.checkIfNew(
                        () -> {
                            cards.text("id", id);
                            ofSeller.run();
                        },
                        _ -> true,
                        () -> call.checkAllowance(
                                currency,
                                amount,
                                () -> payOut(
                                        exchange,
                                        call,
                                        new LedgerCommand.PayOut(
                                                seller, id, currency, amount, origin.at(wanted), Holdings.NONE),
                                        resent))));
    }

    private static void payOut(
            Exchange exchange, SagaCall<Payout> call, LedgerCommand.PayOut asked, ResentPayments resent) {
        if (asked.origin().gateway().isRecorded()) {
            call.write(asked, resent);
            return;
        }
        int shard =
                exchange.placement().owner(ShardKinds.LEDGER, asked.seller()).id();
        call.write(asked, resent, write -> {
            if (Allowances.apply(exchange.reactor().view().newest())) {
                new Allowances(exchange.reactor(), shard, asked.currency())
                        .provideFor(
                                asked.seller(),
                                asked.amount(),
                                elsewhere -> exchange.run(
                                        () -> write.accept(elsewhere == null ? asked : asked.beside(elsewhere, null))));
                return;
            }
            var ticket = new FundsTicket(exchange.reactor(), shard, asked.currency(), asked.amount());
            ticket.read(asked, withFunds -> {
                // Without the other shards' holdings, the shard answers a repeat and refuses a new payout.
                exchange.run(() -> write.accept(withFunds == null ? asked : withFunds));
                ticket.leaveWhen(() -> withFunds == null || call.isWritten());
            });
        });
    }

    /** With the gateway that it prefers. The shard's leader may choose another. */
    private static Origin originOfOrder(Exchange exchange, List<PaymentMethod> methods) {
        int gateways = GatewayRoster.of(exchange.placement()).founded();
        return new Origin(
                        methods.isEmpty()
                                ? GatewayNumber.usualFor(exchange.target().segment(3), gateways)
                                : methods.getFirst().gateway(),
                        Requesters.of(exchange))
                .readableAt(exchange.placement().featureLevel());
    }

    static SagaCall<Checkout> checkout(Exchange exchange) {
        String id = exchange.id(3, "id");
        return new SagaCall<>(
                exchange,
                exchange.placement().owner(ShardKinds.CHECKOUT, id),
                id,
                Checkout::read,
                Views.checkoutFor(exchange));
    }

    private static SagaCall<Refund> refund(Exchange exchange) {
        String checkout = exchange.id(3, "checkout");
        return new SagaCall<>(
                exchange,
                exchange.placement().owner(ShardKinds.CHECKOUT, checkout),
                Saga.key(checkout, exchange.id(5, "id")),
                Refund::read,
                Views::refund);
    }

    private static SagaCall<Payout> payout(Exchange exchange) {
        String seller = exchange.id(3, "seller");
        return new SagaCall<>(
                exchange,
                exchange.placement().owner(ShardKinds.LEDGER, seller),
                Saga.key(seller, exchange.id(5, "id")),
                Payout::read,
                (payout, json) -> Views.payout(payout, GatewayRoster.of(exchange.placement()), json));
    }
}
