package pay.tessaly.cluster.statemachine;

import pay.tessaly.base.Encodable;

/** What a {@link LeaderRole} can ask of its replica. */
public interface Leader {
    /** Commits a command, unless the term as leader ends first. */
    void propose(Encodable command);

    /** Whether no other replica can be leading yet. It assumes only that the nodes' clocks run at about one speed. */
    boolean holdsLease();

    /** How long the oldest command that isn't committed has waited. */
    long backlogMs();

    boolean isDiskNearlyFull();

    /** The index of the entry whose commit started this term as leader. No other term starts with the same. */
    long firstEntry();

    /** The index of the last entry that has committed in this term as leader. */
    long lastEntry();

    /** Runs a task that may read the archive, unless the term as leader ends first. */
    void later(long delayMs, Runnable task);
    /** The whole state machine's binary form, as of all that is applied. */
    byte[] image();
}
