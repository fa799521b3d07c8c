package pay.tessaly.api.reconcile;

import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import tools.jackson.core.JsonGenerator;

/** Lists the late facts that are booked. */
public final class LateFactRoute {
    public static final Route ROUTE = new Route("GET", "/v1/late-facts", Route.Access.READ, LateFactRoute::list);

    private LateFactRoute() {}

    private static void list(Exchange exchange) {
        if (NewestFirst.isAskedFor(exchange)) {
            new NewestFirst<>(
                            "late_facts",
                            ReconcileQuery.LateFactsBefore::new,
                            LateFact::read,
                            LateFact::number,
                            LateFact::bookedAtMs,
                            LateFactRoute::view)
                    .answer(exchange);
        } else {
            new Listing<>(
                            "late_facts",
                            "f",
                            ReconcileQuery.ListLateFacts::new,
                            LateFact::read,
                            LateFact::id,
                            LateFactRoute::view)
                    .answer(exchange);
        }
    }

    public static void view(LateFact fact, JsonGenerator json) {
        Movement movement = fact.booked().movement();
        json.writeStringProperty("id", fact.id())
                .writeStringProperty("type", Json.name(movement.type()))
                .writeStringProperty("gateway_operation", movement.id());
        Json.optional(json, "parent", movement.parent());
        Json.optional(json, "checkout", fact.booked().checkout());
        Json.optional(json, fact.booked().checkout().isEmpty() ? "payout" : "refund", fact.transfer());
        Json.optional(json, "seller", fact.booked().seller());
        json.writeStringProperty("currency", movement.currency())
                .writeNumberProperty("amount", movement.amount())
                .writeStringProperty("booked_at", Json.time(fact.bookedAtMs()));
    }
}
