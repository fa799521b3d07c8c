package pay.tessaly.cli.bench;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Proc;
import pay.tessaly.load.workload.Pass.Window;

/** Reads the nodes' metrics and the count of packets at both ends of the window that a run's figures are from. */
final class PathSampler implements AutoCloseable {
    private final LocalCluster cluster;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile Scrape growth = Scrape.EMPTY;
    private volatile double segmentsPerS = Double.NaN;

    private record Sample(Scrape metrics, long life) {}

    PathSampler(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** A node's first answer loads classes on one of its reactors, which mustn't be counted against it. */
    void warmUp() throws InterruptedException {
        for (LocalNode node : cluster.nodes()) {
            sample(node);
        }
    }

    @SuppressWarnings(
            "FutureReturnValueIgnored") // Only an interrupt ends one early, and its figures then show no data.
    void start(RunClock clock, Window window) {
        threads.submit(() -> {
            clock.sleepUntil(window.fromS());
            long before = Proc.segmentsSent();
            clock.sleepUntil(window.toS());
            segmentsPerS = (Proc.segmentsSent() - before) / (window.toS() - window.fromS());
            return window;
        });
        for (LocalNode node : cluster.nodes()) {
            threads.submit(() -> follow(node, clock, window));
        }
    }

    private LocalNode follow(LocalNode node, RunClock clock, Window window) throws InterruptedException {
        clock.sleepUntil(window.fromS());
        Sample first = sample(node);
        clock.sleepUntil(window.toS());
        Sample last = sample(node);
        // A node that was restarted counts from zero, and what it had counted before is lost.
        if (!last.metrics.series().isEmpty()) {
            add(first.life == last.life ? last.metrics.plus(first.metrics, -1) : last.metrics);
        }
        return node;
    }

    private Sample sample(LocalNode node) throws InterruptedException {
        return new Sample(
                Scrape.parse(cluster.admin(node).get("/metrics").text()),
                node.process().pid().orElse(0L));
    }

    private synchronized void add(Scrape ofNode) {
        growth = growth.plus(ofNode, 1);
    }

    /** Over all nodes. */
    Scrape growth() {
        return growth;
    }

    double segmentsPerS() {
        return segmentsPerS;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}
