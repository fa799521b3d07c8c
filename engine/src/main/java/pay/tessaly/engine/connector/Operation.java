package pay.tessaly.engine.connector;

import java.util.List;
import java.util.Map;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

/**
 * One of a provider's objects, as an operation of the gateway protocol.
 *
 * @param captures an authorization's
 */
public record Operation(
        String id,
        String type,
        String reference,
        State state,
        long amount,
        String currency,
        String parent,
        Map<String, String> metadata,
        List<Operation> captures) {
    /** How far it has come. */
    public sealed interface State {}

    public record Succeeded() implements State {}

    /** An authorization that has succeeded. A time that the provider doesn't give is 0. */
    public record Held(long sinceMs, long captureBeforeMs) implements State {}

    public record Pending() implements State {}

    public record Challenged(String url) implements State {}

    public record Declined(String code) implements State {}

    /** An order that was turned down for good, and of which the provider has no object. */
    public static Operation refused(Connector.Order order, String code) {
        boolean hasParent =
                !order.type().equals("authorization") && !order.type().equals("payout");
        return new Operation(
                "refused:" + order.key(),
                order.type(),
                order.reference(),
                new Declined(code),
                order.amount(),
                order.currency(),
                hasParent ? order.subject() : "",
                order.metadata(),
                List.of());
    }

    public Operation with(State other) {
        return new Operation(id, type, reference, other, amount, currency, parent, metadata, captures);
    }

    void write(JsonBuffer json) {
        json.writeStringProperty("id", id)
                .writeStringProperty("type", type)
                .writeStringProperty("reference", reference)
                .writeNumberProperty("amount", amount)
                .writeStringProperty("currency", currency);
        Json.optional(json, "parent", parent);
        switch (state) {
            case Succeeded() -> json.writeStringProperty("status", "succeeded");
            case Pending() -> json.writeStringProperty("status", "pending");
            case Held(long sinceMs, long captureBeforeMs) -> {
                json.writeStringProperty("status", "succeeded");
                Json.optional(json, "passed_at", sinceMs == 0 ? "" : Json.time(sinceMs));
                Json.optional(json, "capture_before", captureBeforeMs == 0 ? "" : Json.time(captureBeforeMs));
            }
            case Challenged(String url) ->
                json.writeStringProperty("status", "requires_action").writeStringProperty("action_url", url);
            case Declined(String code) ->
                json.writeStringProperty("status", "declined").writeStringProperty("decline_code", code);
        }
        json.writeObjectPropertyStart("metadata");
        metadata.forEach(json::writeStringProperty);
        json.writeEndObject();
        Json.objects(json, "captures", captures, capture -> capture.write(json));
    }
}
