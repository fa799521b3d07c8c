package pay.tessaly.cli.settlement;

import tools.jackson.databind.JsonNode;

/**
 * What names a row of a gateway's feed among all gateways' rows.
 *
 * @param owner as {@link ClearingPosting#ownerIn} has it
 */
public record FeedRow(String operation, String owner) {
    public static FeedRow of(JsonNode row) {
        return new FeedRow(
                row.path("id").asString(),
                FileCheck.ownerOf(
                        row.path("type").asString(), row.path("reference").asString()));
    }
}
