package pay.tessaly.cli.local;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The answer to {@code GET /v1/cluster/archive}, as an operator wants to see it. */
public record ArchiveReport(JsonNode json) {
    public static final String PATH = "/v1/cluster/archive";

    public boolean isOff() {
        return state().equals("off");
    }

    /** Whether it can be restored, and is on its way to no other state. */
    public boolean isOn() {
        return state().equals("on") || state().equals("trailing");
    }

    /** Whether checkouts go on without it. */
    public boolean hasStoppedWaiting() {
        return List.of("open", "catching_up", "trailing").contains(state());
    }

    public boolean hasProblems() {
        return !json.path("problems").isEmpty();
    }

    public boolean needsSpare() {
        return json.path("needs_spare").asBoolean(false);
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
            case "trailing" ->
                archive + " trails the cluster. Nothing waits for it, and a restore would lose the last "
                        + json.path("lag_ms").asLong() + " ms.";
            case "opening" -> archive + " is about to trail the cluster, once every leader has heard of that.";
            case "open" ->
                archive
                        + " hasn't recorded that checkouts no longer wait for it. Refunds and payouts wait until it has.";
            case "catching_up" ->
                archive + " is catching up. Nothing waits for it, and it protects nothing new yet. " + stillAwaited();
            default -> archive + " is being turned on, and doesn't have everything yet. " + stillAwaited();
        };
    }

    /** A further line, if history leaves the local disks or has left them. */
    public String tiering() {
        long evicted = json.path("evicted_bytes").asLong(0);
        String left = megabytes(evicted) + " of history have left the local disks.";
        if (needsSpare()) {
            return "\n" + left + " They are in one store only, and no more will leave until you name a second with"
                    + " `tpay archive keep-local SIZE --spare URL`.";
        }
        if (json.has("keep_local_bytes")) {
            return "\nEach node keeps within "
                    + megabytes(json.path("keep_local_bytes").asLong()) + ". " + left;
        }
        return evicted == 0 ? "" : "\n" + left + " No more will.";
    }

    private static String megabytes(long bytes) {
        return String.format(Locale.ROOT, "%,d MB", bytes / 1_000_000);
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
        if (json.path("shards_left").isEmpty() && hasStoppedWaiting()) {
            return "It waits for its first cut.";
        }
        return json.path("shards_left").isEmpty()
                ? "Uploads are " + json.path("lag_ms").asLong() + " ms behind, and must keep within 2 s."
                : "It waits for " + json.path("shards_left").size() + " shards.";
    }

    /** The summary, and each node's problem. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>(List.of(summary() + tiering()));
        json.path("problems")
                .forEach(problem -> lines.add("Node %s can't use it: %s"
                        .formatted(
                                problem.path("node").asString(),
                                problem.path("detail").asString())));
        return lines;
    }
}
