package pay.tessaly.cli.backup;

import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
        name = "promote",
        description = {
            "Declare that a restored cluster is the live one.",
            "After a take-over from an archive, payments go on at once. After a backup's restore, stop the original for good first; new payments then wait for `tpay recover --resume`."
        })
public final class PromoteCommand extends RemoteCommand implements Callable<Integer> {
    @Override
    public Integer call() throws InterruptedException {
        JsonNode answer = remote().call("POST", "/v1/restore/promote");
        output.say(answer, answer.path("stage").asString().equals("replaying") ? """
                This cluster is the live one. It books what the gateway shows, and makes no new payment yet.
                Have your services send their requests since the backup again, with the same ids. Then run `tpay recover`.""" : "This cluster is the live one.");
        return 0;
    }
}
