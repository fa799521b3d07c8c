package pay.tessaly.cli.operate;

import static pay.tessaly.cli.remote.Remote.fields;
import static pay.tessaly.client.Paths.path;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "gateways", description = "Add, change, drain, retire and list the card gateways.")
public final class GatewaysCommand extends RemoteCommand {
    private static final String KEY = "TPAY_NEW_GATEWAY_KEY";
    private static final String SECRET = "TPAY_NEW_WEBHOOK_SECRET";
    private static final String NAME = "The gateway's name.";

    @Command(
            description =
                    "Add a gateway, or change what is given. Its secrets are read from " + KEY + " and " + SECRET + ".")
    void set(
            @Parameters(paramLabel = "NAME", description = "A name that you choose.") String name,
            @Parameters(paramLabel = "ADDRESS", arity = "0..1", description = "Its adapter's URL.") @Nullable
                    String address,
            @Option(
                            names = "--key-ttl",
                            paramLabel = "SECONDS",
                            description = "Count on it to remember keys for at most this long. Default: 86400.")
                    @Nullable
                    Long keyTtlS,
            @Option(
                            names = "--profile",
                            paramLabel = "FILE",
                            description = "Count on no more than this profile, in JSON.")
                    @Nullable
                    Path profile,
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            description = "The requests a second that it takes, or 0 for none declared.")
                    @Nullable
                    Long rate,
            @Option(
                            names = "--refund-rate",
                            paramLabel = "N",
                            description = "The refunds a second that it takes, or 0.")
                    @Nullable
                    Long refundRate,
            @Option(
                            names = "--payout-rate",
                            paramLabel = "N",
                            description = "The payouts a second that it takes, or 0.")
                    @Nullable
                    Long payoutRate)
            throws InterruptedException {
        put(
                name,
                fields(
                        "url",
                        address,
                        "key",
                        System.getenv(KEY),
                        "webhook_secret",
                        System.getenv(SECRET),
                        "key_ttl_s",
                        keyTtlS,
                        "profile",
                        profile == null ? null : read(profile),
                        "rate",
                        rate,
                        "refund_rate",
                        refundRate,
                        "payout_rate",
                        payoutRate));
    }

    private static JsonNode read(Path profile) {
        try {
            return JsonMapper.shared().readTree(Files.readAllBytes(profile));
        } catch (IOException _) {
            throw new CommandFailure("--profile " + profile + " can't be read");
        } catch (JacksonException malformed) {
            throw new CommandFailure("--profile " + profile + " is not valid JSON: " + malformed.getOriginalMessage());
        }
    }

    @Command(description = "Send it new orders again.")
    void activate(@Parameters(paramLabel = "NAME", description = NAME) String name) throws InterruptedException {
        put(name, fields("state", "active"));
    }

    @Command(description = "Send it no new orders. Its captures, refunds and payouts go on.")
    void drain(@Parameters(paramLabel = "NAME", description = NAME) String name) throws InterruptedException {
        put(name, fields("state", "draining"));
    }

    @Command(description = "Send it nothing new at all. This is refused while it has open work.")
    void retire(@Parameters(paramLabel = "NAME", description = NAME) String name) throws InterruptedException {
        put(name, fields("state", "retired"));
    }

    @Command(description = "Record that a retired gateway's account is gone, so that a restore doesn't wait for it.")
    void close(@Parameters(paramLabel = "NAME", description = NAME) String name) throws InterruptedException {
        put(name, fields("state", "closed"));
    }

    @Command(description = "List the gateways, with their health as one node sees it.")
    void list() throws InterruptedException {
        output.list(
                remote().get("/v1/gateways").path("gateways"),
                "number",
                "name",
                "state",
                "url",
                "account",
                "healthy",
                "problem");
    }

    private void put(String name, Map<String, Object> body) throws InterruptedException {
        JsonNode gateway = remote().put(path("/v1/gateways/{}", name), body);
        output.say(
                gateway,
                "The gateway %s is %s at %s."
                        .formatted(
                                gateway.path("name").asString(),
                                gateway.path("state").asString(),
                                gateway.path("url").asString()));
    }
}
