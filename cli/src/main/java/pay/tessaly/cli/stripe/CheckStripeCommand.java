package pay.tessaly.cli.stripe;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Folders;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.OnInterrupt;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.http.WebUrls;
import pay.tessaly.stripe.StripeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "check-stripe",
        description =
                "Take test payments in your Stripe sandbox through a scratch cluster, with lost answers and racing calls.",
        footer = {
            "",
            "It reads STRIPE_SECRET_KEY and STRIPE_CURRENCIES, and refuses a live key. Use a sandbox in which nothing else is paid meanwhile.",
            "Exits 1 if a check fails."
        })
public final class CheckStripeCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final long MAX_CLOCK_ERROR_S = 5;

    @Option(
            names = "--destination",
            paramLabel = "ACCOUNT",
            description = "A connected account to transfer to. Without it, payouts are untested.")
    private @Nullable String destination;

    @Option(
            names = "--transcript",
            paramLabel = "FILE",
            description = "Where the exchanges are saved, without secrets. Default: ${DEFAULT-VALUE}.")
    private Path transcriptFile = Path.of("stripe-transcript.jsonl");

    @Option(names = "--url", paramLabel = "URL", description = "Another address for Stripe's API, such as a fake's.")
    private String url = StripeSettings.URL;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var transcript = new Transcript();
        StripeSettings settings = settings();
        try (var stripe = new StripeAccess(address(), settings.key(), transcript)) {
            transcript.saveTo(transcriptFile);
            JsonNode account = stripe.get("/v1/account");
            if (stripe.get("/v1/balance").path("livemode").asBoolean(true)) {
                throw new CommandFailure("the key isn't a sandbox's");
            }
            try {
                return run(stripe, account.path("default_currency").asString("usd"), settings.currencies()) ? 0 : 1;
            } finally {
                transcript.saveTo(transcriptFile);
                System.out.println("The exchanges with Stripe are in " + transcriptFile);
            }
        }
    }

    private static StripeSettings settings() {
        try {
            StripeSettings settings = StripeSettings.in(name -> Objects.requireNonNullElse(System.getenv(name), ""));
            if (settings == null) {
                throw CommandFailure.misuse("set " + StripeSettings.KEY_VARIABLE + " to a sandbox's secret key");
            }
            if (settings.isLive()) {
                throw CommandFailure.misuse(
                        StripeSettings.KEY_VARIABLE + " is a live key, and this check takes only a sandbox's");
            }
            return settings;
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse(String.valueOf(wrong.getMessage()));
        }
    }

    private URI address() throws IOException {
        URI parsed;
        try {
            parsed = WebUrls.parseBase(url);
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse("--url " + wrong.getMessage());
        }
        if (parsed.getScheme().equals("http")
                && !InetAddress.getByName(WebUrls.hostOf(parsed)).isLoopbackAddress()) {
            throw CommandFailure.misuse("--url would carry the key over the network in plain text; use https");
        }
        return parsed;
    }

    private boolean run(StripeAccess stripe, String currency, Set<String> others)
            throws IOException, InterruptedException {
        long startS = stripe.nowS();
        if (Math.abs(startS - Instant.now().getEpochSecond()) > MAX_CLOCK_ERROR_S) {
            // The relay dates its answers by this machine's clock, so the cluster would look for transactions at the
            // wrong times.
            throw new CommandFailure(
                    "this machine's clock differs from Stripe's by over " + MAX_CLOCK_ERROR_S + " seconds");
        }
        Path folder = Files.createTempDirectory("tpay-check-stripe-");
        Ports ports = Ports.random(NODES);
        Secrets secrets = Secrets.fresh().forFakeStripe();
        var spec = new LocalCluster.Spec(
                folder, Founding.Shape.fullyReplicated(NODES), ports, secrets, null, Duration.ofHours(24), false);
        try (Closeable scratch = () -> Folders.delete(folder);
                var relay = new RoughRelay(ports.gateway(), secrets.gatewayKey(), stripe);
                var cluster = new LocalCluster(
                        spec, false, Map.of(StripeSettings.CURRENCIES_VARIABLE, String.join(",", others)))) {
            OnInterrupt.close(cluster, scratch);
            System.out.println("Starting a scratch cluster...");
            cluster.startNodes(null);
            boolean passed = new StripeChecks(
                            cluster.admin(cluster.nodes().getFirst()), stripe, currency, destination, startS)
                    .run(others);
            System.out.printf(
                    "%d writes raced a twin and lost their first answer.%n%s%n",
                    relay.racedWrites(), passed ? "PASS" : "FAIL");
            return passed;
        }
    }
}
