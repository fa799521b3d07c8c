package pay.tessaly.cluster.replica;

import java.util.List;
import pay.tessaly.cluster.store.LogPosition;

/** What the {@link RestartRule} allows a starting replica to do. */
sealed interface RestartVerdict {
    /**
     * It may take part. Until its own log reaches the floor, it supports only candidates whose logs do.
     *
     * @param term it must never vote in this term or an earlier one
     */
    record Start(LogPosition floor, int term) implements RestartVerdict {}

    /** These peers must first answer, save its claim, or be taken back into the quorums. */
    record Wait(List<Integer> peers) implements RestartVerdict {}

    /** The verdict depends on where the shard's log ends in the archive. */
    record AskArchive() implements RestartVerdict {}

    /**
     * Confirmed writes may be missing from every log that is left, so only an operator or a better folder can start the shard.
     *
     * @param replicas those whose lost or doubted data the halt rests on
     * @param awaitsPause whether an operator has accepted the loss, and new work has yet to be paused
     */
    record Halt(Cause cause, List<Integer> replicas, boolean awaitsPause) implements RestartVerdict {}

    enum Cause {
        BEHIND_ARCHIVE,
        LOST_DATA,
        COPIED_FOLDERS
    }
}
