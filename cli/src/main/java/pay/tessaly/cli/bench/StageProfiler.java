package pay.tessaly.cli.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Tools;
import pay.tessaly.load.LoadRun;
import pay.tessaly.load.report.PeriodFigures.Column;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.Pass.Window;
import pay.tessaly.load.workload.Workload;

/** Samples the nodes' stacks with async-profiler, over the window that the report's rate is from. */
final class StageProfiler implements Instrument {
    /** A sample costs a virtual machine tens of microseconds. The period is no multiple of any timer's. */
    private static final long SAMPLE_US = 2300;

    private final Workload workload;
    private final Path output;
    private final CompletableFuture<List<String>> stacks = new CompletableFuture<>();

    StageProfiler(Workload workload, Path output) {
        this.workload = workload;
        this.output = output;
    }

    @Override
    public void start(LocalCluster cluster, LoadRun load, RunClock clock) {
        WarmUp.lendCpus(cluster, clock, workload.headline().fromS());
        Thread.ofPlatform().name("profiler").daemon().start(() -> {
            try {
                stacks.complete(sample(cluster, clock));
            } catch (IOException | InterruptedException | RuntimeException e) {
                stacks.completeExceptionally(e);
            }
        });
    }

    private List<String> sample(LocalCluster cluster, RunClock clock) throws IOException, InterruptedException {
        Path agent = cluster.folder().resolve("libasyncProfiler.so");
        String platform = System.getProperty("os.arch").equals("aarch64") ? "/linux-arm64/" : "/linux-x64/";
        try (InputStream packed = StageProfiler.class.getResourceAsStream(platform + agent.getFileName())) {
            Files.copy(Objects.requireNonNull(packed), agent);
        }
        // The first start reads the symbols, which stalls a node, so that is done before the load builds up.
        String start = "start,event=cpu,interval=" + SAMPLE_US + "us";
        tell(cluster, agent, start);
        tell(cluster, agent, "stop");
        clock.sleepUntil(workload.headline().fromS());
        tell(cluster, agent, start);
        clock.sleepUntil(workload.headline().toS());
        tell(cluster, agent, "stop,collapsed,file=" + cluster.folder().resolve("%p.stacks"));
        List<String> all = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
            Files.readAllLines(cluster.folder().resolve(pid(node) + ".stacks"))
                    .forEach(stack -> all.add(node.process().name() + ';' + stack));
        }
        return all;
    }

    private static void tell(LocalCluster cluster, Path agent, String command) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        cluster.nodes().parallelStream()
                .forEach(node -> Tools.run(jcmd, pid(node), "JVMTI.agent_load", agent.toString(), '"' + command + '"'));
    }

    private static String pid(LocalNode node) {
        return node.process().pid().orElseThrow().toString();
    }

    @Override
    public StageCosts read(Report report, UsageSampler usage) throws IOException {
        Window window = workload.headline();
        double accepted = report.base()
                * workload.checkoutsPerBase(window.fromS(), window.toS())
                * report.periods().getFirst().value(Column.ACCEPTED_SHARE);
        Stages stages = Stages.read();
        List<String> sorted = stacks.join().stream().map(stages::label).toList();
        Files.write(output, sorted);
        return StageCosts.of(stages.names(), sorted, SAMPLE_US / accepted);
    }
}
