package pay.tessaly.api.payments;

import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.money.checkout.RestorationCommand;

/** What a client needs after a restore that lost history: the {@link Era}, and a way to vouch for a hold from before it. */
public final class EraRoutes {
    public static final List<Route> ALL = List.of(
            new Route("GET", "/v1/era", Route.Access.READ, EraRoutes::show).alsoFor(Scope.CHECKOUT, Scope.SUPPORT),
            new Route("POST", "/v1/checkouts/{id}/confirm", Route.Access.CHECKOUT, EraRoutes::confirm)
                    .judging("id")
                    .that(Route.Trait.MOVES_NO_MONEY));

    private EraRoutes() {}

    /** Whether the request may be made although the cluster has no record of it. */
    static boolean saysItIsNew(Exchange exchange) {
        return !Era.mayBeBeforeLoss(
                exchange.placement(), exchange.request().headers().get(Problem.ERA_HEADER));
    }

    private static void show(Exchange exchange) {
        exchange.json(200, json -> json.writeStringProperty("era", Era.of(exchange.placement())));
    }

    private static void confirm(Exchange exchange) {
        PaymentRoutes.tell(exchange, RestorationCommand.Confirm::new);
    }
}
