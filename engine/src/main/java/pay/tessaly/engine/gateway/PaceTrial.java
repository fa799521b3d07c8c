package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.BiPredicate;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.GatewayBudget;

/** Makes one leader's {@link GatewayBudget#takeTrialReads trial reads}, of the challenges that it saw last. */
final class PaceTrial {
    private static final long EVERY_MS = 50;
    private static final int MAX_KEPT = 64;

    /** A gateway may queue what it can't take. So no read is added while the open ones are, on average, this much slower than the quickest. */
    private static final long MAX_QUEUE_MS = 100;

    /** It then rests for this many times the excess, since every other leader adds to the same queue. */
    private static final long REST_TIMES = 50;

    private static final long MAX_REST_MS = 30_000;
    private static final long SLOWEST_UNQUEUED_MS = 1000;

    private final Leader leader;
    private final Loop loop;
    private final GatewayBudget budget;
    private final BiPredicate<String, Runnable> read;
    private final ArrayDeque<String> checkouts = new ArrayDeque<>();
    private int open;
    private long askedSumMs;
    private long quickestMs = SLOWEST_UNQUEUED_MS;
    private long restsUntilMs = Long.MIN_VALUE;

    /** @param read reads a checkout's challenge and then runs the task, or says that it can't */
    PaceTrial(Leader leader, Loop loop, GatewayBudget budget, BiPredicate<String, Runnable> read) {
        this.leader = leader;
        this.loop = loop;
        this.budget = budget;
        this.read = read;
    }

    void lookAt(String checkout) {
        if (checkouts.isEmpty()) {
            leader.later(EVERY_MS, this::proceed);
        } else if (checkouts.size() == MAX_KEPT) {
            checkouts.remove();
        }
        checkouts.add(checkout);
    }

    private boolean ask(String checkout) {
        long askedMs = loop.nowMs();
        boolean isAsked = read.test(checkout, () -> {
            open--;
            askedSumMs -= askedMs;
            quickestMs = Math.min(quickestMs, loop.nowMs() - askedMs);
        });
        open += isAsked ? 1 : 0;
        askedSumMs += isAsked ? askedMs : 0;
        return isAsked;
    }

    private boolean isQueueing() {
        long nowMs = loop.nowMs();
        long queuedMs = open == 0 ? 0 : (open * nowMs - askedSumMs) / open - quickestMs - MAX_QUEUE_MS;
        restsUntilMs = Math.max(restsUntilMs, nowMs + Math.min(MAX_REST_MS, REST_TIMES * queuedMs));
        return nowMs < restsUntilMs;
    }

    private void proceed() {
        for (int due = isQueueing() ? 0 : budget.takeTrialReads(loop.nowMs()); due > 0 && !checkouts.isEmpty(); ) {
            String next = checkouts.remove();
            if (ask(next)) {
                checkouts.add(next);
                due--;
            }
        }
        if (budget.crowd().isEmpty()) {
            checkouts.clear();
        } else if (!checkouts.isEmpty()) {
            leader.later(EVERY_MS, this::proceed);
        }
    }
}
