package pay.tessaly.cli.operate;

import java.util.Map;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "rotate-webhook-secret",
        description =
                "Change the secret of the gateway's callbacks, without a restart. The new one is in TPAY_NEW_WEBHOOK_SECRET.")
public final class RotateWebhookSecretCommand extends RemoteCommand implements Callable<Integer> {
    @Option(
            names = "--overlap",
            paramLabel = "SECONDS",
            description = "How long the old secret still works. Default: ${DEFAULT-VALUE}.")
    private long overlapS = 86_400;

    @Override
    public Integer call() throws InterruptedException {
        String secret = System.getenv("TPAY_NEW_WEBHOOK_SECRET");
        if (secret == null) {
            throw new CommandFailure("set TPAY_NEW_WEBHOOK_SECRET to the gateway's new secret");
        }
        JsonNode answer = remote().put("/v1/gateway/webhook-secret", Map.of("secret", secret, "overlap_s", overlapS));
        output.say(
                answer,
                "Rotated. The old secret works until "
                        + answer.path("previous_valid_until").asString() + ".");
        return 0;
    }
}
