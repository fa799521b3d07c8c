package pay.tessaly.cli.finance;

import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** What each gateway holds, from the {@code feeds} of a reconciliation. Gateways count from 1, in the order in which the cluster got them. */
final class GatewayPositions {
    private GatewayPositions() {}

    static JsonNode table(JsonNode feeds) {
        ArrayNode rows = JsonMapper.shared().createArrayNode();
        for (int index = 0; index < feeds.size(); index++) {
            for (JsonNode balance : feeds.path(index).path("balances")) {
                rows.addObject()
                        .put("gateway", index + 1)
                        .put("name", feeds.path(index).path("gateway").asString(""))
                        .put("currency", balance.path("currency").asString())
                        .set("holds", balance.path("amount"));
            }
        }
        return rows;
    }

    /** Names the negative positions among these objections. It is empty if there are none. */
    static String overdrawn(JsonNode objections) {
        return objections
                .valueStream()
                .filter(each -> each.path("cause").asString().equals("overdrawn"))
                .map(each -> "gateway %s is overdrawn by %s %s"
                        .formatted(each.path("gateway"), each.path("currency").asString(), each.path("amount")))
                .collect(Collectors.joining(" and "));
    }
}
