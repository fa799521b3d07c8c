package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.GatewayBudget;

/** Makes one leader's {@link GatewayBudget#takeTrialReads trial reads}, of the challenges that it saw last. */
final class PaceTrial {
    private static final long EVERY_MS = 50;
    private static final int MAX_KEPT = 64;

    private final Leader leader;
    private final Loop loop;
    private final GatewayBudget budget;
    private final BiPredicate<String, Consumer<Boolean>> read;
    private final ArrayDeque<String> checkouts = new ArrayDeque<>();

    /** @param read reads a checkout's challenge and then tells whether it was answered, or says that it can't */
    PaceTrial(Leader leader, Loop loop, GatewayBudget budget, BiPredicate<String, Consumer<Boolean>> read) {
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
        return read.test(checkout, isAnswered -> budget.trialReadEnded(isAnswered, askedMs, loop.nowMs()));
    }

    private void proceed() {
        int due = budget.takeTrialReads(loop.nowMs());
        while (due > 0 && !checkouts.isEmpty()) {
            String next = checkouts.remove();
            if (ask(next)) {
                checkouts.add(next);
                due--;
            }
        }
        if (due > 0) {
            budget.trialReadsUnsent(due);
        }
        if (budget.crowd().isEmpty()) {
            checkouts.clear();
        } else if (!checkouts.isEmpty()) {
            leader.later(EVERY_MS, this::proceed);
        }
    }
}
