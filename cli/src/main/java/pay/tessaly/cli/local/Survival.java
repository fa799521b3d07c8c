package pay.tessaly.cli.local;

import java.util.Optional;
import pay.tessaly.cluster.placement.Shard;
import tools.jackson.databind.JsonNode;

/** What the answer to {@code init}, or to {@code GET /v1/cluster}, says that the cluster survives. */
public record Survival(JsonNode answer) {
    public int replicas() {
        return answer.path("replicas").asInt(Shard.MIN_REPLICAS);
    }

    /** Empty from a node of version 0.2. */
    public Optional<String> describe() {
        JsonNode survives = answer.path("survives");
        if (!survives.isObject()) {
            return Optional.empty();
        }
        int zones = survives.path("zones").asInt();
        return Optional.of("With %d replicas of each shard and %d of the directory, it survives the loss of %s, %s."
                .formatted(
                        replicas(),
                        answer.path("directory_replicas").asInt(),
                        any(survives.path("nodes").asInt(), "node"),
                        zones == 0 ? "but not of a zone" : "or of " + any(zones, "zone")));
    }

    private static String any(int count, String thing) {
        return count == 1 ? "any one " + thing : "any " + count + " " + thing + "s";
    }
}
