package pay.tessaly.cli.finance;

import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/** What each gateway holds, from the {@code feeds} of a reconciliation. Gateways count from 1, in the order of {@code --gateway}. */
final class GatewayPositions {
    private GatewayPositions() {}

    static boolean areCurrent(JsonNode feeds) {
        return feeds.valueStream()
                .allMatch(feed -> feed.path("balances_up_to").asLong(Long.MAX_VALUE)
                        >= feed.path("position").asLong());
    }

    static JsonNode table(JsonNode feeds) {
        ArrayNode rows = JsonMapper.shared().createArrayNode();
        for (int index = 0; index < feeds.size(); index++) {
            for (JsonNode balance : feeds.path(index).path("balances")) {
                rows.addObject()
                        .put("gateway", index + 1)
                        .put("currency", balance.path("currency").asString())
                        .set("holds", balance.path("amount"));
            }
        }
        return rows;
    }

    /** Names the negative positions, which a sum over the gateways can hide. It is empty if there are none. */
    static String overdrawn(JsonNode feeds) {
        return table(feeds)
                .valueStream()
                .filter(row -> row.path("holds").asBigInteger().signum() < 0)
                .map(row -> "gateway %s is overdrawn by %s %s"
                        .formatted(
                                row.path("gateway"),
                                row.path("currency").asString(),
                                row.path("holds").asBigInteger().negate()))
                .collect(Collectors.joining(" and "));
    }
}
