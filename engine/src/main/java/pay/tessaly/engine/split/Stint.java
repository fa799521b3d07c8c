package pay.tessaly.engine.split;

import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.statemachine.Leader;

/** A part of a term as leader. To a role that is given one, its end is the end of the term. */
final class Stint implements Leader {
    private final Leader leader;
    private boolean over;

    Stint(Leader leader) {
        this.leader = leader;
    }

    void end() {
        over = true;
    }

    boolean isOver() {
        return over;
    }

    @Override
    public void propose(Encodable command) {
        if (!over) {
            leader.propose(command);
        }
    }

    @Override
    public boolean holdsLease() {
        return !over && leader.holdsLease();
    }

    @Override
    public long backlogMs() {
        return leader.backlogMs();
    }

    @Override
    public boolean isDiskNearlyFull() {
        return leader.isDiskNearlyFull();
    }

    @Override
    public void later(long delayMs, Runnable task) {
        leader.later(delayMs, () -> {
            if (!over) {
                task.run();
            }
        });
    }

    @Override
    public byte[] image() {
        return leader.image();
    }
}
