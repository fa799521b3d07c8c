package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.backoffice.reconcile.ReconcileExtension;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import tools.jackson.core.JsonGenerator;

/** Lists, shows and resolves breaks. */
public final class BreakRoutes {
    private static final String BREAKS = "/v1/reconciliation/breaks";

    public static final List<Route> ALL = List.of(
            new Route("GET", BREAKS, Route.Access.READ, BreakRoutes::list),
            new Route("GET", BREAKS + "/{id}", Route.Access.READ, exchange -> show(exchange, inPath(exchange), 0)),
            new Route("POST", BREAKS + "/{id}/resolve", Route.Access.FINANCE, BreakRoutes::resolve));

    private static final String DIRECTION_RULE =
            "must say what the row did to the money at the gateway: in, out or none";
    private static final int MAX_NOTE_CHARS = 500;
    private static final int MAX_POSTING_POLLS = 40;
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
                            BreakRoutes::view)
                    .answer(exchange);
            return;
        }
        new Listing<>(
                        "breaks",
                        "b",
                        (after, limit) -> new ReconcileQuery.ListBreaks(after, onlyOpen, limit),
                        Break::read,
                        Break::id,
                        BreakRoutes::view)
                .answer(exchange);
    }

    private static void resolve(Exchange exchange) {
        Numbered id = inPath(exchange);
        Fields body = exchange.body(Set.of("resolution", "note", "direction"));
        Break.Resolution how = switch (body.text("resolution")) {
            case "write_off" -> Break.Resolution.WRITE_OFF;
            case "seller" -> Break.Resolution.SELLER;
            default -> throw body.invalid("resolution", "must be write_off or seller");
        };
        String note = body.text("note");
        if (note.isBlank() || note.length() > MAX_NOTE_CHARS) {
            throw body.invalid("note", "must give the reason, in 1 to " + MAX_NOTE_CHARS + " characters");
        }
        Movement.Type direction = body.has("direction") ? direction(exchange, body) : null;
        String keyName = exchange.placement().featureLevel().atLeast(FeatureLevel.V0_3) ? exchange.keyName() : "";
        ReconcileCommand command = direction == null
                ? new ReconcileCommand.Resolve(id.number(), keyName, how, note)
                : new ReconcileCommand.ResolveUnknown(id.number(), keyName, how, note, direction);
        exchange.write(id.shard(), ReconcileExtension.addressed(command), answer -> {
            Break now = Break.read(answer);
            boolean isUnknown = now.difference().cause() == Difference.Cause.UNKNOWN_ROW;
            if (isUnknown != (direction != null)) {
                throw body.invalid(
                        "direction", isUnknown ? DIRECTION_RULE : "is only for a break whose cause is unknown_row");
            }
            if (now.isOpen()) {
                throw body.invalid("resolution", "must be write_off, since this break names no seller");
            }
            if (now.resolution() != how
                    || (isUnknown && now.difference().either().type() != direction)) {
                throw new Problem(
                        409,
                        "already_resolved",
                        "the break was resolved as " + Json.name(now.resolution())
                                + (isUnknown ? ", with the direction " + directionOf(now) : ""));
            }
            show(exchange, id, MAX_POSTING_POLLS);
        });
    }

    private static Movement.Type direction(Exchange exchange, Fields body) {
        if (!exchange.placement().featureLevel().atLeast(FeatureLevel.V0_3)) {
            throw Problem.unavailable("a direction needs every node to run release 0.3 or later");
        }
        return switch (body.text("direction")) {
            case "in" -> Movement.Type.UNKNOWN_IN;
            case "out" -> Movement.Type.UNKNOWN_OUT;
            case "none" -> Movement.Type.UNKNOWN;
            default -> throw body.invalid("direction", DIRECTION_RULE);
        };
    }

    private static String directionOf(Break resolved) {
        return switch (resolved.difference().either().type()) {
            case UNKNOWN_IN -> "in";
            case UNKNOWN_OUT -> "out";
            default -> "none";
        };
    }

    /** A write answers 200 once its entries are in the ledger, and 202 if they are still on their way. */
    private static void show(Exchange exchange, Numbered id, int pollsLeft) {
        exchange.reactor()
                .router()
                .read(
                        id.shard().id(),
                        new ReconcileQuery.FindBreak(id.number()),
                        0,
                        answer -> exchange.run(() -> {
                            if (!exchange.isRead() && !(answer instanceof Answer.Ok)) {
                                throw new Problem(
                                        504,
                                        "outcome_unknown",
                                        "the resolution is saved but can't be read back; send it again");
                            }
                            Decoder body = Exchange.open(answer);
                            boolean posting = body.flag();
                            if (posting && pollsLeft > 0) {
                                exchange.reactor()
                                        .loop()
                                        .schedule(POSTING_POLL_MS, () -> show(exchange, id, pollsLeft - 1));
                            } else {
                                exchange.json(
                                        posting && !exchange.isRead() ? 202 : 200,
                                        json -> view(Break.read(body), json));
                            }
                        }));
    }

    public static void view(Break shown, JsonGenerator json) {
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
        Json.optional(json, "seller", difference.seller());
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

    private static void side(String name, @Nullable Movement side, JsonGenerator json) {
        if (side != null && !side.currency().isEmpty()) {
            json.writeObjectPropertyStart(name)
                    .writeStringProperty("currency", side.currency())
                    .writeNumberProperty("amount", side.amount())
                    .writeEndObject();
        }
    }
}
