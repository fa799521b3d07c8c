package pay.tessaly.cli.local;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The answer to {@code GET /v1/cluster/archive}, as an operator wants to see it. */
public record ArchiveReport(JsonNode json) {
    public static final String PATH = "/v1/cluster/archive";

    public boolean isOff() {
        return state().equals("off");
    }

    /** Whether a restore would lose nothing that was confirmed. */
    public boolean isOn() {
        return state().equals("on");
    }

    public boolean hasProblems() {
        return !json.path("problems").isEmpty();
    }

    private String state() {
        return json.path("state").asString("off");
    }

    public String summary() {
        String archive = "The archive at " + json.path("url").asString("");
        return switch (state()) {
            case "off" -> "There is no archive, so a restore loses all that came after the last backup.";
            case "on" ->
                archive + " is on, and " + json.path("lag_ms").asLong() + " ms behind."
                        + (hasProblems() ? " Payments wait for it wherever a node that can't use it leads." : "");
            default -> archive + " is being turned on, and protects nothing yet. " + stillAwaited();
        };
    }

    private String stillAwaited() {
        long megabytes = json.path("history_left_bytes").asLong() / 1_000_000;
        if (megabytes > 0) {
            return megabytes + " MB of history are left to upload.";
        }
        String nodes =
                json.path("nodes_left").valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
        if (!nodes.isEmpty()) {
            return "It waits for " + nodes + "; a member that is down must be started or removed.";
        }
        return json.path("shards_left").isEmpty()
                ? "Uploads are " + json.path("lag_ms").asLong() + " ms behind, and must keep within 2 s."
                : "It waits for " + json.path("shards_left").size() + " shards.";
    }

    /** The summary, and each node's problem. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>(List.of(summary()));
        json.path("problems")
                .forEach(problem -> lines.add("Node %s can't use it: %s"
                        .formatted(
                                problem.path("node").asString(),
                                problem.path("detail").asString())));
        return lines;
    }
}
