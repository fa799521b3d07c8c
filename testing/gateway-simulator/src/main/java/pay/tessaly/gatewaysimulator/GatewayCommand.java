package pay.tessaly.gatewaysimulator;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.gatewaysimulator.rules.Preset;
import pay.tessaly.gatewaysimulator.stripe.FakeStripe;
import pay.tessaly.http.Identity;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the simulated gateway until the process is stopped. */
@Command(
        name = "gateway",
        description = "Run the simulated card gateway. Its faults can be changed while it runs, under /sim/.",
        footer = "It reads TPAY_GATEWAY_KEY and TPAY_WEBHOOK_SECRET from the environment.",
        showDefaultValues = true)
public final class GatewayCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Where nodes connect.")
    private String listen = "127.0.0.1:7000";

    @Option(names = "--callback", split = ",", paramLabel = "URL", description = "The nodes' base URLs.")
    private List<URI> callbacks = new ArrayList<>();

    @Option(names = "--key-ttl", paramLabel = "TIME", description = "How long keys are kept: 40s, 15m, 24h.")
    private String keyTtl = "24h";

    @Option(
            names = "--account",
            paramLabel = "ID",
            description = "The account that its profile states. Without it, each start with no state is a new account.")
    private @Nullable String account;

    @Option(names = "--one-capture", description = "Allow only one capture for an order, as most providers do.")
    private boolean oneCapture;

    @Option(names = "--threads", description = "Event loops.")
    private int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Option(names = "--seed", description = "Seeds latencies, declines and faults.")
    private long seed;

    @Option(names = "--weather", description = "The first weather: healthy, slow, flaky, duplicating or silent.")
    private String weather = "healthy";

    @Option(names = "--tls", paramLabel = "DIR", description = "Serve TLS with this folder from `tpay certs`.")
    private @Nullable Path tls;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "Keep its operations here from an orderly stop to the next start.")
    private @Nullable Path state;

    @Option(names = "--http1", description = "Speak only HTTP/1.1. Not with --tls.")
    private boolean http1;

    @Option(names = "--stripe", description = "Play Stripe's API in place of the adapter protocol.")
    private boolean stripe;

    @Override
    public Integer call() throws InterruptedException {
        InetSocketAddress address;
        GatewayServer server;
        try {
            if (threads < 1) {
                throw new IllegalArgumentException("--threads must be at least 1");
            }
            if (http1 && tls != null) {
                throw new IllegalArgumentException("--http1 can't be used with --tls");
            }
            address = address();
            var schedule = new Schedule(List.of(Preset.named(weather).weather()), 1, null, keyTtlS(), seed, callbacks);
            server = new GatewayServer(
                    address,
                    tls == null ? null : new Identity(tls).forHttp(),
                    http1,
                    threads,
                    secret("TPAY_GATEWAY_KEY"),
                    secret("TPAY_WEBHOOK_SECRET"),
                    schedule,
                    Statement.ofAccount(account, oneCapture),
                    state == null ? null : new StateFile(state),
                    stripe ? new FakeStripe(secret("TPAY_WEBHOOK_SECRET")) : null);
        } catch (IllegalArgumentException | UncheckedIOException e) {
            spec.commandLine().getErr().println("tpay gateway: " + e.getMessage());
            return CommandLine.ExitCode.USAGE;
        }
        if (state != null) {
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        }
        try (server) {
            spec.commandLine()
                    .getOut()
                    .println("The simulated gateway listens on " + address.getHostString() + ":" + server.port());
            new CountDownLatch(1).await();
        }
        return CommandLine.ExitCode.OK;
    }

    private InetSocketAddress address() {
        if (!listen.matches(".+:[0-9]{1,5}")) {
            throw new IllegalArgumentException("--listen must be HOST:PORT, not " + listen);
        }
        int colon = listen.lastIndexOf(':');
        var address = new InetSocketAddress(listen.substring(0, colon), Integer.parseInt(listen.substring(colon + 1)));
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("--listen names an unknown host: " + address.getHostString());
        }
        return address;
    }

    private double keyTtlS() {
        if (!keyTtl.matches("[1-9][0-9]{0,8}[smh]")) {
            throw new IllegalArgumentException("--key-ttl must be like 40s, 15m or 24h, not " + keyTtl);
        }
        return (double) Duration.parse("PT" + keyTtl).toSeconds();
    }

    private static String secret(String name) {
        String value = System.getenv(name);
        if (value == null || value.isEmpty()) {
            throw new IllegalArgumentException("set " + name + " in the environment");
        }
        return value;
    }
}
