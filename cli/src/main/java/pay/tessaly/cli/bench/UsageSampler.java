package pay.tessaly.cli.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import pay.tessaly.cli.local.Child;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Proc;

/** Samples the CPU time and memory of the nodes, the gateway, and this process, which generates the load. */
final class UsageSampler implements AutoCloseable {
    private static final long PERIOD_MILLIS = 500;

    private final LocalCluster cluster;
    private final Map<LocalNode, UsageHistory> nodes = new LinkedHashMap<>();
    private final UsageHistory gateway = new UsageHistory();
    private final UsageHistory load = new UsageHistory();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    UsageSampler(LocalCluster cluster) {
        this.cluster = cluster;
        cluster.nodes().forEach(node -> nodes.put(node, new UsageHistory()));
    }

    void start(RunClock clock) {
        timer.scheduleAtFixedRate(() -> sample(clock), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    Map<LocalNode, UsageHistory> nodes() {
        return nodes;
    }

    UsageHistory gateway() {
        return gateway;
    }

    UsageHistory load() {
        return load;
    }

    @Override
    public void close() {
        timer.close();
    }

    private void sample(RunClock clock) {
        nodes.forEach((node, history) -> sample(node.process(), history, clock));
        sample(cluster.gateway(), gateway, clock);
        ProcessHandle self = ProcessHandle.current();
        load.add(clock.seconds(), Proc.cpuNanos(self), Proc.residentBytes(self.pid()));
    }

    private static void sample(Child process, UsageHistory history, RunClock clock) {
        // Read before the clock, since a process that is being killed or frozen makes this call wait.
        long cpuNanos = process.cpuNanos();
        history.add(clock.seconds(), cpuNanos, process.residentBytes());
    }
}
