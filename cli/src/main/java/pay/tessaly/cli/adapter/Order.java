package pay.tessaly.cli.adapter;

import java.util.UUID;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.json.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A request for one operation, under a reference and a key that nothing else has. Both are as long as the protocol allows. */
record Order(String type, String key, ObjectNode body, String currency, String parent) {
    static final int LONGEST_KEY = 128;
    static final int LONGEST_REFERENCE = 200;
    private static final int MOST_LABELS = 10;
    private static final int LONGEST_LABEL = 500;

    static Order authorization(String token, long amount, String currency) {
        return of("authorization", currency, "")
                .with("amount", amount)
                .with("currency", currency)
                .with("payment_method", token)
                .labelled("checkout", "check");
    }

    static Order capture(JsonNode authorization, long amount, String seller) {
        return on("capture", "authorization", authorization)
                .with("amount", amount)
                .labelled("seller", seller);
    }

    /** That of a whole order names no seller, and may carry the longest terms that fifty legs can have. */
    static Order captureOfOrder(JsonNode authorization, long amount) {
        ObjectNode labels = Json.MAPPER.createObjectNode();
        for (int piece = 0; piece < MOST_LABELS; piece++) {
            labels.put(
                    GatewayOperation.nameOfReason(piece),
                    Integer.toString(piece).repeat(LONGEST_LABEL));
        }
        return on("capture", "authorization", authorization)
                .with("amount", amount)
                .with("metadata", labels);
    }

    static Order voidOf(JsonNode authorization) {
        return on("void", "authorization", authorization).labelled("reason", "canceled");
    }

    static Order refund(JsonNode capture, long amount) {
        return on("refund", "capture", capture).with("amount", amount).labelled("refund", "check");
    }

    static Order payout(String seller, long amount, String currency) {
        return of("payout", currency, "")
                .with("amount", amount)
                .with("currency", currency)
                .with("destination", seller)
                .labelled("payout", "check");
    }

    private static Order on(String type, String field, JsonNode parent) {
        String id = parent.path("id").asString("");
        return of(type, parent.path("currency").asString(""), id).with(field, id);
    }

    private static Order of(String type, String currency, String parent) {
        return new Order(type, "", Json.MAPPER.createObjectNode(), currency, parent).named(UUID.randomUUID(), '0');
    }

    Order with(String field, Object value) {
        return new Order(type, key, body.deepCopy().set(field, Json.MAPPER.valueToTree(value)), currency, parent);
    }

    private Order labelled(String name, String value) {
        return with("metadata", Json.MAPPER.createObjectNode().put(name, value));
    }

    /** The keys and references of one stem differ only in {@code last}. */
    Order named(UUID stem, char last) {
        return new Order(type, name(stem, LONGEST_KEY, last), body, currency, parent)
                .with("reference", name(stem, LONGEST_REFERENCE, last));
    }

    Order underNewKey() {
        return new Order(type, name(UUID.randomUUID(), LONGEST_KEY, '0'), body, currency, parent);
    }

    private static String name(UUID stem, int length, char last) {
        return ("check:" + stem + ':' + "x".repeat(length)).substring(0, length - 1) + last;
    }

    String path() {
        return "/v1/" + type + 's';
    }

    String reference() {
        return body.path("reference").asString();
    }

    /** Returns the operation, if it is well formed and this order's. */
    JsonNode own(JsonNode operation) {
        int idChars = operation.path("id").asString("").length();
        Breach.unless(
                idChars <= GatewayOperation.MAX_ID_CHARS,
                () -> "an id has %d characters, and may have at most %d"
                        .formatted(idChars, GatewayOperation.MAX_ID_CHARS));
        Breach.unless(
                idChars > 0
                        && operation.path("status").asString("").matches("pending|succeeded|declined|requires_action"),
                () -> "this is no operation: " + operation);
        Breach.unless(
                operation.path("type").asString("").equals(type)
                        && operation.path("reference").asString("").equals(reference())
                        && operation.path("amount").asLong(-1)
                                == body.path("amount").asLong(0)
                        && operation.path("currency").asString("").equalsIgnoreCase(currency)
                        && operation.path("parent").asString("").equals(parent)
                        && operation.path("metadata").equals(body.path("metadata")),
                () -> "the %s %s was shown as %s".formatted(type, reference(), operation));
        return operation;
    }
}
