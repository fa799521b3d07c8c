package pay.tessaly.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "recover",
        description =
                "After a restore: wait for reconciliation, charge each payout that the backup lacks to its seller, and resume payouts and refunds. It can be repeated safely.")
final class RecoverCommand implements Callable<Integer> {
    private static final String BREAKS = "/v1/reconciliation/breaks";
    private static final String CHARGE =
            "{\"resolution\": \"seller\", \"note\": \"paid after the backup that was restored\"}";
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_NOTICE = 15;

    @Mixin
    private NodeAccess access;

    @Option(
            names = "--finish",
            description =
                    "Also stop searching the gateway before each new payment. Only once no client will send an id from before the restore again.")
    private boolean finish;

    @Override
    public Integer call() throws InterruptedException {
        AdminClient node = access.client();
        Instant backup = awaitReconciliation(node);
        List<String> payouts = new ArrayList<>();
        long[] others = {0};
        forEachBreak(node, found -> {
            if (found.path("type").asString().equals("payout")
                    && found.path("cause").asString().equals("missing_in_ledger")
                    && found.has("seller")
                    && Instant.parse(found.path("found_at").asString()).isAfter(backup)) {
                payouts.add(found.path("id").asString());
            } else {
                others[0]++;
            }
        });
        for (String id : payouts) {
            node.require("POST", BREAKS + "/" + id + "/resolve", CHARGE);
        }
        System.out.println("Charged " + payouts.size() + " payouts to their sellers.");
        node.require("POST", "/v1/intake/refunds/resume", "");
        node.require("POST", "/v1/intake/payouts/resume", "");
        System.out.println("Payouts and refunds are resumed.");
        System.out.println(
                others[0]
                        + " other breaks are open; see `tpay breaks list`. One closes by itself when its request is sent again.");
        if (finish) {
            node.require("DELETE", "/v1/restore", "");
            System.out.println("The gateway is no longer searched first.");
        }
        return 0;
    }

    /** Returns when the backup was taken. */
    private static Instant awaitReconciliation(AdminClient node) throws InterruptedException {
        for (int polls = 0; ; polls++) {
            AdminClient.Answer answer = node.get("/v1/restore");
            if (answer.status() == 0 || !(answer.isOk() || answer.isRetriable())) {
                throw new CommandFailure(answer.detail());
            }
            if (answer.json().path("caught_up").asBoolean(false)) {
                return Instant.parse(answer.json().path("backup_taken_at").asString());
            }
            if (polls % POLLS_PER_NOTICE == 0) {
                System.out.println("Waiting: "
                        + (answer.isOk() ? "reconciliation is catching up with the gateway's feed" : answer.detail()));
            }
            Thread.sleep(POLL);
        }
    }

    private static void forEachBreak(AdminClient node, Consumer<JsonNode> action) throws InterruptedException {
        String after = "";
        JsonNode page;
        do {
            page = node.require("GET", BREAKS + "?limit=1000&after=" + after, "");
            page.path("breaks").forEach(action);
            after = page.path("next").asString("");
        } while (page.path("more").asBoolean());
    }
}
