package pay.tessaly.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.console.SandboxRoutes;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.OnInterrupt;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.cli.local.UpState;
import pay.tessaly.cli.sandbox.Sandbox;
import pay.tessaly.cli.sandbox.SandboxServer;
import pay.tessaly.cluster.placement.Shard;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Run the simulated gateway and three nodes on this machine until Ctrl-C.")
final class UpCommand implements Callable<Integer> {
    private static final Duration CRASH_POLL = Duration.ofMillis(500);

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where data, logs and keys are kept. Default: ${DEFAULT-VALUE}.")
    private Path folder = UpState.USUAL_FOLDER;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "For a new folder: 5 runs five nodes, which survive the loss of any two. Default: 3.")
    private @Nullable Integer replicas;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description =
                    "For a new folder: the gateway's port. The nodes serve from 101 above it. Default: 7000, or the next that is free.")
    private @Nullable Integer port;

    @Option(
            names = "--stripe",
            description = "For a new folder: use the Stripe connector, against a fake Stripe on this machine.")
    private boolean stripe;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int nodes = Founding.Shape.fullyReplicated(replicas).nodes();
        Optional<UpState> saved = UpState.find(folder);
        UpState state = saved.isPresent()
                ? saved.get()
                : UpState.create(
                        folder,
                        port == null ? Ports.usual(nodes) : Ports.from(port, nodes),
                        stripe ? Secrets.fresh().forFakeStripe() : Secrets.fresh());
        if (stripe && !state.secrets().areForFakeStripe()) {
            throw new CommandFailure("the cluster in %s has another gateway for good. Give another folder with --data"
                    .formatted(folder));
        }
        if (port != null && port != state.ports().first()) {
            throw new CommandFailure("the cluster in %s keeps its ports, from %d. Give another folder with --data"
                    .formatted(folder, state.ports().first()));
        }
        if (replicas != null && replicas != state.ports().nodes()) {
            throw new CommandFailure("the cluster in %s has %d replicas for good. Give another folder with --data"
                    .formatted(folder, state.ports().nodes()));
        }
        if (!state.ports().areFree()) {
            throw new CommandFailure("the ports of the cluster in %s (from %d) are in use. Is it running already?"
                    .formatted(folder, state.ports().first()));
        }
        try (SandboxServer controls = new SandboxServer(state.secrets().adminKey());
                LocalCluster cluster = new LocalCluster(
                        LocalCluster.Spec.plain(folder, state.ports(), state.secrets()),
                        false,
                        Map.of(SandboxRoutes.URL_VARIABLE, controls.url().toString()))) {
            OnInterrupt.close(cluster);
            System.out.println("Starting the simulated gateway and "
                    + Shard.inWords(state.ports().nodes()) + " nodes...");
            cluster.start(new LocalCluster.Archiving(null, false));
            controls.serve(new Sandbox(cluster, state.secrets().gatewayKey()));
            printWelcome(cluster, state.secrets().adminKey(), state.secrets().areForFakeStripe());
            reportCrashes(cluster);
            throw new CommandFailure("every node has exited");
        }
    }

    private void printWelcome(LocalCluster cluster, String key, boolean isStripe) {
        System.out.printf(
                """

                Tessaly Pay is serving.
                  Console:  %s/#key=%s
                  Nodes:    %s
                  Key:      %s
                  Gateway:  %s (%s)
                  Data:     %s

                Try a checkout:
                  curl -X PUT '%s/v1/checkouts/order-1?wait=10' \\
                    -H 'Authorization: Bearer %s' -H 'Content-Type: application/json' \\
                    -d '{"shopper":"u-1","currency":"USD","payment_method":"tok_visa",
                         "legs":[{"seller":"s-17","amount":2599,"fee":260,"tax":193}]}'

                Or with the commands. In another folder, or with --data, they need the two exports.
                  export TPAY_URL=%s
                  export TPAY_KEY=%s
                  ./tpay checkout create order-2 --shopper u-1 --currency USD --token tok_visa --leg s-17:2599:260:193
                  ./tpay checkout refund order-2 refund-1 --seller s-17 --amount 500
                %s  ./tpay payout create s-17 payout-1 --currency USD --amount 1000
                  ./tpay balance s-17
                  ./tpay sandbox --help      # start traffic, break the gateway, kill a node

                Ctrl-C stops everything and keeps the data.
                """,
                cluster.nodeUrls().getFirst(),
                key,
                cluster.nodeUrls().stream().map(URI::toString).collect(joining("  ")),
                key,
                cluster.gatewayUrl(),
                isStripe ? "a fake Stripe" : "simulated",
                folder.toAbsolutePath(),
                cluster.nodeUrls().getFirst(),
                key,
                cluster.nodeUrls().stream().map(URI::toString).collect(joining(",")),
                key,
                isStripe ? "  ./tpay destination set s-17 acct_s17\n" : "");
    }

    /** The rest keep running when one process dies, so that people can try killing a node. */
    private static void reportCrashes(LocalCluster cluster) throws InterruptedException {
        Set<String> reported = new HashSet<>();
        while (cluster.nodes().stream()
                .anyMatch(node ->
                        node.process().isRunning() || node.process().crash().isEmpty())) {
            Thread.sleep(CRASH_POLL);
            cluster.crashes().stream().filter(reported::add).forEach(System.err::println);
        }
    }
}
