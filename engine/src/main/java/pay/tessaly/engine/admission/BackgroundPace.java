package pay.tessaly.engine.admission;

import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;

/**
 * Has one of a leader's duties yield to the shard's commits. With distant replicas or slow disks, a busy shard's commits always
 * look slow, so the duty slows down and never stops.
 */
public final class BackgroundPace {
    private static final long SLOW_BACKLOG_MS = 100;
    private static final long SLOW_STEP_MS = 100;

    private final Loop loop;
    private final Leader leader;
    private long nextSlowStepMs = Long.MIN_VALUE;

    public BackgroundPace(Loop loop, Leader leader) {
        this.loop = loop;
        this.leader = leader;
    }

    /** Whether a step may be taken now. If so, it is counted. */
    public boolean takeStep() {
        if (leader.backlogMs() > SLOW_BACKLOG_MS && loop.nowMs() < nextSlowStepMs) {
            return false;
        }
        nextSlowStepMs = loop.nowMs() + SLOW_STEP_MS;
        return true;
    }
}
