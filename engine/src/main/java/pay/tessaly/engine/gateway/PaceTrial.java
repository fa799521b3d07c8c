package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.Predicate;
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
    private final Predicate<String> read;
    private final ArrayDeque<String> checkouts = new ArrayDeque<>();

    /** @param read reads a checkout's challenge, or says that it can't */
    PaceTrial(Leader leader, Loop loop, GatewayBudget budget, Predicate<String> read) {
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

    private void proceed() {
        for (int due = budget.takeTrialReads(loop.nowMs()); due > 0 && !checkouts.isEmpty(); ) {
            String next = checkouts.remove();
            if (read.test(next)) {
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
