package pay.tessaly.cli.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
        name = "recover",
        description = {
            "Resume payouts and refunds after a restore.",
            "It waits for reconciliation, and charges each payout that the backup lacks to its seller. It can be repeated safely."
        })
public final class RecoverCommand extends RemoteCommand implements Callable<Integer> {
    private static final String BREAKS = "/v1/reconciliation/breaks";
    private static final String CHARGE =
            "{\"resolution\": \"seller\", \"note\": \"paid after the backup that was restored\"}";
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_NOTICE = 15;

    @Option(
            names = "--finish",
            description =
                    "Also stop searching the gateway before each new payment. Only once no client will send an id from before the restore again.")
    private boolean finish;

    @Override
    public Integer call() throws InterruptedException {
        Instant backup = awaitReconciliation();
        List<String> payouts = new ArrayList<>();
        long[] others = {0};
        remote().pages(
                        BREAKS,
                        Map.of(),
                        page -> page.json().path("breaks").forEach(found -> {
                            if (found.path("type").asString().equals("payout")
                                    && found.path("cause").asString().equals("missing_in_ledger")
                                    && found.has("seller")
                                    && Instant.parse(found.path("found_at").asString())
                                            .isAfter(backup)) {
                                payouts.add(found.path("id").asString());
                            } else {
                                others[0]++;
                            }
                        }));
        for (String id : payouts) {
            remote().send("POST", BREAKS + "/" + id + "/resolve", CHARGE);
        }
        remote().call("POST", "/v1/intake/refunds/resume");
        remote().call("POST", "/v1/intake/payouts/resume");
        if (finish) {
            remote().call("DELETE", "/v1/restore");
        }
        output.say(
                JsonMapper.shared()
                        .valueToTree(Map.of("charged", payouts, "other_breaks", others[0], "finished", finish)),
                """
                Charged %d payouts to their sellers.
                Payouts and refunds are resumed.
                %d other breaks are open; see `tpay breaks list`. One closes by itself when its request is sent again.%s""".formatted(payouts.size(), others[0], finish ? "\nThe gateway is no longer searched first." : ""));
        return 0;
    }

    /** Returns when the backup was taken. */
    private Instant awaitReconciliation() throws InterruptedException {
        for (int polls = 0; ; polls++) {
            JsonNode restore = remote().get("/v1/restore");
            if (restore.path("caught_up").asBoolean()) {
                return Instant.parse(restore.path("backup_taken_at").asString());
            }
            if (polls % POLLS_PER_NOTICE == 0) {
                System.err.println("Waiting: reconciliation is catching up with the gateway's feed");
            }
            Thread.sleep(POLL);
        }
    }
}
