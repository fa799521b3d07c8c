package pay.tessaly.cli.operate;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "keys", description = "Make, list, revoke and reinstate API keys.")
public final class KeysCommand extends RemoteCommand {
    @Command(description = "Make a key and print it. It can't be shown again.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Who holds it. A name is never used twice.") String name,
            @Option(
                            names = "--scope",
                            required = true,
                            paramLabel = "SCOPE",
                            description =
                                    "checkout, support, finance, payouts, adjustments, read-only, export, metrics or admin.")
                    String scope,
            @Option(
                            names = "--expires-at",
                            paramLabel = "TIME",
                            description = "Such as 2027-06-30T00:00:00Z. Default: never.")
                    @Nullable
                    String expiresAt,
            @Option(
                            names = "--max-amount",
                            paramLabel = "CODE=MINOR_UNITS",
                            description =
                                    "The most that one request may move. Repeat it for each currency that the key may use.")
                    @Nullable
                    Map<String, Long> maxAmounts,
            @Option(
                            names = "--daily-amount",
                            paramLabel = "CODE=MINOR_UNITS",
                            description =
                                    "What it may move in 24 hours with nobody's approval. Repeat it for each currency.")
                    @Nullable
                    Map<String, Long> dailyAmounts,
            @Option(
                            names = "--approval-above",
                            paramLabel = "CODE=MINOR_UNITS",
                            description = "A larger request needs another key's approval. It needs --daily-amount.")
                    @Nullable
                    Map<String, Long> thresholds)
            throws InterruptedException {
        JsonNode answer = remote().call(
                        "POST",
                        "/v1/keys",
                        fields(
                                "name",
                                name,
                                "scope",
                                scope,
                                "expires_at",
                                expiresAt,
                                "max_amount",
                                maxAmounts,
                                "daily_amount",
                                dailyAmounts,
                                "approval_above",
                                thresholds));
        output.say(answer, answer.path("key").asString());
    }

    @Command(description = "List the keys' names and scopes.")
    void list() throws InterruptedException {
        output.list(
                remote().get("/v1/keys").path("keys"),
                "name",
                "scope",
                "revoked",
                "created_at",
                "suspended",
                "expires_at");
    }

    @Command(
            description = "Let keys work again after a restore. Name only those that weren't revoked after the backup.")
    void reinstate(
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "The keys' names.") List<String> names)
            throws InterruptedException {
        for (String name : names) {
            output.say(remote().call("POST", path("/v1/keys/{}/reinstate", name)), "Reinstated " + name + ".");
        }
    }

    @Command(description = "Revoke a key, for good.")
    void revoke(@Parameters(paramLabel = "NAME", description = "The key's name.") String name)
            throws InterruptedException {
        output.say(remote().call("DELETE", path("/v1/keys/{}", name)), "Revoked " + name + ".");
    }
}
