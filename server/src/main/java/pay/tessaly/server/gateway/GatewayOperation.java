package pay.tessaly.server.gateway;

import java.util.Locale;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.ledger.Split;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.server.json.Json;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The fields of a gateway's operation that matter here. */
public record GatewayOperation(
        String id, String type, String reference, String status, String currency, long amount, String parent) {
    private static final int MAX_ID_CHARS = 32;
    private static final int CURRENCY_CHARS = 3;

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
        String currency = "";
        long amount = -1;
        String parent = "";
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "id" -> id = parser.getValueAsString("");
                case "type" -> type = parser.getValueAsString("");
                case "reference" -> reference = parser.getValueAsString("");
                case "status" -> status = parser.getValueAsString("");
                case "currency" -> currency = parser.getValueAsString("");
                case "amount" -> amount = parser.getValueAsLong(-1);
                case "parent" -> parent = parser.getValueAsString("");
                default -> parser.skipChildren();
            }
        }
        return new GatewayOperation(checkedId(id), type, reference, status, currency, amount, parent);
    }

    private static String checkedId(String id) {
        if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
            throw new MalformedException("an operation needs an id of 1 to 32 characters");
        }
        return id;
    }

    /** The money that it moved. Throws {@link MalformedException} unless it is of a type that moves any. */
    public Movement movement() {
        return movement(id, type, currency, amount, parent);
    }

    static Movement movement(String id, String type, String currency, long amount, String parent) {
        Movement.Type known = Movement.Type.named(type);
        if (known == null || currency.length() != CURRENCY_CHARS || amount < 0 || amount > Split.MAX_AMOUNT) {
            throw new MalformedException(
                    "an operation needs a known type, a currency code and an amount from 0 to " + Split.MAX_AMOUNT);
        }
        return new Movement(
                checkedId(id),
                known,
                currency.toUpperCase(Locale.ROOT),
                amount,
                known.isLateFact() ? checkedId(parent) : "");
    }

    /** Given that it has the call's reference: whether it may be the call's. Only a field that is there can rule that out. */
    boolean isFor(GatewayCall call) {
        return (amount <= 0 || amount == call.amount())
                && (currency.isEmpty() || currency.equalsIgnoreCase(call.currency()));
    }

    /** Whether the gateway started it by itself. Such an operation carries its parent's reference. */
    public boolean isLateFact() {
        return type.equals("chargeback") || type.equals("payout_return");
    }

    /** What it shows of the operation that has its reference. A late fact proves that its parent succeeded. */
    public Sighting sighting() {
        if (isLateFact()) {
            return new Sighting.Decided(true, checkedId(parent));
        }
        return switch (status) {
            case "succeeded" -> new Sighting.Decided(true, id);
            case "declined" -> new Sighting.Decided(false, id);
            default -> new Sighting.Pending(id);
        };
    }
}
