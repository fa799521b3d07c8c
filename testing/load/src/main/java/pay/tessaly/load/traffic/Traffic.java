package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.workload.Pass.Window;
import pay.tessaly.load.workload.Workload;

/** Plays a plan against the nodes on one worker an event loop, and fills in the history. */
public final class Traffic {
    /**
     * What the clients measured.
     *
     * @param windows one for each window of the workload
     * @param lateness how long after their scheduled time checkouts were sent, which is this process's own fault
     * @param peakUnknownOutcomes -1 if no node reported any figure
     */
    public record Measured(
            List<WindowMeter> windows, WindowMeter wholeRun, Latencies lateness, long peakUnknownOutcomes) {}

    interface Phase {
        void run() throws InterruptedException;
    }

    private final Stage stage;
    private final Consumer<String> progressLines;
    private final List<Worker> workers = new ArrayList<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Watcher watcher;
    private final SpanCollector spans;

    /** {@code loops} has one event loop more than the plan has workers. */
    public Traffic(
            History history,
            RunClock clock,
            Nodes nodes,
            List<URI> gateways,
            EventLoopGroup loops,
            Consumer<String> progressLines) {
        this.progressLines = progressLines;
        stage = new Stage(history, clock, nodes, new Nodes(gateways, "none"), new Progress());
        Set<Integer> sellersBeingPaid = ConcurrentHashMap.newKeySet();
        for (int index = 0; index < stage.plan().workers(); index++) {
            workers.add(new Worker(stage, index, loops.next(), newMeters(), sellersBeingPaid, failure));
        }
        EventLoop spare = loops.next();
        watcher = new Watcher(stage, spare);
        spans = new SpanCollector(stage, spare);
    }

    /** The workload's windows, then the whole run. */
    private List<WindowMeter> newMeters() {
        Workload workload = stage.workload();
        Window wholeRun = new Window(0, workload.durationS(), Map.of());
        return Stream.concat(workload.pass().windows().stream(), Stream.of(wholeRun))
                .map(WindowMeter::new)
                .toList();
    }

    /** Returns when every id has been read again, and all is final or overdue. */
    public Measured play() throws InterruptedException {
        watcher.start();
        Progress progress = stage.progress();
        spans.collectDuring(() -> runOnAllWorkers(Worker::play, this::describeTraffic));
        // The sweep would slow the last checkouts, which are still being timed, so it waits for every worker.
        long ids = stage.plan().checkouts() + (long) stage.history().transferCount();
        runOnAllWorkers(
                Worker::sweep, () -> String.format(Locale.ROOT, "read %,d of %,d ids again", progress.readBack(), ids));

        List<WindowMeter> meters = newMeters();
        Latencies lateness = new Latencies();
        for (Worker worker : workers) {
            lateness.addAll(worker.lateness());
            for (int index = 0; index < meters.size(); index++) {
                meters.get(index).addAll(worker.meters().get(index));
            }
        }
        return new Measured(meters.subList(0, meters.size() - 1), meters.getLast(), lateness, watcher.unknownPeak());
    }

    private String describeTraffic() {
        boolean arrivalsEnded = stage.nowUs() >= stage.workload().durationUs() + 1_000_000;
        return String.format(
                Locale.ROOT,
                "%s  unknown outcomes %,d",
                arrivalsEnded
                        ? "waiting for the last answers and final states"
                        : stage.progress().takeInterval(),
                watcher.unknownNow());
    }

    private void runOnAllWorkers(Function<Worker, CompletableFuture<Void>> phase, Supplier<String> status)
            throws InterruptedException {
        CompletableFuture<?> all =
                CompletableFuture.allOf(workers.stream().map(phase).toArray(CompletableFuture<?>[]::new));
        CompletableFuture<?> ended = CompletableFuture.anyOf(all, failure);
        try {
            while (!ended.isDone()) {
                long second = Math.max(1, Math.floorDiv(stage.nowUs(), 1_000_000) + 1);
                long waitUs = second * 1_000_000 - stage.nowUs();
                ended.copy()
                        .completeOnTimeout(null, waitUs, TimeUnit.MICROSECONDS)
                        .get();
                if (!ended.isDone()) {
                    progressLines.accept(String.format(Locale.ROOT, "%4d s  %s", second, status.get()));
                }
            }
            ended.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("the load generator failed", e);
        }
    }
}
