package pay.tessaly.api.reconcile;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.GatewayJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;

/** Lists, shows and resolves breaks. */
public final class BreakRoutes {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    public static final List<Route> ALL = List.of(
            Route.listing(BREAKS, Listing.MAX_LIMIT, BreakRoutes::list),
            new Route("GET", BREAKS + "/{id}", Route.Access.READ, exchange -> show(exchange, inPath(exchange), 0)),
            new Route(
                            "POST",
                            BREAKS + "/{id}/resolve",
                            Route.Access.FINANCE,
                            exchange -> new BreakResolution(exchange, inPath(exchange)).run())
                    .judging("note")
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE));

    private static final long POSTING_POLL_MS = 50;

    private BreakRoutes() {}

    private static Numbered inPath(Exchange exchange) {
        return Numbered.parse(exchange, "b", exchange.target().segment(4))
                .orElseThrow(() -> Problem.notFound("there is no such break"));
    }

    private static void list(Exchange exchange) {
        boolean onlyOpen = switch (exchange.target().parameter("status")) {
            case null -> true;
            case "open" -> true;
            case "all" -> false;
            default -> throw Problem.invalid("status", "must be open or all");
        };
        if (NewestFirst.isAskedFor(exchange)) {
            new NewestFirst<>(
                            "breaks",
                            (before, limit) -> new ReconcileQuery.BreaksBefore(before, onlyOpen, limit),
                            Break::read,
                            Break::number,
                            Break::foundAtMs,
                            _ -> true,
                            (shown, json) -> view(shown, GatewayRoster.of(exchange.placement()), json))
                    .answer(exchange);
            return;
        }
        new Listing<>(
                        "breaks",
                        "b",
                        (after, limit) -> new ReconcileQuery.ListBreaks(after, onlyOpen, limit),
                        Break::read,
                        Break::id,
                        (shown, json) -> view(shown, GatewayRoster.of(exchange.placement()), json))
                .answer(exchange);
    }

    static String directionOf(Break resolved) {
        return switch (resolved.difference().either().type()) {
            case UNKNOWN_IN -> "in";
            case UNKNOWN_OUT -> "out";
            default -> "none";
        };
    }

    /** A write answers 200 once its entries are in the ledger, and 202 if they are still on their way. */
    static void show(Exchange exchange, Numbered id, int pollsLeft) {
        exchange.reactor()
                .router()
                .read(
                        id.shard().id(),
                        new ReconcileQuery.FindBreak(id.number()),
                        0,
                        answer -> exchange.run(() -> {
                            Decoder body = Exchange.open(answer);
                            boolean posting = body.flag();
                            Break found = id.require(Break.read(body));
                            if (posting && pollsLeft > 0) {
                                exchange.reactor()
                                        .loop()
                                        .schedule(POSTING_POLL_MS, () -> show(exchange, id, pollsLeft - 1));
                            } else {
                                exchange.json(
                                        posting && !exchange.isRead() ? 202 : 200,
                                        json -> view(found, GatewayRoster.of(exchange.placement()), json));
                            }
                        }));
    }

    public static void view(Break shown, GatewayRoster roster, JsonBuffer json) {
        view(shown, json);
        GatewayJson.writeIfKnown(
                "gateway_name", shown.difference().gateway(), shown.difference().owner(), roster, json);
    }

    private static void view(Break shown, JsonBuffer json) {
        Difference difference = shown.difference();
        Movement.Type type = difference.either().type();
        json.writeStringProperty("id", shown.id())
                .writeStringProperty("status", shown.isOpen() ? "open" : "resolved")
                .writeNumberProperty("version", shown.version())
                .writeStringProperty("cause", Json.name(difference.cause()))
                .writeStringProperty("gateway_operation", difference.either().id())
                .writeStringProperty("type", type.isUnknown() ? "unknown" : Json.name(type));
        Json.optional(json, "detail", difference.either().detail());
        Json.optional(json, "reference", difference.reference());
        Json.optional(json, "checkout", difference.checkout());
        FundingJson.party(difference.seller(), json);
        side("gateway", difference.atGateway(), json);
        side("ledger", difference.inLedger(), json);
        Json.objects(
                json,
                "surplus",
                difference.amounts().entrySet(),
                each -> json.writeStringProperty("currency", each.getKey())
                        .writeNumberProperty("amount", each.getValue()));
        json.writeStringProperty("found_at", Json.time(shown.foundAtMs()));
        if (!shown.isOpen()) {
            json.writeStringProperty("resolution", Json.name(shown.resolution()))
                    .writeStringProperty("resolved_at", Json.time(shown.changedAtMs()));
            Json.optional(json, "note", shown.note());
            Json.optional(json, "key", shown.keyName());
            Json.optional(json, "direction", type.isUnknown() ? directionOf(shown) : "");
        }
    }

    private static void side(String name, @Nullable Movement side, JsonBuffer json) {
        if (side != null && !side.currency().isEmpty()) {
            json.writeObjectPropertyStart(name)
                    .writeStringProperty("currency", side.currency())
                    .writeNumberProperty("amount", side.amount())
                    .writeEndObject();
        }
    }
}
