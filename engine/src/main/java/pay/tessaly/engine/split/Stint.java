package pay.tessaly.engine.split;

import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.statemachine.Leader;

/** A part of a term as leader. To a role that is given one, its end is the end of the term. */
final class Stint implements Leader {
    /** Next to no entry, so that no role takes another part of a term for its neighbour. */
    static final long NO_ENTRY = -2;

    /** What a child's first part as owner follows. A child has only one, and only the leader that gave it its ids briefs it. */
    static final long PARENTS_LAST_ENTRY = -4;

    private final Leader leader;
    private final long firstEntry;
    private long lastEntry = NO_ENTRY;
    private boolean over;

    /** @param firstEntry the term's, or one more than a negative number that stands for a split */
    Stint(Leader leader, long firstEntry) {
        this.leader = leader;
        this.firstEntry = firstEntry;
    }

    /** Stands for this term's split for this child, and lies next to no other such number. */
    static long lastEntryBeforeSplit(Leader leader, int child) {
        return PARENTS_LAST_ENTRY - 2 * (1 + (leader.firstEntry() << Short.SIZE) + child);
    }

    void end(long withEntry) {
        over = true;
        lastEntry = withEntry;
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
        return firstEntry;
    }

    @Override
    public long lastEntry() {
        return lastEntry;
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
