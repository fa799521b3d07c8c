package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartEvidence.Setting;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/** Gathers the evidence for one start of one replica, asks the {@link RestartRule}, and holds the replica to the verdict. */
final class RestartGuard {
    /** The evidence that the rest of the node has. */
    interface Sources {
        FolderState folder();

        /** Where the shard's log ends in the archive, or null until the store has answered. The first call asks it. */
        @Nullable
        LogPosition archiveEnd();

        /** Whether new work is paused. If not, a pause is begun. */
        boolean requirePause();
    }

    private final ShardLog log;
    private final long nonce;
    private final int assignment;
    private final int replicas;
    private final Sources sources;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private final Set<Integer> abandoned = new TreeSet<>();
    private Setting setting = Setting.PLAIN;
    private @Nullable LogPosition acceptedBeyond;
    private @Nullable LogPosition floor;
    private RestartVerdict.@Nullable Halt halt;
    private boolean reached;
    private boolean restsOnReports;
    private boolean inherited;
    private boolean isInheritanceDurable;
    private boolean hasPaused;
    private boolean announcesFolder;

    /** @param assignment a number for the replica and its epoch, above 0 */
    RestartGuard(ShardLog log, long nonce, int assignment, int replicas, Sources sources) {
        this.log = log;
        this.nonce = nonce;
        this.assignment = assignment;
        this.replicas = replicas;
        this.sources = sources;
    }

    void onReport(int replicaId, Report report, Setting current) {
        if (report.nonce() != nonce
                || hasReachedFloor()
                || (announcesFolder && report.standing().lacksFolder())) {
            return;
        }
        reports.put(replicaId, report);
        abandoned.remove(replicaId);
        setting = current;
        RestartVerdict verdict = decide();
        if (verdict instanceof RestartVerdict.Start start) {
            if (!mustAnnounceFolder()) {
                obey(start);
            }
        } else if (verdict instanceof RestartVerdict.Halt halted && floor == null) {
            halt = halted;
        }
    }

    /**
     * Whether this folder asks its peers to save its id as the replica's holder. A new folder does so before it takes
     * part, so that the earlier folder is doubted if it returns without the later commits. A folder that is halted
     * never does, since the operator's remedy is to put the earlier folder back, and that must not be doubted.
     */
    boolean announcesFolder() {
        return announcesFolder;
    }

    /**
     * Whether a peer has yet to save this folder's id. If so, the reports are dropped, and only those made after it has
     * saved the id count.
     */
    private boolean mustAnnounceFolder() {
        boolean isNew = floor == null
                && reports.values().stream()
                        .anyMatch(report -> report.standing().lacksFolder());
        if (isNew) {
            announcesFolder = true;
            reports.clear();
        }
        return isNew;
    }

    /** The archive is asked, and new work paused, only if a verdict depends on it. */
    private RestartVerdict decide() {
        LogPosition archiveEnd = null;
        RestartVerdict verdict = RestartRule.decide(evidence(null));
        if (verdict instanceof RestartVerdict.AskArchive) {
            archiveEnd = sources.archiveEnd();
            verdict = RestartRule.decide(evidence(archiveEnd));
        }
        if (verdict instanceof RestartVerdict.Halt halted && halted.awaitsPause() && sources.requirePause()) {
            hasPaused = true;
            verdict = RestartRule.decide(evidence(archiveEnd));
        }
        return verdict;
    }

    private void obey(RestartVerdict.Start start) {
        if (floor == null) {
            halt = null;
            log.raiseTerm(start.term());
            restsOnReports = true;
            floor = start.floor();
        } else if (start.floor().isBefore(floor)) {
            // The entry at the floor was never committed, and was overwritten or lost with its only disk.
            floor = start.floor();
        }
    }

    private RestartEvidence evidence(@Nullable LogPosition archiveEnd) {
        var own = new RestartEvidence.Own(
                log.term(),
                log.last(),
                log.lost(),
                log.mark(),
                log.filledAssignment() == assignment,
                isInheritanceDurable,
                sources.folder());
        var consent = new RestartEvidence.Consent(abandoned, acceptedBeyond, hasPaused);
        return new RestartEvidence(assignment % replicas, replicas, own, reports, setting, consent, archiveEnd);
    }

    /**
     * Takes a leader's entry as the floor. It covers every vote and acknowledgement of this replica's earlier runs, so
     * no report is needed: see {@link FloorOffers}.
     */
    void onOffer(FloorOffers.Offer offer) {
        if (offer.nonce() != nonce || hasReachedFloor() || mustAnnounceFolder()) {
            return;
        }
        if (!announcesFolder || floor != null || reports.size() >= Shard.majorityOf(replicas)) {
            log.raiseTerm(offer.entry().term());
            floor = floor == null || offer.entry().isBefore(floor) ? offer.entry() : floor;
            halt = null;
        }
    }

    /** The log holds all that the replica's last host had promised, so there is nothing to ask. */
    void waive() {
        floor = log.last();
        halt = null;
    }

    /** The log has what the last host's disk had. That disk may be old like any other, so the peers are still asked. */
    void onInherited() {
        inherited = true;
        log.whenDurable(() -> {
            isInheritanceDurable = true;
            reports.clear();
        });
    }

    /** Whether this disk has neither caught up under this assignment, nor been given the last host's log. */
    boolean isUnfilled() {
        return !hasReachedFloor() && log.filledAssignment() != assignment && !inherited;
    }

    /** On an operator's word, the shard goes on in spite of a loss, as long as some log still reaches this far. */
    void acceptLossBeyond(@Nullable LogPosition left) {
        acceptedBeyond = left;
    }

    /** Whether an accepted loss is what has let it start. */
    boolean hasAcceptedLoss() {
        return hasPaused;
    }

    /** Whether its peers' reports have let it start, and not a leader's offer or its last host. */
    boolean restsOnReports() {
        return restsOnReports;
    }

    LogPosition furthest() {
        return evidence(null).furthest();
    }

    long nonce() {
        return nonce;
    }

    /** A report waits for no entry to be synced, so a full or hung disk keeps no peer from starting. */
    void whenReportable(Runnable task) {
        hasReachedFloor();
        if (log.isStandingDurable()) {
            task.run();
        } else {
            log.sendWhenDurable(() -> whenReportable(task));
        }
    }

    /**
     * A leader reports even the entries that it has yet to sync. It may hold the asker's old acknowledgement of them,
     * and commit them with that later, so the asker's floor must cover them. Any other replica reports only what it has
     * synced. It has acknowledged no more, and entries that never reach its disk could set a floor that no log reaches.
     */
    Report report(long askedWith, boolean leads, Report.Standing standing) {
        ShardLog.End end = leads ? log.end() : log.syncedEnd();
        return new Report(askedWith, log.term(), end.last(), isDamaged(), standing, end.mark());
    }

    FolderState folder() {
        return hasReachedFloor() ? FolderState.UNDOUBTED : sources.folder();
    }

    boolean isDamaged() {
        return !hasReachedFloor() && RestartRule.lacksData(evidence(null));
    }

    /** On an operator's word, this peer is waited for no longer. What only it and this replica's lost past held is lost. */
    void abandon(int peer) {
        abandoned.add(peer);
        forget(peer);
    }

    /**
     * Whether this replica has applied an entry that the leader who took it out was elected without. That takes a forced
     * start on an old disk. Raft would never notice, since it takes applied entries to match.
     */
    boolean showsFork(Report report) {
        LogPosition committed = log.committed().end();
        return report.nonce() == nonce
                && report.mark().absences().stream()
                        .anyMatch(absence -> committed.term() < absence.term()
                                && absence.inherited().isBefore(committed));
    }

    boolean hasAbandoned(int peer) {
        return abandoned.contains(peer);
    }

    /** Drops a peer's report, since that replica has a new host or holder, whose log may differ. */
    void forget(int replicaId) {
        reports.remove(replicaId);
    }

    boolean mayStart() {
        return floor != null;
    }

    /** The peers that have yet to answer, and without which it can't start. */
    List<Integer> silentPeers() {
        return floor == null && RestartRule.decide(evidence(null)) instanceof RestartVerdict.Wait wait
                ? wait.peers().stream()
                        .filter(peer -> !reports.containsKey(peer))
                        .toList()
                : List.of();
    }

    boolean isHalted() {
        return halt != null;
    }

    RestartVerdict.@Nullable Halt halt() {
        return halt;
    }

    boolean hasReachedFloor() {
        if (!reached && floor != null && !log.last().isBefore(floor)) {
            reached = true;
            log.markFilled(assignment);
        }
        return reached;
    }

    boolean trusts(LogPosition last) {
        return hasReachedFloor() || (floor != null && !last.isBefore(floor));
    }
}
