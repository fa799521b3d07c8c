package pay.tessaly.cli.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalNode;
import pay.tessaly.cli.local.Proc;
import pay.tessaly.daemon.rehearsal.RehearsingNodeCommand;

/** A node with no core to spare needs minutes under load to compile its code. This gets it there sooner. */
final class WarmUp {
    private static final long POLL_MS = 500;

    private WarmUp() {}

    /** Each ends by itself within a minute and a half. */
    static void awaitRehearsals(LocalCluster cluster) throws InterruptedException {
        for (LocalNode node : cluster.nodes()) {
            while (node.process()
                    .pid()
                    .filter(pid -> !Proc.threadsNamed(pid, RehearsingNodeCommand.THREAD)
                            .isEmpty())
                    .isPresent()) {
                Thread.sleep(POLL_MS);
            }
        }
    }

    /** Runs the nodes' compilers on the tools' CPUs until this second of the run, and from then on their own again. */
    static void lendCpus(LocalCluster cluster, RunClock clock, double untilS) {
        for (LocalNode node : cluster.nodes()) {
            long pid = node.process().pid().orElseThrow();
            moveCompilers(pid, CpuSet.allowed());
            CompletableFuture.delayedExecutor((long) (1000 * (untilS - clock.seconds())), TimeUnit.MILLISECONDS)
                    .execute(() -> moveCompilers(pid, CpuSet.allowedTo(pid)));
        }
    }

    private static void moveCompilers(long pid, CpuSet cpus) {
        Proc.threadsNamed(pid, "CompilerThre").forEach(cpus::pinThread);
    }
}
