package pay.tessaly.cluster.statemachine;

import pay.tessaly.base.Encodable;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.route.Router;

/** What a {@link LeaderRole} can ask of its replica. */
public interface Leader {
    /** Next to no entry, so that nobody takes a term as leader that starts or ends with it for its neighbour. */
    long NO_ENTRY = -2;

    /** Commits a command, unless the term as leader ends first. It must stay far below {@link Router#MAX_CALL_BYTES}. */
    void propose(Encodable command);

    /**
     * Whether no other replica holds a lease, or can act on this leader's work yet, and no restore can have taken the cluster over. It assumes only that
     * the nodes' clocks run at about one speed.
     */
    boolean holdsLease();

    /** The same but for {@link #earlierLeaseLeftMs}, which is enough for work that no earlier leader knows of. */
    boolean holdsLeaseForNewWork();

    /** For so long, a leader that was deposed early may still act on the work that this one has inherited. */
    long earlierLeaseLeftMs();

    Gate gate();

    Continuity continuity();

    /** Whether the open work under this id can have gone no other way in writes that the shard has lost. */
    default boolean mayFinish(String id) {
        return continuity().isAssured()
                || continuity().mayRepeat(id)
                || continuity().isCleared(id);
    }

    /** How long the oldest command that isn't committed has waited. */
    long backlogMs();

    /** Whether the replicas are so far apart, and the node so far from busy, that commits leave without waiting for each other. */
    boolean overlapsRounds();

    /** Whether a commit needs a disk that is nearly full: this node's, or a follower's. */
    boolean isDiskNearlyFull();

    /** The index of the entry whose commit started this term as leader. No other term starts with the same. */
    long firstEntry();

    /** The index of the last entry that has committed in this term as leader. After a bug it is {@link #NO_ENTRY}, so that no successor believes this leader. */
    long lastEntry();

    /** Runs a task that may read the history, unless the term as leader ends first. */
    void later(long delayMs, Runnable task);

    /**
     * Like {@link #later}, as soon as it can. It is for an answer from the gateway or another shard, which may come when
     * the history is closed or damaged.
     */
    default void ifLeading(Runnable task) {
        later(0, task);
    }

    /** The whole state machine's binary form, as of all that is applied. */
    Pieces image();
}
