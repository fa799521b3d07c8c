package pay.tessaly.cli.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import pay.tessaly.cli.remote.Remote;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** How far a restore has come, and what its operator does next. Reading it changes nothing. */
record RecoverySteps(List<Step> steps) {
    /** @param note what the operator must see to before the command, or empty */
    record Step(String what, boolean isDone, String command, String note) {}

    static RecoverySteps read(Remote remote) throws InterruptedException {
        JsonNode restore = remote.getUnless(
                "/v1/restore",
                rejected -> List.of("not_found", "not_promoted").contains(rejected.code())
                        ? JsonNodeFactory.instance.objectNode().put("code", rejected.code())
                        : null);
        return new RecoverySteps(
                switch (restore.path("code").asString("")) {
                    case "not_found" -> List.of();
                    case "not_promoted" ->
                        List.of(new Step(
                                "Promote the cluster that was restored from the archive",
                                false,
                                "tpay promote",
                                "Stop every old node first. The command says what else it must know."));
                    default -> afterLoss(restore, remote);
                });
    }

    private static List<Step> afterLoss(JsonNode restore, Remote remote) throws InterruptedException {
        String stage = restore.path("stage").asString();
        boolean isPromoted = !stage.equals("standby");
        boolean hasResumed = stage.equals("searching");
        String gateways =
                String.join(",", remote.get("/v1/gateways").path("gateways").findValuesAsString("name"));
        int unsent = restore.path("unsent_count").asInt();
        List<Step> steps = new ArrayList<>();
        steps.add(new Step(
                "Promote the cluster",
                isPromoted && !restore.path("old_nodes_unfenced").asBoolean(false),
                "tpay promote",
                "Stop every old node first, and replace the gateway's key at the provider and on the new nodes."));
        steps.add(new Step(
                "Name the lost cluster's gateways",
                isPromoted && !restore.path("needs_gateways").asBoolean(),
                "tpay recover --gateways " + gateways,
                "First add any gateway that was added after the backup, and name it too."));
        steps.add(new Step(
                "Book what the gateways show",
                hasResumed
                        || (isPromoted
                                && restore.path("caught_up").asBoolean()
                                && restore.path("open_payout_breaks").asInt() + unsent == 0),
                "tpay recover",
                unsent == 0
                        ? ""
                        : "It lists the " + unsent
                                + " open refunds and payouts that no gateway has, and how to fail or send them."));
        steps.add(new Step(
                "Resume checkouts, captures and refunds",
                hasResumed,
                "tpay recover --resume",
                "First have your services send every request since %s again, and repeat the holds and other changes that the events of type audit.recorded show."
                        .formatted(restore.path("backup_taken_at").asString())));
        steps.add(
                new Step(
                        "Open the payouts",
                        !restore.path("payouts_wait").asBoolean(),
                        "tpay open-payouts --gateways " + gateways + " --pending FILE",
                        "FILE has the references of each provider's pending payouts, refunds and captures. Put the old keys in TPAY_OLD_GATEWAY_KEYS."));
        steps.add(new Step(
                "Finish the restore",
                false,
                "tpay recover --finish",
                "Wait until no client will send an old id again."));
        addReinstating("keys", "name", remote, steps);
        addReinstating("webhooks", "id", remote, steps);
        return steps;
    }

    /** These come last, since one that was withdrawn after the backup rightly stays suspended, and mustn't hide the next step. */
    private static void addReinstating(String kind, String nameField, Remote remote, List<Step> steps)
            throws InterruptedException {
        String suspended = remote.get("/v1/" + kind)
                .path(kind)
                .valueStream()
                .filter(each -> each.path("suspended").asBoolean(false))
                .map(each -> each.path(nameField).asString())
                .collect(Collectors.joining(" "));
        if (!suspended.isEmpty()) {
            steps.add(new Step(
                    "At any time, reinstate those of the suspended " + kind + " that are still good",
                    false,
                    "tpay " + kind + " reinstate " + suspended,
                    ""));
        }
    }

    private List<Step> left() {
        return steps.stream().filter(step -> !step.isDone).toList();
    }

    ObjectNode json() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode listed = json.putArray("steps");
        steps.forEach(step -> listed.addObject()
                .put("step", step.what)
                .put("done", step.isDone)
                .put("command", step.command));
        return left().isEmpty() ? json : json.put("next", left().getFirst().command);
    }

    String describe() {
        if (left().isEmpty()) {
            return "No restore is under way: this cluster was never restored, or its restore is finished.";
        }
        Step next = left().getFirst();
        return steps.stream()
                        .map(step -> step.isDone ? "done   " + step.what : "to do  " + step.what + ": " + step.command)
                        .collect(Collectors.joining("\n"))
                + "\n\nNext: " + next.command
                + (next.note.isEmpty() ? "" : '\n' + next.note);
    }
}
