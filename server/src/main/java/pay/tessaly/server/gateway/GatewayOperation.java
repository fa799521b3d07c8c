package pay.tessaly.server.gateway;

import pay.tessaly.base.MalformedException;
import pay.tessaly.server.json.Json;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The fields of a gateway's operation that matter here. */
public record GatewayOperation(String id, String type, String reference, String status) {
    private static final int MAX_ID_CHARS = 32;

    /** The operation in a callback. */
    public static GatewayOperation ofCallback(byte[] body) {
        try (JsonParser parser = Json.field(body, "operation", JsonToken.START_OBJECT)) {
            return read(parser);
        }
    }

    static GatewayOperation read(JsonParser parser) {
        String id = "";
        String type = "";
        String reference = "";
        String status = "";
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "id" -> id = parser.getValueAsString("");
                case "type" -> type = parser.getValueAsString("");
                case "reference" -> reference = parser.getValueAsString("");
                case "status" -> status = parser.getValueAsString("");
                default -> parser.skipChildren();
            }
        }
        if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
            throw new MalformedException("an operation needs an id of 1 to 32 characters");
        }
        return new GatewayOperation(id, type, reference, status);
    }

    /** Whether the gateway started it by itself. Such an operation carries its parent's reference. */
    public boolean isLateFact() {
        return type.equals("chargeback") || type.equals("payout_return");
    }

    public Sighting sighting() {
        return switch (status) {
            case "succeeded" -> new Sighting.Decided(true, id);
            case "declined" -> new Sighting.Decided(false, id);
            default -> new Sighting.Pending(id);
        };
    }
}
