package pay.tessaly.gatewaysimulator.rules;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.Breaches;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.FeedBreak;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls under {@code /sim/}. The weather never touches them. */
final class ControlApi {
    private static final Headers BINARY = Headers.of("content-type", "application/octet-stream");

    private final Worker worker;
    private final SimulatedGateway gateway;
    private final LateFacts lateFacts;
    private final Backend backend;

    record Switch(@Nullable Boolean enabled) {}

    record Forget(long beforeEpochMs) {}

    record Inquiry(@Nullable String reference) {}

    record Ids(int length) {}

    record Breaks(@Nullable List<FeedBreak.Kind> kinds) {}

    ControlApi(Worker worker, Callbacks callbacks) {
        this.worker = worker;
        this.gateway = worker.gateway();
        this.lateFacts = new LateFacts(worker, callbacks);
        this.backend = new Backend(worker, callbacks);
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
            case "GET /sim/weather" -> json(worker.weather());
            case "PUT /sim/weather" -> schedule(Schedule.steady(weather(body(request, ObjectNode.class))));
            case "PUT /sim/schedule" -> schedule(body(request, Schedule.class));
            case "PUT /sim/breaches" -> breach(body(request, Breaches.class));
            case "PUT /sim/profile" -> state(body(request, ObjectNode.class));
            case "PUT /sim/key-check" -> turn(request, gateway::checkKeys);
            case "PUT /sim/dispute-check" -> turn(request, enabled -> gateway.book.declinesDisputedRefunds = enabled);
            case "PUT /sim/ids" -> lengthen(body(request, Ids.class));
            case "POST /sim/forget" -> forget(body(request, Forget.class));
            case "GET /sim/stats" -> json(gateway.stats());
            case "GET /sim/operations" -> dump(Query.of(request));
            case "POST /sim/mailbox" ->
                json(gateway.mailboxes.append(Query.of(request).text("name"), request.body()));
            case "DELETE /sim/mailbox" ->
                new Response(
                        200, BINARY, gateway.mailboxes.take(Query.of(request).text("name")));
            case "GET /sim/feed" -> new Response(200, BINARY, gateway.book.feed.csv(0, Integer.MAX_VALUE));
            case "GET /sim/breaks" -> json(gateway.book.feed.plant(List.of()));
            case "POST /sim/breaks" -> plant(body(request, Breaks.class));
            case "POST /sim/chargebacks" -> lateFacts.chargeBack(request);
            case "POST /sim/chargeback-reversals" -> lateFacts.winDispute(request);
            case "POST /sim/failures" -> lateFacts.failLate(request);
            case "POST /sim/fees" -> lateFacts.addRow(request, OperationType.FEE);
            case "POST /sim/fee-reversals" -> lateFacts.addRow(request, OperationType.FEE_REVERSAL);
            case "POST /sim/bank-transfers" -> lateFacts.addRow(request, OperationType.BANK_TRANSFER);
            case "POST /sim/unknown-rows" -> lateFacts.addRow(request, OperationType.RESERVE_HOLD);
            case "POST /sim/payout-returns" -> lateFacts.returnPayout(request);
            case "GET /sim/provider" -> json(provider().settings());
            case "PUT /sim/provider" -> json(provider().change(body(request, ObjectNode.class)));
            case "POST /sim/provider/abandon" ->
                json(provider().abandon(backend, String.valueOf(body(request, Inquiry.class).reference)));
            default -> throw Refusal.notFound("there is no such call");
        };
    }

    private Provider provider() {
        Provider played = gateway.provider;
        if (played == null) {
            throw Refusal.notFound("this gateway plays no provider");
        }
        return played;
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
        gateway.schedule(schedule, worker.nowUs());
        return json(worker.weather());
    }

    /** A field that is left out stays as it is, and null brings the truth back. */
    private Response state(ObjectNode changes) {
        ObjectNode fields = ControlJson.MAPPER.valueToTree(gateway.statement());
        gateway.state(ControlJson.MAPPER.treeToValue(fields.setAll(changes), Statement.class));
        return json(gateway.statement());
    }

    private Response breach(Breaches wanted) {
        gateway.breach(wanted);
        return json(wanted);
    }

    private static Response turn(Request request, Consumer<Boolean> check) {
        Switch wanted = body(request, Switch.class);
        if (wanted.enabled == null) {
            throw Refusal.badRequest("enabled must be true or false");
        }
        check.accept(wanted.enabled);
        return json(wanted);
    }

    private Response lengthen(Ids wanted) {
        gateway.book.ids.lengthenTo(wanted.length);
        return json(wanted);
    }

    private Response forget(Forget wanted) {
        if (gateway.forgetBefore(Math.clamp(wanted.beforeEpochMs, 0, Long.MAX_VALUE / 1000) * 1000)) {
            // Only a full collection frees the record's memory, which lies outside the heap.
            Thread.startVirtualThread(System::gc);
        }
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

    static <T> T body(Request request, Class<T> type) {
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
