package pay.tessaly.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.load.workload.NodeFault;
import pay.tessaly.load.workload.NodeFault.Kind;
import pay.tessaly.load.workload.Workload;

/** Plays a workload's node faults and a run's slow node, each on a thread of its own, so that they may overlap. */
final class FaultPlayer implements AutoCloseable {
    private static final double OLD_DISK_AGE_SECONDS = 20;

    private final Workload workload;
    private final LocalCluster cluster;
    private final Victims victims;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> plays = new CopyOnWriteArrayList<>();
    private final List<Event> events = new CopyOnWriteArrayList<>();

    /** Something done to a node, and when it really happened. */
    record Event(double atS, String node, String action) {}

    FaultPlayer(Workload workload, LocalCluster cluster, UsageSampler usage) {
        this.workload = workload;
        this.cluster = cluster;
        victims = new Victims(cluster, usage);
    }

    /** {@code onBegun} hears of each fault once it has hit all its victims. */
    void start(RunClock clock, Consumer<NodeFault> onBegun) {
        SplittableRandom seeded = new SplittableRandom(workload.seed());
        for (NodeFault fault : workload.nodeFaults()) {
            SplittableRandom random = seeded.split();
            plays.add(threads.submit(() -> play(fault, random, clock, onBegun)));
        }
    }

    void start(RunClock clock, SlowNode slow) {
        plays.add(threads.submit(() -> {
            LocalNode node = cluster.nodes().get(slow.node());
            clock.sleepUntil(slow.fromS());
            note(clock, node, slow.slowdown().describe());
            slow.slowdown().play(cluster, slow.node(), clock, slow.untilS());
            note(clock, node, "is fast again");
            return slow;
        }));
    }

    List<Event> events() {
        return List.copyOf(events);
    }

    /** Why faults couldn't be played. */
    List<String> failures() {
        return plays.stream()
                .filter(play -> play.state() == Future.State.FAILED)
                .map(play -> "a node fault failed: " + play.exceptionNow())
                .toList();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private NodeFault play(NodeFault fault, SplittableRandom random, RunClock clock, Consumer<NodeFault> onBegun)
            throws InterruptedException, ExecutionException {
        // An old disk's victim must be known when its copy is taken.
        clock.sleepUntil(fault.kind() == Kind.OLD_DISK ? Math.max(0, fault.atS() - OLD_DISK_AGE_SECONDS) : fault.atS());
        List<LocalNode> nodes = victims.choose(fault.who(), random, clock.seconds());
        List<Callable<Runnable>> strikes = nodes.stream()
                .<Callable<Runnable>>map(node -> () -> begin(fault, node, clock))
                .toList();
        List<Runnable> undoings = new ArrayList<>();
        for (Future<Runnable> strike : threads.invokeAll(strikes)) {
            undoings.add(strike.get());
        }
        onBegun.accept(fault);
        clock.sleepUntil(fault.atS() + fault.forS());
        undoings.forEach(Runnable::run);
        nodes.forEach(node -> note(clock, node, "is back"));
        return fault;
    }

    /** Returns what ends the fault. */
    private Runnable begin(NodeFault fault, LocalNode node, RunClock clock) throws IOException, InterruptedException {
        return switch (fault.kind()) {
            case KILL -> {
                note(clock, node, "is killed");
                node.process().kill();
                yield node.process()::start;
            }
            case PAUSE -> {
                note(clock, node, "is frozen");
                node.process().pause();
                yield node.process()::resume;
            }
            case WIPE_DISK -> {
                note(clock, node, "is killed and loses its disk");
                node.process().kill();
                node.wipeDisk();
                yield node.process()::start;
            }
            case OLD_DISK -> {
                Path copy = node.copyDisk();
                note(clock, node, "has had its disk copied");
                clock.sleepUntil(fault.atS());
                note(clock, node, "is killed and gets the old copy of its disk");
                node.process().kill();
                node.restoreDisk(copy);
                yield node.process()::start;
            }
            case ISOLATE -> {
                int index = cluster.nodes().indexOf(node);
                note(clock, node, "is cut off from the other nodes");
                cluster.relays().isolate(index);
                yield () -> cluster.relays().reconnect(index);
            }
        };
    }

    private void note(RunClock clock, LocalNode node, String action) {
        Event event = new Event(clock.seconds(), node.name(), action);
        events.add(event);
        System.out.println(String.format(Locale.ROOT, ">>> %.1f s: %s %s", event.atS(), event.node(), action));
    }
}
