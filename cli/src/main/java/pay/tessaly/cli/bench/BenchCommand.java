package pay.tessaly.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Founding.Shape;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.ShardOptions;
import pay.tessaly.load.WorkloadOptions;
import pay.tessaly.load.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description =
                "Play a workload on a fresh local cluster, and measure its cost. It includes the node faults, and ends with the audit.",
        footer = {
            "",
            "Exits 0 only if the audit is clean and every limit holds.",
            "TPAY_NODE_JAVA_OPTS gives JVM options to the nodes alone; {name} in it becomes each node's name.",
            "TPAY_NODE_LAUNCHER names another build's tpay, whose nodes are then measured with this build's tools."
        })
public final class BenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The workload file.")
    private Path file;

    @Option(names = "--base", required = true, paramLabel = "RATE", description = "Checkouts a second at a rate of 1.")
    private double base;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int nodes = Shape.SMALLEST.nodes();

    @Mixin
    private ShardOptions shards;

    @Mixin
    private CpuOptions cpus;

    @Mixin
    private ConditionOptions conditions;

    @Mixin
    private WorkloadOptions changes;

    @Option(names = "--json", paramLabel = "OUT", description = "Also write the report to this file.")
    private @Nullable Path json;

    @Option(
            names = "--keep",
            paramLabel = "DIR",
            description =
                    "Keep data and logs in this new folder. Otherwise they go under TMPDIR or /var/tmp, and are deleted.")
    private @Nullable Path keep;

    @Option(names = "--tls", description = "Use TLS on every connection: clients, nodes and the gateway.")
    private boolean tls;

    @Option(names = "--archive", description = "Wait for an archive, in a folder beside the nodes' data.")
    private boolean archive;

    @Option(names = "--trailing", description = "Keep that archive, but don't wait for it.")
    private boolean trailing;

    @Option(names = "--bucket", paramLabel = "URL", description = "Keep that archive in this bucket instead.")
    private @Nullable String bucket;

    @Option(names = "--gateway-http1", description = "The gateway speaks only HTTP/1.1. Not with --tls.")
    private boolean gatewayHttp1;

    @Option(names = "--one-capture", description = "The gateway allows only one capture for an order.")
    private boolean oneCapture;

    @Option(
            names = "--stripe",
            description = "Use the Stripe connector, against a fake with a live account's rate limits.")
    private boolean stripe;

    @Option(names = "--stripe-unlimited", description = "The same, with those limits lifted.")
    private boolean stripeUnlimited;

    @Option(
            names = "--cold",
            description = "Start the load once the nodes are ready, without waiting for their rehearsals.")
    private boolean cold;

    @Option(
            names = "--aged",
            paramLabel = "CHECKOUTS",
            description = "First pad the indexes as `tpay age` does, to those of so many checkouts.")
    private long agedCheckouts;

    @Option(
            names = "--ramp",
            description =
                    "Find the capacity: in place of the file's rates, warm up at a quarter of --base, and then rise to it.")
    private boolean ramp;

    @Option(
            names = "--disrupt",
            paramLabel = "KIND",
            description =
                    "Time a crash, a freeze or restarts of each node in turn, at a steady --base. KIND is crash, freeze or restarts.")
    private Disruption.@Nullable Kind disruption;

    @Option(
            names = "--stages",
            paramLabel = "OUT",
            description =
                    "Show the CPU for each stage of a checkout, and write the nodes' stacks to this file. Needs a JDK.")
    private @Nullable Path stacks;

    @Override
    public Integer call() throws IOException, InterruptedException {

        Workload workload = changes.read(file);
        tls |= workload.client().realism().tls();
        if (tls && gatewayHttp1) {
            throw CommandFailure.misuse(
                    "--gateway-http1 can't be used with --tls, or with a workload that asks for TLS");
        }
        List<Instrument> instruments = new ArrayList<>();
        if (ramp) {
            Ramp rising = new Ramp(workload);
            workload = rising.workload();
            instruments.add(rising);
        }
        if (disruption != null) {
            if (ramp || stacks != null) {
                throw CommandFailure.misuse("--disrupt can't be used with --ramp or --stages");
            }
            Disruption timed = new Disruption(disruption, workload);
            workload = timed.workload();
            instruments.add(timed);
        }
        if (stacks != null) {
            prepare("--stages", stacks);
            instruments.add(new StageProfiler(workload, stacks));
        }
        if (!instruments.isEmpty() && !workload.nodeFaults().isEmpty()) {
            throw CommandFailure.misuse("--ramp, --stages and --disrupt need a workload without node faults");
        }
        Bench bench = new Bench(
                workload,
                base,
                shards.shape(nodes).withThreeReplicasUnlessGiven(),
                cpus.pinTools(),
                keep,
                tls,
                archive || trailing || bucket != null ? new LocalCluster.Archiving(bucket, trailing) : null,
                new Conditions(
                        conditions.topology(nodes),
                        conditions.slowNode(nodes, workload.durationS()),
                        gatewayFlags(),
                        cold,
                        stripeUnlimited
                                ? Conditions.Stripe.UNLIMITED
                                : stripe ? Conditions.Stripe.LIMITED : Conditions.Stripe.NONE,
                        new Aging("--aged", agedCheckouts)));
        if (json != null) {
            prepare("--json", json);
        }
        Bench.Result result = bench.run(instruments);
        result.print();
        if (json != null) {
            Files.writeString(json, result.toJson().toPrettyString() + "\n");
        }
        return result.report().verdict().exitCode();
    }

    private List<String> gatewayFlags() {
        List<String> flags = new ArrayList<>();
        if (gatewayHttp1) {
            flags.add("--http1");
        }
        if (oneCapture) {
            flags.add("--one-capture");
        }
        return flags;
    }

    /** Fails before the run rather than after it, and leaves no older report to be taken for this run's. */
    private void prepare(String option, Path report) throws IOException {
        if (Files.exists(report) && Files.isSameFile(report, file)) {
            throw CommandFailure.misuse(option + " would overwrite the workload file");
        }
        try {
            Files.writeString(report, "");
        } catch (IOException e) {
            throw new CommandFailure(option + " must name a writable file in a folder that exists, not " + report, e);
        }
    }
}
