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
import pay.tessaly.money.checkout.CheckoutSize;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.saga.OneStepSaga;

/**
 * What a shard's leader asks before it takes on work that will call the gateway. Each method gives a refusal, or null and counts
 * on the work. A repeat, or a command that helps to finish open work, is not asked about.
 */
public final class ShardAdmission {
    /** With distant replicas or slow disks, commits may always look slow, so background work slows to a step in this time. */
    private static final long SLOW_STEP_MS = 1000;

    /** After this long the work is no longer counted on, and is asked about again. */
    private static final long AHEAD_MS = 2000;

    /**
     * Nodes and batches count commands, and a full refund is one command that makes up to 50 sagas. So only this many more may await their
     * commit, which bounds the turn that applies them, and slows a flood of them as soon as it slows the shard.
     */
    private static final int MOST_FURTHER_REFUNDS = 256;

    private static final String NO_MEMORY = "open payments fill the shard's share of memory";

    /** What else limits the work of one kind of shard. */
    public interface Caps {
        /** Names one that is reached, or gives null. */
        @Nullable
        String reached(Work work);

        /**
         * The same for one that holds up only some checkouts, with their captures and refunds.
         *
         * @param order null for a checkout that the shard has
         */
        @Nullable
        String reachedFor(String checkout, @Nullable Order order);
    }

    private final Loop loop;
    private final Leader leader;

    private final Caps caps;
    private final MemoryRoom memory;

    /** Until when each saga that was admitted ahead of its write may start. The oldest comes first. */
    private final Map<String, Long> admittedAhead = new LinkedHashMap<>();

    private final Supplier<FeatureLevel> level;
    private final HeldRoom held;
    private boolean isAskedAhead;
    private long nextSlowStepMs = Long.MIN_VALUE;

    public ShardAdmission(Loop loop, Leader leader, Caps caps, MemoryRoom memory, Supplier<FeatureLevel> level) {
        this.level = level;
        held = new HeldRoom(loop, leader);
        this.loop = loop;
        this.leader = leader;

        this.caps = caps;
        this.memory = memory;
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
        Answer heldUp = refusalFor(id, order);
        if (heldUp != null) {
            return heldUp;
        }
        int bytes = CheckoutSize.mostBytes(id, order);
        if (!order.needsCard()) {
            return admitWithoutCalls(gateway, Work.CHECKOUT, bytes);
        }
        long timeoutMs = order.manualCapture() ? GatewayBudget.FINAL_WITHIN_MS : order.timeoutS() * 1000L;
        int captures = Crowd.capturesOf(order, oneCapture);
        Shortage crowded = order.threeDSecure() == null
                ? null
                : gateway.admit(Work.SHOPPER, Crowd.callsOf(captures), timeoutMs, loop.nowMs());
        return crowded != null ? refusal(crowded) : admit(gateway, Work.CHECKOUT, 1 + captures, bytes, timeoutMs);
    }

    /** The capture of a hold. Its goods may be shipped, so it must never time out in our own queue. */
    public @Nullable Answer capture(Checkout hold, GatewayBudget gateway) {
        int calls = hold.steps().hasOneCapture() ? 1 : hold.order().legCount();
        return capture(hold, gateway, calls, hold.order().timeoutS() * 1000L);
    }

    /** The capture of one leg, which has no timeout of its own. */
    public @Nullable Answer captureLeg(Checkout hold, GatewayBudget gateway) {
        boolean makesNoCall = hold.steps().hasOneCapture() && hold.waitingLegs().size() > 1;
        return makesNoCall
                ? admitWithoutCalls(gateway, Work.CAPTURE, hold.mostBytes())
                : capture(hold, gateway, 1, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** Captures that are asked for before the shopper has passed come with the crowd's, in so far as it doesn't count them yet. */
    private @Nullable Answer capture(Checkout hold, GatewayBudget gateway, int legs, long timeoutMs) {
        Answer heldUp = refusalFor(hold.key(), hold.order());
        if (heldUp != null) {
            return heldUp;
        }
        if (!hold.order().needsCard()) {
            return admitWithoutCalls(gateway, Work.CAPTURE, hold.mostBytes());
        }
        boolean swellsCrowd = hold.order().threeDSecure() != null
                && hold.phase() == Checkout.Phase.AUTHORIZING
                && Crowd.callsOf(Crowd.capturesOf(hold) + legs) > Crowd.callsOf(0);
        Shortage crowded =
                swellsCrowd ? gateway.admit(Work.SHOPPER, Crowd.callsOf(legs), timeoutMs, loop.nowMs()) : null;
        return crowded != null ? refusal(crowded) : admit(gateway, Work.CAPTURE, legs, hold.mostBytes(), timeoutMs);
    }

    /** @param noteBytes of the request's texts, which each refund has */
    public @Nullable Answer refunds(String checkout, GatewayBudget gateway, int count, int noteBytes) {
        Answer loss = LostCommits.refusalIfProved(leader);
        Answer refusal = loss != null ? loss : refusalFor(checkout, null);
        if (refusal != null) {
            return refusal;
        }
        if (count > 1 && held.furtherRefunds() >= MOST_FURTHER_REFUNDS) {
            return Answer.overloaded("too many full refunds are being saved");
        }
        int bytes = count * OneStepSaga.mostBytesWith(noteBytes);
        return admit(gateway, Work.REFUND, count, bytes, GatewayBudget.FINAL_WITHIN_MS);
    }

    /** One that a client asks for. */
    public @Nullable Answer payout(GatewayBudget gateway) {
        Answer doubt = LostCommits.refusalIfPossible(leader);
        return doubt != null
                ? doubt
                : admit(gateway, Work.PAYOUT, 1, OneStepSaga.mostBytesWith(0), GatewayBudget.FINAL_WITHIN_MS);
    }

    public @Nullable Answer cancel(Checkout hold, GatewayBudget gateway) {
        return admit(gateway, Work.CANCEL, 1, hold.mostBytes(), GatewayBudget.FINAL_WITHIN_MS);
    }

    /** It needs no call. But the cancels of the order's other legs may be on their way, and the last of them wakes the hold. */
    public @Nullable Answer cancelOneOfSeveralLegs(Checkout hold, GatewayBudget gateway) {
        return memory.takeToWake(Work.CANCEL, hold.mostBytes(), gateway) ? null : Answer.overloaded(NO_MEMORY);
    }

    /** How many voids of expired holds may start now. They are accepted work, so no cap stops them. Ask again soon, since it starts slowly. */
    public int takeSpare(GatewayBudget gateway, int wanted) {
        return takeSpare(List.of(gateway), Work.EXPIRY, wanted);
    }

    /** The same, for a run's payouts, which are new work. */
    public int takeSpareForRun(List<GatewayBudget> gateways, int wanted) {
        return whyFull(Work.RUN, gateways.size() == 1 ? gateways.getFirst() : null) == null
                        && !leader.gate().isBehind()
                        && LostCommits.refusalIfPossible(leader) == null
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

    private @Nullable Answer admit(GatewayBudget gateway, Work work, int calls, int bytes, long timeoutMs) {
        String full = whyFull(work, gateway);
        if (full != null) {
            return Answer.overloaded(full);
        }
        Shortage shortage = gateway.admit(work, calls, timeoutMs, loop.nowMs());
        if (shortage != null) {
            return refusal(shortage);
        }
        memory.take(work, bytes, gateway);
        if (work.holdsRoom() && isAskedAhead) {
            gateway.letFade(work, calls);
        } else if (work.holdsRoom()) {
            held.untilCommitted(gateway, work, calls);
        }
        return null;
    }

    private @Nullable Answer refusalFor(String checkout, @Nullable Order order) {
        String cap = caps.reachedFor(checkout, order);
        return cap == null ? null : Answer.overloaded(cap);
    }

    private Answer refusal(Shortage shortage) {
        return shortage == Shortage.PACE_NOT_SHOWN && level.get().atLeast(FeatureLevel.V0_6)
                ? new Answer.NotYet(shortage.detail())
                : Answer.overloaded(shortage.detail());
    }

    private @Nullable Answer admitWithoutCalls(GatewayBudget gateway, Work work, int bytes) {
        String full = whyFull(work, gateway);
        if (full != null) {
            return Answer.overloaded(full);
        }
        memory.take(work, bytes, gateway);
        return null;
    }

    /** On a large cluster, no one node has enough waiting here to notice a queue. */
    private @Nullable String whyFull(Work work, @Nullable GatewayBudget gateway) {
        if (work.startsSaga() && leader.isDiskNearlyFull()) {
            return "a node's disk is nearly full";
        }
        if (leader.gate().isCutOverdue()) {
            return "the trailing archive is over 5 s behind, since the cluster is overloaded or a shard has no leader";
        }
        if (leader.backlogMs() > PendingWrites.STALL_MS) {
            return Answer.AT_CAPACITY;
        }
        return memory.hasRoomFor(work, gateway) ? caps.reached(work) : NO_MEMORY;
    }
}
