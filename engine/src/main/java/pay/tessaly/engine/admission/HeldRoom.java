package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;

/**
 * The room at gateways that one leader's admitted commands hold. Each gives its room back once it has committed, however long that takes.
 * Its open calls then count in its place, and one that opened none has cost nothing.
 */
final class HeldRoom {
    /** Longer than a reactor takes to report the calls that it has opened. */
    private static final long SWEEP_MS = 25;

    private record Held(GatewayBudget gateway, Work work, int calls, long proposedMs) {
        int furtherRefunds() {
            return work == Work.REFUND ? calls - 1 : 0;
        }
    }

    private final Loop loop;
    private final Leader leader;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private int furtherRefunds;

    HeldRoom(Loop loop, Leader leader) {
        this.loop = loop;
        this.leader = leader;
    }

    void untilCommitted(GatewayBudget gateway, Work work, int calls) {
        if (held.isEmpty()) {
            sweepLater();
        }
        held.add(new Held(gateway, work, calls, loop.nowMs()));
        furtherRefunds += held.getLast().furtherRefunds();
    }

    /** How many refunds its commands will make beyond one each. */
    int furtherRefunds() {
        return furtherRefunds;
    }

    private void sweepLater() {
        long committedMs = loop.nowMs() - leader.backlogMs();
        leader.later(SWEEP_MS, () -> {
            releaseBefore(committedMs);
            if (!held.isEmpty()) {
                sweepLater();
            }
        });
    }

    void end() {
        releaseBefore(Long.MAX_VALUE);
    }

    private void releaseBefore(long committedMs) {
        while (!held.isEmpty() && held.element().proposedMs < committedMs) {
            Held done = held.remove();
            furtherRefunds -= done.furtherRefunds();
            done.gateway.release(done.work, done.calls);
        }
    }
}
