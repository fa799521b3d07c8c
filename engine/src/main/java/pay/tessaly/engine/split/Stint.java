package pay.tessaly.engine.split;

import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.statemachine.Leader;

/** A part of a term as leader. To a role that is given one, its end is the end of the term. */
final class Stint implements Leader {
    /** Next to no entry, so that no role takes another part of a term for its neighbour. */
    private static final long NO_ENTRY = -2;

    private final Leader leader;
    private final boolean startsTerm;
    private boolean endsTerm;
    private boolean over;

    Stint(Leader leader, boolean startsTerm) {
        this.leader = leader;
        this.startsTerm = startsTerm;
    }

    void end(boolean withTerm) {
        over = true;
        endsTerm = withTerm;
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
    public long firstEntry() {
        return startsTerm ? leader.firstEntry() : NO_ENTRY;
    }

    @Override
    public long lastEntry() {
        return endsTerm ? leader.lastEntry() : NO_ENTRY;
    }

    @Override
    public void later(long delayMs, Runnable task) {
        leader.later(delayMs, () -> ifLeading(task));
    }

    @Override
    public void ifLeading(Runnable task) {
        leader.ifLeading(() -> {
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
