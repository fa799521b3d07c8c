package pay.tessaly.cluster.statemachine;

import java.util.function.Consumer;
import pay.tessaly.cluster.route.Answer;

/**
 * Keeps what a leader has applied from leaving its shard until the archive has it, so that a restore takes back nothing
 * that anyone has seen. Answers pass it by themselves. A role must ask it before it tells anyone else, such as another
 * shard. Without an archive it is open, and everything passes at once.
 */
public interface Gate {
    /** For what rests only on earlier terms as leader. */
    long NO_ENTRY = 0;

    /** The way back to a caller. Its plain {@code accept} waits for all that is applied. */
    interface Reply extends Consumer<Answer> {
        void accept(Answer answer, long restsOnEntry);
    }

    /** Gives an answer that shows nothing of the entries after this one, and so needn't wait for those. */
    static void answer(Consumer<Answer> reply, Answer answer, long restsOnEntry) {
        if (reply instanceof Reply gated) {
            gated.accept(answer, restsOnEntry);
        } else {
            reply.accept(answer);
        }
    }

    /** The index of the last entry that was applied, or that is being applied. */
    long applied();

    boolean hasPassed(long entry);

    /** Runs the task at once if the entry has passed, and never if the term as leader ends first. */
    void whenArchived(long entry, Runnable task);

    /** The same, for all that is applied. */
    default void whenArchived(Runnable task) {
        whenArchived(applied(), task);
    }

    /** Like {@link #whenArchived}, but it also waits while the store may not know that nothing waits for it any more. */
    default void whenRecorded(Runnable task) {
        whenArchived(task);
    }

    /** Whether nothing may be confirmed, because a restore would neither have it nor know of any loss. */
    default boolean isLossUnseen() {
        return false;
    }

    /** The time of day since which this leader has added nothing to a store that passes for complete, while {@link #isLossUnseen}. */
    default long unseenSinceMs() {
        return Long.MAX_VALUE;
    }

    /** A settlement feed shows a payment from after that time, so a restore would know. */
    default void noteSeen() {}

    /**
     * Answers with the place in the archive of the last entry that is applied, once that is stored.
     *
     * @param stint changes whenever the shard's ids do
     * @param cutAgeMs how old the shard's place in the last stored cut is, or 0 if that is unknown
     */
    default void bookmark(long stint, long cutAgeMs, Consumer<Answer> reply) {
        reply.accept(Answer.unavailable("there is no archive"));
    }

    /** Whether a restore of a trailing archive would lose too much of this shard, although the store is well. */
    default boolean isCutOverdue() {
        return false;
    }

    /** Whether the cluster was restored from an archive, and isn't promoted. */
    default boolean isStandby() {
        return false;
    }

    /** Whether the store is so slow, or silent, that no new work should start. */
    boolean isBehind();
}
