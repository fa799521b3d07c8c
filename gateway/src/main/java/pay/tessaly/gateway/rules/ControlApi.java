package pay.tessaly.gateway.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gateway.ControlJson;
import pay.tessaly.gateway.FeedBreak;
import pay.tessaly.gateway.OperationType;
import pay.tessaly.gateway.Schedule;
import pay.tessaly.gateway.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls under {@code /sim/}. The weather never touches them. */
final class ControlApi {
    private static final Headers BINARY = Headers.of("content-type", "application/octet-stream");
    private static final int REVERSALS_MAX = 10_000;
    private static final int DRAWS_PER_REVERSAL_MAX = 1000;

    private final Lane lane;
    private final SimulatedGateway gateway;
    private final Callbacks callbacks;

    record KeyCheck(@Nullable Boolean enabled) {}

    record Breaks(@Nullable List<FeedBreak.Kind> kinds) {}

    /** Names one operation, or asks for a count of random ones. */
    record Reversal(@Nullable String operation, @Nullable Long amount, int count) {}

    ControlApi(Lane lane, Callbacks callbacks) {
        this.lane = lane;
        this.gateway = lane.gateway();
        this.callbacks = callbacks;
    }

    Response answer(Request request) {
        try {
            return gateway.accepts(request) ? route(request) : SimulatedGateway.UNAUTHORIZED;
        } catch (Refusal refusal) {
            return refusal.response();
        } catch (JacksonException e) {
            return Refusal.badRequest(ControlJson.explain(e)).response();
        } catch (IllegalArgumentException e) {
            return Refusal.badRequest(String.valueOf(e.getMessage())).response();
        }
    }

    private Response route(Request request) {
        return switch (request.method() + " " + Query.path(request)) {
            case "GET /sim/weather" -> json(lane.weather());
            case "PUT /sim/weather" -> schedule(Schedule.steady(weather(body(request, ObjectNode.class))));
            case "PUT /sim/schedule" -> schedule(body(request, Schedule.class));
            case "PUT /sim/key-check" -> keyCheck(body(request, KeyCheck.class));
            case "GET /sim/stats" -> json(gateway.stats());
            case "GET /sim/operations" -> dump(Query.of(request));
            case "GET /sim/breaks" -> json(gateway.book.feed.plant(List.of()));
            case "POST /sim/breaks" -> plant(body(request, Breaks.class));
            case "POST /sim/chargebacks" -> reverse(request, OperationType.CAPTURE, OperationType.CHARGEBACK);
            case "POST /sim/payout-returns" -> reverse(request, OperationType.PAYOUT, OperationType.PAYOUT_RETURN);
            default -> throw Refusal.notFound("there is no such call");
        };
    }

    /** Fields beside a preset override it. */
    private static Weather weather(ObjectNode body) {
        if (body.has("capacity_x")) {
            throw Refusal.badRequest("capacity_x belongs in a schedule; give capacity, in calls a second");
        }
        JsonNode preset = body.remove("preset");
        JsonNode capacity = body.remove("capacity");
        ObjectNode fields = ControlJson.MAPPER.valueToTree(
                preset == null
                        ? Weather.INSTANT
                        : Preset.named(preset.asString()).weather());
        fields.setAll(body).set("capacity_x", capacity);
        return Weather.from(fields);
    }

    private Response schedule(Schedule schedule) {
        gateway.schedule(schedule, lane.nowUs());
        return json(lane.weather());
    }

    private Response keyCheck(KeyCheck wanted) {
        if (wanted.enabled == null) {
            throw Refusal.badRequest("enabled must be true or false");
        }
        gateway.checkKeys(wanted.enabled);
        return json(wanted);
    }

    private Response dump(Query query) {
        int page = (int) query.number("page", 0, 0, Integer.MAX_VALUE - 1);
        return new Response(200, BINARY, gateway.dump(page).encode());
    }

    private Response plant(Breaks breaks) {
        if (breaks.kinds == null || breaks.kinds.stream().anyMatch(Objects::isNull)) {
            throw Refusal.badRequest("kinds must be a list of breaks");
        }
        return json(gateway.book.feed.plant(breaks.kinds));
    }

    private Response reverse(Request request, OperationType originalType, OperationType type) {
        Reversal wanted = body(request, Reversal.class);
        Book book = gateway.book;
        List<Operation> made = new ArrayList<>();
        if (wanted.operation != null) {
            Operation original = book.require(wanted.operation, originalType);
            long amount = Objects.requireNonNullElse(wanted.amount, original.amount());
            if (amount < (type == OperationType.CHARGEBACK ? 1 : original.amount()) || amount > original.amount()) {
                throw Refusal.badRequest("amount must be the operation's, or for a chargeback a part of it");
            }
            Operation reversal = book.reverse(original, type, amount, lane.nowUs());
            if (reversal == null) {
                throw new Refusal(409, "not_reversible", "the operation hasn't succeeded, or is reversed already");
            }
            made.add(reversal);
        } else if (wanted.count < 1 || wanted.count > REVERSALS_MAX) {
            throw Refusal.badRequest("give an operation's id, or a count from 1 to " + REVERSALS_MAX);
        } else {
            reverseAtRandom(originalType, type, wanted.count, made);
        }
        made.forEach(reversal -> callbacks.announce(reversal, reversal.labels().reference(), false));
        return new OperationJson(book).list(made);
    }

    private void reverseAtRandom(OperationType originalType, OperationType type, int count, List<Operation> made) {
        Book book = gateway.book;
        long rows = book.feed.size();
        for (int draws = 0; made.size() < count && draws < count * DRAWS_PER_REVERSAL_MAX; draws++) {
            Operation original = book.feed.operationAt(lane.dice().below(rows));
            if (original != null && original.isReal() && original.type() == originalType) {
                Operation reversal = book.reverse(original, type, original.amount(), lane.nowUs());
                if (reversal != null) {
                    made.add(reversal);
                }
            }
        }
    }

    private static <T> T body(Request request, Class<T> type) {
        T body = ControlJson.MAPPER.readValue(request.body(), type);
        if (body == null) {
            throw Refusal.badRequest("the body must be a JSON object");
        }
        return body;
    }

    private static Response json(Object value) {
        return new Response(200, Headers.JSON, ControlJson.MAPPER.writeValueAsBytes(value));
    }
}
