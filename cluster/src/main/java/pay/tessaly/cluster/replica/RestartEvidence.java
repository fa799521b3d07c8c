package pay.tessaly.cluster.replica;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;

/**
 * All that a starting replica knows, and all that the {@link RestartRule} may look at.
 *
 * @param reports by replica, and only those that were made for this start
 * @param archiveEnd where the shard's log ends in the archive, or null while that isn't known
 */
record RestartEvidence(
        int self,
        int replicas,
        Own own,
        Map<Integer, Report> reports,
        Setting setting,
        Consent consent,
        @Nullable LogPosition archiveEnd) {
    RestartEvidence {
        reports = Map.copyOf(reports);
    }

    /**
     * This replica's disk.
     *
     * @param lost how far the log went before damage cut it short
     * @param isFilled whether it has ever reached a floor in this assignment
     * @param hasInherited whether it has saved what the assignment's last host had
     */
    record Own(
            int term,
            LogPosition last,
            LogPosition lost,
            QuorumMark mark,
            boolean isFilled,
            boolean hasInherited,
            FolderState folder) {}

    /**
     * What the placement and the clock add.
     *
     * @param hasPast false while the cluster or the shard is being founded
     * @param waitsForAbsent whether even a peer that is out is still waited for
     * @param running the peers that take part, though their level is too old for their reports to say so
     */
    record Setting(boolean hasPast, boolean waitsForAbsent, Move move, Archive archive, Set<Integer> running) {
        static final Setting PLAIN = new Setting(true, false, Move.NONE, Archive.NONE, Set.of());

        Setting {
            running = Set.copyOf(running);
        }
    }

    /**
     * A move that has yet to be cleared. A move is cleared only when its new host has caught up. So if that host's disk
     * is empty afterwards, it has lost data.
     *
     * @param isOwn whether it is to this replica's assignment
     * @param switchedReplicaId the replica, if any, that has its new host already
     * @param isForced whether it gave up on the old host, since an operator removed that
     */
    record Move(boolean isOwn, int switchedReplicaId, boolean isForced) {
        static final Move NONE = new Move(false, Shard.NO_REPLICA_ID, false);
    }

    enum Archive {
        NONE,
        /** It may lack the last writes that were confirmed. */
        TRAILING,
        SYNCHRONOUS
    }

    /**
     * What an operator has allowed.
     *
     * @param abandoned the peers that are waited for no longer
     * @param acceptedBeyond the shard may go on in spite of a loss, as long as some log reaches this far
     * @param isPaused whether new work has been paused for that loss
     */
    record Consent(Set<Integer> abandoned, @Nullable LogPosition acceptedBeyond, boolean isPaused) {
        Consent {
            abandoned = Set.copyOf(abandoned);
        }
    }

    LogPosition furthestReported() {
        return reports.values().stream().map(Report::last).reduce(LogPosition.EMPTY, LogPosition::max);
    }

    /** The end of the furthest log that is known, this replica's included. */
    LogPosition furthest() {
        return furthestReported().max(own.last);
    }
}
