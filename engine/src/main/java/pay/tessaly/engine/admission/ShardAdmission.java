package pay.tessaly.engine.admission;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.checkout.Order;

/**
 * What a shard's leader asks before it takes on work that will call the gateway. Each method gives a refusal, or null and counts
 * on the work. A repeat, or a command that helps to finish open work, is not asked about.
 */
public final class ShardAdmission {
    /** With distant replicas or slow disks, commits may always look slow, so background work slows to a step in this time. */
    private static final long SLOW_STEP_MS = 1000;

    /** The hard caps of one kind of shard. */
    @FunctionalInterface
    public interface MemoryCaps {
        /** Names one that is reached, or gives null. */
        @Nullable
        String reached(boolean forNewSaga);
    }

    private final Loop loop;
    private final Leader leader;
    private final GatewayCapacity gateway;
    private final MemoryCaps caps;
    private long nextSlowStepMs = Long.MIN_VALUE;

    public ShardAdmission(Loop loop, Leader leader, GatewayCapacity gateway, MemoryCaps caps) {
        this.loop = loop;
        this.leader = leader;
        this.gateway = gateway;
        this.caps = caps;
    }

    public @Nullable Answer checkout(Order order) {
        return order.manualCapture()
                ? admit(true, Priority.AUTHORIZATION, 1, GatewayCapacity.FINAL_WITHIN_MS)
                : admit(true, Priority.AUTHORIZATION, 1 + order.legCount(), order.timeoutS() * 1000L);
    }

    /** The capture of a hold. Its goods may be shipped, so it must never time out in our own queue. */
    public @Nullable Answer capture(Order order) {
        return admit(false, Priority.CAPTURE, order.legCount(), order.timeoutS() * 1000L);
    }

    /** The capture of one leg, which has no timeout of its own. */
    public @Nullable Answer captureLeg() {
        return admit(false, Priority.CAPTURE, 1, GatewayCapacity.FINAL_WITHIN_MS);
    }

    /** A client's refund or payout. */
    public @Nullable Answer transfer() {
        return transfers(1);
    }

    public @Nullable Answer transfers(int count) {
        return admit(true, Priority.TRANSFER, count, GatewayCapacity.FINAL_WITHIN_MS);
    }

    /** The cancel of a hold. */
    public @Nullable Answer cancel() {
        return admit(false, Priority.TRANSFER, 1, GatewayCapacity.FINAL_WITHIN_MS);
    }

    /** How many voids of expired holds may start now. Ask again soon, since it starts slowly. */
    public int takeSpare(int wanted) {
        return takeSpare(wanted, false);
    }

    /** The same, for a run's payouts. */
    public int takeSpareForRun(int wanted) {
        return takeSpare(wanted, true);
    }

    private int takeSpare(int wanted, boolean newSagas) {
        boolean slow = leader.backlogMs() > PendingWrites.TARGET_DELAY_MS / 2;
        if (wanted <= 0 || whyFull(newSagas) != null || (slow && loop.nowMs() < nextSlowStepMs)) {
            return 0;
        }
        int granted = gateway.takeSpare(wanted, loop.nowMs());
        if (granted > 0) {
            nextSlowStepMs = loop.nowMs() + SLOW_STEP_MS;
        }
        return granted;
    }

    private @Nullable Answer admit(boolean newSaga, Priority priority, int calls, long timeoutMs) {
        String why = whyFull(newSaga);
        if (why == null) {
            why = gateway.admit(priority, calls, timeoutMs, loop.nowMs());
        }
        return why == null ? null : Answer.overloaded(why);
    }

    /** On a large cluster, no one node has enough waiting here to notice a queue. */
    private @Nullable String whyFull(boolean newSaga) {
        if (newSaga && leader.isDiskNearlyFull()) {
            return "a node's disk is nearly full";
        }
        return leader.backlogMs() > PendingWrites.STALL_MS ? Answer.AT_CAPACITY : caps.reached(newSaga);
    }
}
