package pay.tessaly.engine.part;

import pay.tessaly.base.Encodable;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Leader;

/** The stretch of a term as leader in which the shard's ids stay the same. To a {@link Duty}, its end is the end of the term. */
public final class Stint implements Leader {
    /** What a child's first stint as owner follows. A child has only one, and only the leader that gave it its ids briefs it. */
    public static final long PARENTS_LAST_ENTRY = -4;

    private final Leader leader;
    private final long firstEntry;
    private final Runnable onEnd;
    private long lastEntry = NO_ENTRY;
    private boolean over;

    /** @param firstEntry the term's, or one more than a negative number that stands for a split */
    Stint(Leader leader, long firstEntry, Runnable onEnd) {
        this.onEnd = onEnd;
        this.leader = leader;
        this.firstEntry = firstEntry;
    }

    /** Its last entry then stands for this term's split for this child, and lies next to no other such number. */
    public void endForSplit(int child) {
        end(PARENTS_LAST_ENTRY - 2 * (1 + (leader.firstEntry() << Short.SIZE) + child));
    }

    /** Ends this one if it still lasts, and gives the next. */
    Stint afterSplit(boolean tookOver) {
        long follows = tookOver ? PARENTS_LAST_ENTRY : lastEntry;
        end(NO_ENTRY);
        return new Stint(leader, follows == NO_ENTRY ? NO_ENTRY : follows + 1, onEnd);
    }

    void end(long withEntry) {
        if (!over) {
            over = true;
            lastEntry = withEntry;
            onEnd.run();
        }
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
    public boolean holdsLeaseForNewWork() {
        return !over && leader.holdsLeaseForNewWork();
    }

    @Override
    public long earlierLeaseLeftMs() {
        return leader.earlierLeaseLeftMs();
    }

    @Override
    public Gate gate() {
        return leader.gate();
    }

    @Override
    public Continuity continuity() {
        return leader.continuity();
    }

    @Override
    public boolean overlapsRounds() {
        return leader.overlapsRounds();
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
    public Pieces image() {
        return leader.image();
    }
}
