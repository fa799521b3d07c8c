package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;

/** Lists the late facts that are booked. */
public final class LateFactRoute {
    public static final Route ROUTE = Route.listing("/v1/late-facts", Listing.MAX_LIMIT, LateFactRoute::list);

    private LateFactRoute() {}

    private static void list(Exchange exchange) {
        if (NewestFirst.isAskedFor(exchange)) {
            new NewestFirst<>(
                            "late_facts",
                            ReconcileQuery.LateFactsBefore::new,
                            LateFact::read,
                            LateFact::number,
                            LateFact::bookedAtMs,
                            filter(exchange),
                            (fact, json) -> view(fact, GatewayRoster.of(exchange.placement()), json))
                    .answer(exchange);
        } else if (exchange.target().parameter("type") != null
                || exchange.target().parameter("seller") != null) {
            throw Problem.invalid("order", "must be newest, to filter by type or seller");
        } else {
            requireCursor(
                    exchange,
                    () -> new Listing<>(
                                    "late_facts",
                                    "f",
                                    ReconcileQuery.ListLateFacts::new,
                                    LateFact::read,
                                    LateFact::id,
                                    (fact, json) -> view(fact, GatewayRoster.of(exchange.placement()), json))
                            .answer(exchange));
        }
    }

    private static Predicate<LateFact> filter(Exchange exchange) {
        String type = exchange.target().parameter("type");
        String seller = exchange.target().parameter("seller");
        List<String> types = Stream.of(Movement.Type.values())
                .filter(each -> !each.isUnknown() && (each.isLateFact() || each.isFailure()))
                .map(Json::name)
                .toList();
        if (type != null && !types.contains(type)) {
            throw Problem.invalid("type", "must be one of " + String.join(", ", types));
        }
        return fact ->
                (type == null || type.equals(Json.name(fact.booked().movement().type())))
                        && (seller == null || fact.concerns(seller));
    }

    /** Goes on unless {@code after} is a fact that a restore has lost, whose number may now lie past unread ones. */
    private static void requireCursor(Exchange exchange, Runnable then) {
        String after = exchange.target().parameter("after");
        Numbered from =
                after == null ? null : Numbered.parse(exchange, "f", after).orElse(null);
        if (from == null || from.number() == 0) {
            then.run();
            return;
        }
        exchange.read(from.shard(), new ReconcileQuery.ListLateFacts(from.number() - 1, 1), answer -> {
            if (answer.list(LateFact::read).stream().noneMatch(fact -> fact.series() == from.series())) {
                throw new Problem(
                        410,
                        "cursor_lost",
                        "there is no such late fact, as when a restore has lost it; go back to an earlier one, or to the start");
            }
            then.run();
        });
    }

    public static void view(LateFact fact, GatewayRoster roster, JsonBuffer json) {
        view(fact, json);
        GatewayJson.writeIfKnown(
                "gateway", fact.booked().gateway(), fact.booked().owner(), roster, json);
    }

    private static void view(LateFact fact, JsonBuffer json) {
        Movement movement = fact.booked().movement();
        json.writeStringProperty("id", fact.id())
                .writeStringProperty("type", Json.name(movement.type()))
                .writeStringProperty("gateway_operation", movement.id());
        Json.optional(json, "parent", movement.parent());
        Json.optional(json, "checkout", fact.booked().checkout());
        Json.optional(json, fact.booked().checkout().isEmpty() ? "payout" : "refund", fact.transfer());
        FundingJson.party(fact.booked().seller(), json);
        json.writeStringProperty("currency", movement.currency())
                .writeNumberProperty("amount", movement.amount())
                .writeStringProperty("booked_at", Json.time(fact.bookedAtMs()));
        FundingJson.writeShares(fact.funding(), json);
        if (!fact.legs().isEmpty()) {
            writeLegs(fact.legs(), json);
        }
    }

    static void writeLegs(List<LegShare> legs, JsonBuffer json) {
        Json.objects(
                json,
                "legs",
                legs,
                leg -> FundingJson.party(leg.seller(), json).writeNumberProperty("amount", leg.amount()));
    }
}
