package pay.tessaly.cli.backup;

import static pay.tessaly.cli.remote.Remote.fields;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.RemoteCommand;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.recovery.PayoutGate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "open-payouts",
        description = {
            "Let a restored cluster pay sellers again, after `tpay recover --resume`.",
            "It needs three facts that no gateway tells, and without which a balance could be paid twice."
        })
public final class OpenPayoutsCommand extends RemoteCommand implements Callable<Integer> {
    private static final String RESTORE = "/v1/restore";
    private static final int REFERENCES_A_CALL = 20;

    @Option(
            names = "--gateways",
            required = true,
            split = ",",
            paramLabel = "NAME",
            description = "Every gateway that the lost cluster had, retired ones too.")
    private List<String> gateways = new ArrayList<>();

    @Option(
            names = "--pending",
            required = true,
            paramLabel = "FILE",
            description =
                    "The reference of each payout, refund and capture that the providers show as pending, one a line. It may be empty. Run the command again for each further list.")
    private Path pending;

    @Mixin
    private OldNodesOption oldNodes;

    @Override
    public Integer call() throws InterruptedException {
        Map<String, Object> proof = oldNodes.required();
        List<String> references = readPending();
        remote().call("POST", RESTORE + "/gateways", fields("names", gateways));
        awaitRereading();
        int booked = book(references);
        JsonNode answer = remote().call("POST", RESTORE + "/payouts", proof);
        boolean isPaused = remote().get("/v1/intake").path("payouts").asString().equals("paused");
        output.say(
                answer.asObject().put("booked", booked),
                "%d of the %d listed operations are booked as payouts or refunds.%s\n%s"
                        .formatted(
                                booked,
                                references.size(),
                                booked < references.size() ? " The others have failed, or belong to no sale." : "",
                                isPaused
                                        ? "The restore no longer keeps payouts back, but they are still paused. See `tpay resume payouts`."
                                        : "Payouts are open."));
        if (answer.path("stage").asString().equals("live")
                && !remote().get("/v1/era").path("era").asString().isEmpty()) {
            System.err.println(RecoverCommand.describeVoided(new HoldVoiding(remote()).ofAllOpen()));
        }
        return 0;
    }

    private List<String> readPending() throws InterruptedException {
        var own = new References(remote().get("/v1/cluster").path("cluster").asString());
        return ReferenceFile.read(
                pending,
                reference -> Optional.ofNullable(own.parse(reference))
                        .filter(ref -> PayoutGate.LISTED_KINDS.contains(ref.kind()))
                        .isPresent(),
                "of a payout, refund or capture of this cluster, as in " + own.cluster() + ":p:SELLER:ID:1");
    }

    /** An empty list is sent too. */
    private int book(List<String> references) throws InterruptedException {
        int booked = 0;
        for (int from = 0; from == 0 || from < references.size(); from += REFERENCES_A_CALL) {
            List<String> some = references.subList(from, Math.min(references.size(), from + REFERENCES_A_CALL));
            booked += remote().call("POST", RESTORE + "/pending", fields("references", some.isEmpty() ? null : some))
                    .path("booked")
                    .asInt();
        }
        return booked;
    }

    private void awaitRereading() throws InterruptedException {
        for (int polls = 0; remote().find(RESTORE).path("rereading_shards").asInt(0) > 0; polls++) {
            if (polls == 0) {
                System.err.println(
                        "Waiting: old operations are being read again, to find those that failed after the backup");
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }
}
