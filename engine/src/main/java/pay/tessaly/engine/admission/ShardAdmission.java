package pay.tessaly.engine.admission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Order;

/**
 * What a shard's leader asks before it takes on work that will call the gateway. Each method gives a refusal, or null and counts
 * on the work. A repeat, or a command that helps to finish open work, is not asked about.
 */
public final class ShardAdmission {
    /** With distant replicas or slow disks, commits may always look slow, so background work slows to a step in this time. */
    private static final long SLOW_STEP_MS = 1000;

    /** After this long the work is no longer counted on, and is asked about again. */
    private static final long AHEAD_MS = 2000;

    /** The hard caps of one kind of shard. */
    @FunctionalInterface
    public interface MemoryCaps {
        /** Names one that is reached, or gives null. */
        @Nullable
        String reached(boolean forNewSaga);
    }

    private final Loop loop;
    private final Leader leader;

    private final MemoryCaps caps;

    /** Until when each saga that was admitted ahead of its write may start. The oldest comes first. */
    private final Map<String, Long> admittedAhead = new LinkedHashMap<>();

    private final Supplier<FeatureLevel> level;
    private final HeldRoom held;
    private boolean isAskedAhead;
    private long nextSlowStepMs = Long.MIN_VALUE;

    public ShardAdmission(Loop loop, Leader leader, MemoryCaps caps, Supplier<FeatureLevel> level) {
        this.level = level;
        held = new HeldRoom(loop, leader);
        this.loop = loop;
        this.leader = leader;

        this.caps = caps;
    }

    /** Asks about a saga whose write has to wait for a request to the gateway. Asked twice, admission would give all room to first askers. */
    public @Nullable Answer ahead(String key, Supplier<@Nullable Answer> ask) {
        admittedAhead.remove(key);
        for (var each = admittedAhead.values().iterator(); each.hasNext() && each.next() <= loop.nowMs(); ) {
            each.remove();
        }
        isAskedAhead = true;
        try {
            Answer refusal = ask.get();
            if (refusal == null) {
                admittedAhead.put(key, loop.nowMs() + AHEAD_MS);
            }
            return refusal;
        } finally {
            isAskedAhead = false;
        }
    }

    /** The term as leader is over. */
    public void end() {
        held.end();
    }

    /** Whether this saga has just been admitted {@link #ahead}. That counts once. */
    public boolean redeem(String key) {
        Long untilMs = admittedAhead.isEmpty() ? null : admittedAhead.remove(key);
        return untilMs != null && loop.nowMs() < untilMs;
    }

    public @Nullable Answer checkout(String id, Order order, boolean oneCapture, GatewayBudget gateway) {
        if (redeem(id)) {
            return null;
        }
        if (!order.needsCard()) {
            return admitWithoutCalls(true);
        }
        long timeoutMs = order.manualCapture() ? GatewayBudget.FINAL_WITHIN_MS : order.timeoutS() * 1000L;
        int captures = Crowd.capturesOf(order, oneCapture);
        Shortage crowded = order.threeDSecure() == null
                ? null
                : gateway.admit(Work.SHOPPER, Crowd.callsOf(captures), timeoutMs, loop.nowMs());
        return crowded != null ? refusal(crowded) : admit(true, gateway, Work.CHECKOUT, 1 + captures, timeoutMs);
    }

    /** The capture of a hold. Its goods may be shipped, so it must never time out in our own queue. */
    public @Nullable Answer capture(Checkout hold, GatewayBudget gateway) {
        int calls = hold.steps().hasOneCapture() ? 1 : hold.order().legCount();
        return capture(hold, gateway, calls, hold.order().timeoutS() * 1000L);
    }

    /** The capture of one leg, which has no timeout of its own. */
    public @Nullable Answer captureLeg(Checkout hold, GatewayBudget gateway) {
        boolean makesNoCall = hold.steps().hasOneCapture() && hold.waitingLegs().size() > 1;
        return makesNoCall ? admitWithoutCalls(false) : capture(hold, gateway, 1, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** Captures that are asked for before the shopper has passed come with the crowd's, in so far as it doesn't count them yet. */
    private @Nullable Answer capture(Checkout hold, GatewayBudget gateway, int legs, long timeoutMs) {
        if (!hold.order().needsCard()) {
            return admitWithoutCalls(false);
        }
        boolean swellsCrowd = hold.order().threeDSecure() != null
                && hold.phase() == Checkout.Phase.AUTHORIZING
                && Crowd.callsOf(Crowd.capturesOf(hold) + legs) > Crowd.callsOf(0);
        Shortage crowded =
                swellsCrowd ? gateway.admit(Work.SHOPPER, Crowd.callsOf(legs), timeoutMs, loop.nowMs()) : null;
        return crowded != null ? refusal(crowded) : admit(false, gateway, Work.CAPTURE, legs, timeoutMs);
    }

    public @Nullable Answer refunds(GatewayBudget gateway, int count) {
        Answer loss = LostCommits.refusalIfProved(leader);
        return loss != null ? loss : admit(true, gateway, Work.REFUND, count, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** One that a client asks for. */
    public @Nullable Answer payout(GatewayBudget gateway) {
        Answer doubt = LostCommits.refusalIfPossible(leader);
        return doubt != null ? doubt : admit(true, gateway, Work.PAYOUT, 1, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** The cancel of a hold. */
    public @Nullable Answer cancel(GatewayBudget gateway) {
        return admit(false, gateway, Work.CANCEL, 1, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** How many voids of expired holds may start now. They are accepted work, so no cap stops them. Ask again soon, since it starts slowly. */
    public int takeSpare(GatewayBudget gateway, int wanted) {
        return takeSpare(List.of(gateway), Work.EXPIRY, wanted);
    }

    /** The same, for a run's payouts, which are new work. */
    public int takeSpareForRun(List<GatewayBudget> gateways, int wanted) {
        return whyFull(true) == null && !leader.gate().isBehind() && LostCommits.refusalIfPossible(leader) == null
                ? takeSpare(gateways, Work.RUN, wanted)
                : 0;
    }

    private int takeSpare(List<GatewayBudget> gateways, Work work, int wanted) {
        boolean slow = leader.backlogMs() > PendingWrites.TARGET_DELAY_MS / 2;
        if (wanted <= 0 || (slow && loop.nowMs() < nextSlowStepMs)) {
            return 0;
        }
        int granted = GatewayBudget.takeSpare(gateways, work, wanted, loop.nowMs());
        if (granted > 0) {
            nextSlowStepMs = loop.nowMs() + SLOW_STEP_MS;
        }
        return granted;
    }

    private @Nullable Answer admit(boolean newSaga, GatewayBudget gateway, Work work, int calls, long timeoutMs) {
        Answer full = admitWithoutCalls(newSaga);
        if (full != null) {
            return full;
        }
        Shortage shortage = gateway.admit(work, calls, timeoutMs, loop.nowMs());
        if (shortage != null) {
            return refusal(shortage);
        }
        if (work.holdsRoom() && isAskedAhead) {
            gateway.letFade(work, calls);
        } else if (work.holdsRoom()) {
            held.untilCommitted(gateway, work, calls);
        }
        return null;
    }

    private Answer refusal(Shortage shortage) {
        return shortage == Shortage.PACE_NOT_SHOWN && level.get().atLeast(FeatureLevel.V0_6)
                ? new Answer.NotYet(shortage.detail())
                : Answer.overloaded(shortage.detail());
    }

    private @Nullable Answer admitWithoutCalls(boolean newSaga) {
        String why = whyFull(newSaga);
        return why == null ? null : Answer.overloaded(why);
    }

    /** On a large cluster, no one node has enough waiting here to notice a queue. */
    private @Nullable String whyFull(boolean newSaga) {
        if (newSaga && leader.isDiskNearlyFull()) {
            return "a node's disk is nearly full";
        }
        if (leader.gate().isCutOverdue()) {
            return "the trailing archive is over 5 s behind, since the cluster is overloaded or a shard has no leader";
        }
        return leader.backlogMs() > PendingWrites.STALL_MS ? Answer.AT_CAPACITY : caps.reached(newSaga);
    }
}
