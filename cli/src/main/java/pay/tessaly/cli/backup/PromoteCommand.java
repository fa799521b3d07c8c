package pay.tessaly.cli.backup;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "promote",
        description = {
            "Declare that a restored cluster is the live one.",
            "If its archive had everything, payments go on at once. Otherwise, stop the original for good first; new payments then wait for `tpay recover --resume`."
        })
public final class PromoteCommand extends RemoteCommand implements Callable<Integer> {
    @Option(
            names = "--recover",
            negatable = true,
            description = "Whether the archive may lack payments. Default: it does if a gateway's feed shows one.")
    private @Nullable Boolean recovers;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode answer = promote();
        output.say(answer, answer.path("stage").asString().equals("replaying") ? """
                This cluster is the live one. It books what the gateway shows, and makes no new payment yet.
                Its backup or archive may lack payments, so see that every old node is stopped, and the gateways' keys are replaced.
                Reinstate the keys and webhooks that are still good, if you haven't yet.
                Add any gateway that it lacks, and name them all with `tpay recover --gateways`.
                Have your services send their requests since then again, with the same ids. Then run `tpay recover`.""" : "This cluster is the live one.");
        return 0;
    }

    /** A refusal says how far the feeds or the uploads are, so it asks again for as long as its reason is new. */
    private JsonNode promote() throws InterruptedException {
        String body = recovers == null ? "" : "{\"recover\": " + recovers + "}";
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
