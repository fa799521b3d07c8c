package pay.tessaly.cli.backup;

import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import pay.tessaly.cli.remote.Remote;
import tools.jackson.databind.JsonNode;

/** Has a cluster whose restore is finished void the authorizations of the orders that it lost. Each method returns how many it voided. */
record HoldVoiding(Remote remote) {
    private static final String HOLDS = "/v1/restore/holds";
    private static final int REFERENCES_A_CALL = 100;

    /** Goes by the gateways' own lists. */
    int ofAllOpen() throws InterruptedException {
        int voided = 0;
        for (JsonNode gateway : remote.get("/v1/gateways").path("gateways")) {
            String after = null;
            for (boolean more = !gateway.path("state").asString().equals("closed"); more; ) {
                JsonNode page = remote.get(
                        HOLDS, Remote.fields("gateway", gateway.path("name").asString(), "after", after));
                voided += of(page.path("references")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList());
                after = page.path("next").asString("");
                more = page.path("more").asBoolean();
            }
        }
        return voided;
    }

    /** Goes by the operator's list, which then stands in for that of any gateway that has none. */
    int ofListed(List<String> references) throws InterruptedException {
        int voided = of(references);
        remote.call("POST", HOLDS, Map.of());
        return voided;
    }

    private int of(List<String> references) throws InterruptedException {
        int voided = 0;
        for (List<String> some : references.stream()
                .gather(Gatherers.windowFixed(REFERENCES_A_CALL))
                .toList()) {
            JsonNode answer = release(some);
            voided += answer.path("voided").asInt();
            for (JsonNode lost : answer.path("left")) {
                voided += release(List.of(lost.asString())).path("voided").asInt();
            }
        }
        return voided;
    }

    private JsonNode release(List<String> references) throws InterruptedException {
        return remote.call("POST", HOLDS, Remote.fields("references", references));
    }
}
