package pay.tessaly.daemon.rehearsal;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.io.Scheduling;
import pay.tessaly.cluster.replica.WarmUp;
import pay.tessaly.node.NodeCommand;
import picocli.CommandLine.Command;

/** Runs a node with a {@link Rehearsal} beside it. That needs the simulated gateway, which the node's own modules mustn't know. */
@Command(
        name = "node",
        description =
                "Run one node of a cluster. Its secrets are TPAY_ADMIN_KEY, TPAY_CLUSTER_SECRET, TPAY_GATEWAY_KEY and TPAY_WEBHOOK_SECRET.")
public final class RehearsingNodeCommand extends NodeCommand {
    /** With the value {@code off}, a node doesn't rehearse. */
    public static final String VARIABLE = "TPAY_REHEARSAL";

    /** The name of a thread that lives for as long as the rehearsal. */
    public static final String THREAD = "warm-up";

    @Override
    protected void warmUp(Node node) {
        String wish = System.getenv().getOrDefault(VARIABLE, "").strip();
        if (!List.of("", "on", "off").contains(wish)) {
            throw new IllegalArgumentException(VARIABLE + " must be on or off");
        }
        if (wish.equals("off") || !hasOptimizingCompiler() || !SpareRoom.hasHeap()) {
            return;
        }
        WarmUp warmUp = node.beginWarmUp();
        Thread.ofPlatform().name(THREAD).daemon().start(() -> {
            try {
                while (warmUp.mustWait()) {
                    LockSupport.parkNanos(Rehearsal.POLL.toNanos());
                }
                var room = new SpareRoom();
                if (warmUp.isUnderWay()
                        && Rehearsal.play(
                                Rehearsal.CHECKOUTS,
                                () -> warmUp.isUnderWay() ? room.whyNot() : "this node leads real payments")) {
                    Scheduling.lowerOptimizerOnceRehearsed();
                }
            } finally {
                warmUp.end();
            }
        });
    }

    private static boolean hasOptimizingCompiler() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }
}
