package pay.tessaly.cli.backup;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
        JsonNode answer = remote().send(
                        "POST", "/v1/restore/promote", recovers == null ? "" : "{\"recover\": " + recovers + "}")
                .json();
        output.say(answer, answer.path("stage").asString().equals("replaying") ? """
                This cluster is the live one. It books what the gateway shows, and makes no new payment yet.
                Its backup or archive may lack payments, so see that every old node is stopped, and the gateways' keys are replaced.
                Reinstate the keys and webhooks that are still good, if you haven't yet.
                Add any gateway that it lacks, and name them all with `tpay recover --gateways`.
                Have your services send their requests since then again, with the same ids. Then run `tpay recover`.""" : "This cluster is the live one.");
        return 0;
    }
}
