package pay.tessaly.cli.backup;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "promote",
        description = {
            "Declare that a restored cluster is the live one.",
            "After a take-over it names the archive's last write, and asks whether the old cluster ended then. No money moves until the old nodes can move none.",
            "After a backup's restore, stop the original for good first. New payments then wait for `tpay recover --resume`."
        })
public final class PromoteCommand extends RemoteCommand implements Callable<Integer> {
    @Option(
            names = "--recover",
            negatable = true,
            description =
                    "Whether the old cluster may have gone on after the archive's last write. It is needed unless the archive is known to lack payments.")
    private @Nullable Boolean recovers;

    @Option(
            names = "--without-feeds",
            description = "With --no-recover, don't compare the archive with the gateways' feeds, as when one is down.")
    private boolean isWithoutFeeds;

    @Mixin
    private OldNodesOption oldNodes;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode answer = promote();
        if (answer.has("last_write_at")) {
            System.err.println("The archive's last write was at "
                    + answer.path("last_write_at").asString() + ".");
        }
        output.say(answer, answer.path("stage").asString().equals("replaying") ? """
                This cluster is the live one. It books what the gateway shows, and makes no new payment yet.
                Its backup or archive may lack payments, so see that every old node is stopped, and the gateways' keys are replaced.
                Reinstate the keys and webhooks that are still good, if you haven't yet.
                Add any gateway that it lacks, and name them all with `tpay recover --gateways`.
                Have your services send their requests since then again, with the same ids. Then run `tpay recover`.""" : "This cluster is the live one.");
        if (answer.path("old_nodes_unfenced").asBoolean(false)) {
            System.err.println(
                    "Before the resume, run this again with the revoked gateway keys in TPAY_OLD_GATEWAY_KEYS, or with --old-nodes-destroyed.");
        }
        return 0;
    }

    /** A refusal says how far the feeds or the uploads are, so it asks again for as long as its reason is new. */
    private JsonNode promote() throws InterruptedException {
        Map<String, Object> fields = Remote.fields("recover", recovers, "without_feeds", isWithoutFeeds ? true : null);
        fields.putAll(oldNodes.ifGiven());
        String body = Remote.json(fields);
        Set<String> heard = new HashSet<>();
        while (true) {
            try {
                return remote().send("POST", "/v1/restore/promote", body).json();
            } catch (CommandFailure failure) {
                String why = String.valueOf(failure.getMessage());
                if (!failure.isUnsettled() || !heard.add(why)) {
                    throw failure;
                }
                System.err.println("Waiting: " + why);
            }
        }
    }
}
