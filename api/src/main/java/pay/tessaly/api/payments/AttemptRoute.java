package pay.tessaly.api.payments;

import java.util.List;
import java.util.Set;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.PaymentMethod;
import pay.tessaly.money.checkout.Tender;
import pay.tessaly.money.saga.GatewayNumber;

/** Gives a declined checkout another payment method. */
public final class AttemptRoute {
    public static final Route ROUTE = new Route(
                    "PUT", "/v1/checkouts/{id}/attempts/{number}", Route.Access.CHECKOUT, AttemptRoute::start)
            .judging("id", Route.WHOLE_BODY)
            .that(Route.Trait.CHECKS_AMOUNT, Route.Trait.CHARGES_A_SHOPPER);

    private static final String TOKEN = "payment_method";

    private AttemptRoute() {}

    private static void start(Exchange exchange) {
        SagaCall<Checkout> call = PaymentRoutes.checkout(exchange);
        if (!call.admit()) {
            return;
        }
        int number = number(exchange.target().segment(5));
        Fields body = exchange.body(Set.of(TOKEN, GatewayJson.METHODS));
        List<PaymentMethod> methods = GatewayJson.methods(exchange, body);
        var tender = new Tender(methods.isEmpty() ? Valid.paymentMethod(TOKEN, body.text(TOKEN)) : "", methods);
        var attempt = new CheckoutCommand.Attempt(exchange.target().segment(3), number, tender, GatewayNumber.BY_HASH);
        exchange.requireLevel(attempt.since());
        CardCheck cards = new CardCheck(exchange);
        cards.token(TOKEN, tender.token());
        methods.forEach(method -> cards.token("a token of " + GatewayJson.METHODS, method.token()));
        call.stopAtChallenge();
        CheckoutLimit.check(exchange, "", checkout -> checkout.order().grossTotal(), () -> call.write(attempt));
    }

    private static int number(String text) {
        int number = text.matches("[1-9][0-9]?") ? Integer.parseInt(text) : 0;
        if (number < 2 || number > PaymentAttempts.MAX) {
            throw Problem.invalid(
                    "number", "must be from 2 to " + PaymentAttempts.MAX + ", since the order is the first attempt");
        }
        return number;
    }
}
