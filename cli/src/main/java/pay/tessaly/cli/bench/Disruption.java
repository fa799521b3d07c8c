package pay.tessaly.cli.bench;

import java.io.PrintStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.Child;
import pay.tessaly.cli.local.Founding;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.load.LoadRun;
import pay.tessaly.load.report.Period;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.Workload;
import pay.tessaly.load.workload.Workload.Arrival;

/**
 * Times one disruption of a warm cluster at a steady rate. Clients keep off the node that crashes or freezes, so that the figures
 * show the cluster's wait and not their own timeouts.
 */
final class Disruption implements Instrument {
    private static final int AT_S = 35;
    private static final int DOWN_S = 10;
    private static final Duration READY_WITHIN = Duration.ofSeconds(60);

    enum Kind {
        CRASH(80),
        FREEZE(55),
        RESTARTS(180);

        private final int endS;

        Kind(int endS) {
            this.endS = endS;
        }

        /** As the command line spells it. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Played(List<FaultPlayer.Event> disruption) implements Reading {
        @Override
        public void print(PrintStream out) {
            out.printf("%nDisruption%n");
            disruption.forEach(
                    event -> out.printf(Locale.ROOT, "  %5.1f s: %s %s%n", event.atS(), event.node(), event.action()));
        }
    }

    private final Kind kind;
    private final Workload workload;
    private final List<FaultPlayer.Event> events = new ArrayList<>();
    private @Nullable FutureTask<Played> play;

    Disruption(Kind kind, Workload original) {
        this.kind = kind;
        workload = original.withArrivals(
                kind.endS,
                List.of(new Arrival(0, 0.05), new Arrival(AT_S / 2.0, 1), new Arrival(kind.endS, 1)),
                original.pass().withoutLimits(kind.endS));
    }

    Workload workload() {
        return workload;
    }

    @Override
    public boolean keepsClientsOff(URI node, LocalCluster cluster) {
        return kind != Kind.RESTARTS && node.equals(cluster.nodeUrls().getLast());
    }

    @Override
    public void start(LocalCluster cluster, LoadRun load, RunClock clock) {
        load.notePeriod(new Period("before", AT_S - DOWN_S, AT_S - 5));
        play = new FutureTask<>(() -> {
            clock.sleepUntil(AT_S);
            if (kind == Kind.RESTARTS) {
                restartEach(cluster, load, clock);
            } else {
                strike(cluster.nodes().getLast(), load, clock);
            }
            return new Played(events);
        });
        Thread.ofPlatform().daemon().start(play);
    }

    private void strike(LocalNode node, LoadRun load, RunClock clock) throws InterruptedException {
        // It has the writes that were under way at the strike, too.
        load.notePeriod(new Period("failover", AT_S - 1, AT_S + 1));
        load.notePeriod(new Period("node down", AT_S + 1, AT_S + DOWN_S));
        load.notePeriod(new Period("rejoin", AT_S + DOWN_S, kind.endS));
        Child process = node.process();
        if (kind == Kind.CRASH) {
            act(node, "is killed", process::kill, clock);
        } else {
            act(node, "is frozen", process::pause, clock);
        }
        clock.sleepUntil(AT_S + DOWN_S);
        act(node, "is back", kind == Kind.CRASH ? process::start : process::resume, clock);
    }

    private void restartEach(LocalCluster cluster, LoadRun load, RunClock clock) throws InterruptedException {
        for (LocalNode node : cluster.nodes()) {
            double stopS = Math.floor(clock.seconds());
            act(node, "is asked to stop", node.process()::terminate, clock);
            act(node, "starts", node.process()::start, clock);
            new Founding(READY_WITHIN, () -> {}, _ -> {}).awaitReady(cluster.admin(node));
            act(node, "is ready", () -> {}, clock);
            load.notePeriod(new Period("restart of " + node.name(), stopS, Math.floor(clock.seconds())));
        }
        double doneS = Math.ceil(clock.seconds());
        if (doneS > kind.endS) {
            throw new IllegalStateException("the restarts outlasted the load");
        }
        load.notePeriod(new Period("all restarts", AT_S, doneS));
        load.notePeriod(new Period("afterwards", doneS, kind.endS));
    }

    private void act(LocalNode node, String action, Runnable how, RunClock clock) {
        events.add(new FaultPlayer.Event(clock.seconds(), node.name(), action));
        how.run();
    }

    @Override
    public Played read(Report report, UsageSampler usage) {
        if (play != null && play.state() == Future.State.SUCCESS) {
            return play.resultNow();
        }
        report.findings()
                .gap("the disruption wasn't played to its end"
                        + (play != null && play.state() == Future.State.FAILED ? ": " + play.exceptionNow() : ""));
        return new Played(List.of());
    }
}
