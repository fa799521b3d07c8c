package pay.tessaly.api.openapi;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.journal.EntryKind;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The schemas that follow lists in the code, and so can't fall behind them. */
final class ListedValues {
    private ListedValues() {}

    static void addTo(ObjectNode schemas) {
        EventTypes.ALL.forEach(schemas.withObject("/EventType").putArray("enum")::add);
        names(EntryKind.values()).forEach(schemas.withObject("/EntryKind").putArray("enum")::add);

        ObjectNode endedLeg = schemas.path("Checkout").asObject().deepCopy();
        endedLeg.put("description", "A checkout, and the seller or platform leg that has ended.");
        endedLeg.withObject("/properties/seller").put("$ref", "Id");
        endedLeg.withObject("/properties/platform").put("$ref", "PlatformLeg");
        schemas.set("EndedLeg", endedLeg);

        ObjectNode record = schemas.path("AuditEvent").asObject().deepCopy();
        record.withObject("/properties").remove("id");
        record.withArray("/required").removeIf(name -> name.asString().equals("id"));
        schemas.set("AuditRecord", record);
        addEvents(schemas);
    }

    private static List<String> names(Enum<?>... values) {
        return Stream.of(values).map(Json::name).toList();
    }

    /** {@code Event} becomes a choice among copies of itself, one for each kind of {@code data}. */
    private static void addEvents(ObjectNode schemas) {
        ObjectNode common = schemas.path("Event").asObject();
        ObjectNode event = schemas.putObject("Event");
        ArrayNode choices = event.putArray("oneOf");
        ObjectNode mapping =
                event.putObject("discriminator").put("propertyName", "type").putObject("mapping");
        for (String type : EventTypes.ALL) {
            String name = dataOf(type) + "Event";
            if (!schemas.has(name)) {
                ObjectNode choice = common.deepCopy();
                choice.withObject("/properties/data").put("$ref", dataOf(type));
                schemas.set(name, choice);
                choices.addObject().put("$ref", name);
            }
            schemas.withArray("/" + name + "/properties/type/enum").add(type);
            mapping.put(type, OpenApi.SCHEMAS + name);
        }
    }

    private static String dataOf(String type) {
        return switch (type.substring(0, type.indexOf('.'))) {
            case "checkout" -> "Checkout";
            case "leg" -> "EndedLeg";
            case "refund" -> type.equals("refund.returned") ? "LateFact" : "Refund";
            case "payout" -> "Payout";
            case "adjustment", "debt" -> "Entry";
            case "settings" -> "SellerSettings";
            case "hold" -> "Hold";
            case "approval" -> "Approval";
            case "audit" -> "Audited";
            case "run" -> "PayoutRun";
            case "break" -> "Break";
            case "funds" -> "Funds";
            case "chargeback", "capture", "fee", "bank_transfer" -> "LateFact";
            default -> throw new IllegalStateException("no schema is named for the data of " + type);
        };
    }
}
