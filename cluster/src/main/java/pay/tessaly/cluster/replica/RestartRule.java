package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartEvidence.Archive;
import pay.tessaly.cluster.replica.RestartVerdict.Cause;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;

/**
 * Keeps a replica whose disk was wiped or rolled back from helping to lose a commit. It can't always tell that this has
 * happened, so it assumes so at every start. {@link #decide} is a pure function, and {@link RestartGuard} acts on it.
 *
 * <p>Anything that it once acknowledged, and that was committed, is in a peer's log, as long as only a minority have lost data.
 * So it asks <em>all</em> its peers where their logs end, and takes the furthest as its floor. Until its own log gets there it
 * supports only candidates that have. It also takes the highest of their terms as one in which it has voted, so it never votes twice.
 * Its earlier run may even be alive elsewhere, so it makes a {@link Claim} first.
 *
 * <p>Three peers of four would not do, though every majority has one of them. The fourth may hold this replica's old vote or
 * acknowledgement, and complete a majority with it after the three have answered.
 *
 * <p>There are two ways past a silent peer. The furthest fresh report may say that it is out: see {@link QuorumMark}. Its own log
 * can't excuse a peer, since an old disk may say that one is out which has long returned. Nor can peers that are starting too, since
 * all their disks may be old. And a running peer may have been replaced unawares, so its word helps only a group that still has a
 * majority for its last commit. Or a leader commits a new entry without either of them, which takes a group of five: see
 * {@link FloorOffers}.
 *
 * <p>If most disks are old, none of this can tell. Copies of files give themselves away, and halt the shard once they are
 * part of a doubted majority. Snapshots of volumes don't, but an archive can tell: unless a peer is known to be up to date, some log must reach the
 * {@link ArchiveFloor}.
 */
final class RestartRule {
    /** Puts a forced start beyond any term that the abandoned replica and an old disk's lost votes can have reached. */
    private static final int FORCED_TERMS = 1000;

    private final RestartEvidence evidence;
    private final int self;
    private final int replicas;
    private final RestartEvidence.Own own;
    private final Map<Integer, Report> reports;
    private final RestartEvidence.Setting setting;
    private final RestartEvidence.Move move;
    private final Set<Integer> abandoned;

    private RestartRule(RestartEvidence evidence) {
        this.evidence = evidence;
        self = evidence.self();
        replicas = evidence.replicas();
        own = evidence.own();
        reports = new TreeMap<>(evidence.reports());
        setting = evidence.setting();
        move = setting.move();
        abandoned = evidence.consent().abandoned();
    }

    static RestartVerdict decide(RestartEvidence evidence) {
        return new RestartRule(evidence).verdict();
    }

    /** Whether the starting replica knows that it lacks data, which it tells its peers. */
    static boolean lacksData(RestartEvidence evidence) {
        return new RestartRule(evidence).isDamaged();
    }

    private RestartVerdict verdict() {
        List<Integer> awaited = awaited();
        if (!awaited.isEmpty()) {
            return new RestartVerdict.Wait(awaited);
        }
        List<Integer> doubted = replicasThat(this::isDoubted);
        boolean restsOnCopies = setting.hasPast()
                && doubted.size() > Shard.minorityOf(replicas)
                && doubted.stream().anyMatch(this::isCopy);
        LogPosition archived = needsArchive() || restsOnCopies ? evidence.archiveEnd() : LogPosition.EMPTY;
        if (archived == null) {
            return new RestartVerdict.AskArchive();
        }
        List<Integer> damaged = findDamaged();
        if (evidence.furthest().isBefore(archived)) {
            return new RestartVerdict.Halt(Cause.BEHIND_ARCHIVE, damaged, false);
        }
        if (restsOnCopies && !hasSynchronousArchive()) {
            return haltUnless(isLossAccepted(), Cause.COPIED_FOLDERS, doubted);
        }
        if (setting.hasPast() && damaged.size() > Shard.minorityOf(replicas)) {
            // Going on from what is left could fork the archived history.
            return haltUnless(isLossAccepted() && setting.archive() == Archive.NONE, Cause.LOST_DATA, damaged);
        }
        return start();
    }

    private List<Integer> awaited() {
        if (!hasEnoughReports()) {
            return peersThat(peer -> !isSettled(peer));
        }
        if (mustWaitForOthersToBeIn()) {
            return peersThat(peer -> !isInByAllReports(peer));
        }
        return isClaimSaved() ? List.of() : peersThat(this::hasUnsavedClaim);
    }

    private boolean hasUnsavedClaim(int peer) {
        Report report = reports.get(peer);
        return report != null && report.standing().isUnsaved();
    }

    private RestartVerdict haltUnless(boolean isAccepted, Cause cause, List<Integer> lost) {
        return isAccepted && evidence.consent().isPaused() ? start() : new RestartVerdict.Halt(cause, lost, isAccepted);
    }

    private boolean isLossAccepted() {
        LogPosition left = evidence.consent().acceptedBeyond();
        return left != null && !evidence.furthest().isBefore(left);
    }

    private RestartVerdict start() {
        int term = reports.values().stream().mapToInt(Report::term).reduce(own.term(), Math::max);
        return new RestartVerdict.Start(
                evidence.furthestReported(), term + (lacksUnexcusedReport() ? FORCED_TERMS : 0));
    }

    private boolean hasPast() {
        return own.isFilled() || own.hasInherited();
    }

    private boolean isDamaged() {
        return !hasPast() || !isLossCovered();
    }

    /** A log that damage cut short knows how far it went. If a peer's goes that far, every floor will, and nothing is lost. */
    private boolean isLossCovered() {
        return own.lost().equals(LogPosition.EMPTY)
                || (hasEnoughReports()
                        && reports.values().stream()
                                .anyMatch(report -> !report.last().isBefore(own.lost())));
    }

    /** A peer that vouches may have been replaced unawares. A silent one would know of that, and so would a synchronous archive. */
    private boolean needsArchive() {
        return reports.values().stream().noneMatch(Report::vouches)
                || (hasSynchronousArchive() && !peers().allMatch(reports::containsKey));
    }

    private boolean hasSynchronousArchive() {
        return setting.archive() == Archive.SYNCHRONOUS;
    }

    private boolean hasEnoughReports() {
        return peers().allMatch(this::isSettled);
    }

    private boolean isSettled(int peer) {
        return reports.containsKey(peer) || (isExcused(peer) && !setting.waitsForAbsent()) || abandoned.contains(peer);
    }

    /**
     * A peer whose disk is full or hung shuts the last holder out only in its memory. It acknowledges nothing until it has saved that, so
     * a replica that has its past needs only a majority to have saved it.
     */
    private boolean isClaimSaved() {
        long saved = reports.values().stream()
                .filter(report -> !report.standing().isUnsaved())
                .count();
        return saved == reports.size()
                || (saved >= Shard.minorityOf(replicas) && !setting.waitsForAbsent() && hasPast());
    }

    private boolean lacksUnexcusedReport() {
        return peers().anyMatch(peer -> !reports.containsKey(peer) && !isExcused(peer));
    }

    private boolean isExcused(int peer) {
        return isOut(peer) && (hasSynchronousArchive() || isVouchedOut(peer)) && hasMajorityForLastCommit();
    }

    /** Those that are in made that commit by themselves. If too few have it now, a folder is empty or old, and its slot may be held elsewhere. */
    private boolean hasMajorityForLastCommit() {
        LogPosition commit = reports.values().stream()
                .map(report -> report.standing().committed())
                .reduce(LogPosition.EMPTY, LogPosition::max);
        return replicasThat(each -> !isKnownOld(each) && hasReached(each, commit))
                        .size()
                >= Shard.majorityOf(replicas);
    }

    private boolean hasReached(int replicaId, LogPosition entry) {
        Report report = reports.get(replicaId);
        return replicaId == self
                ? !own.last().max(own.lost()).isBefore(entry)
                : report != null && !report.last().isBefore(entry);
    }

    /** Whether so many running replicas have it out that the rest of those that are in can't have taken it back. */
    private boolean isVouchedOut(int peer) {
        List<List<Integer>> words = reports.entrySet().stream()
                .filter(each -> each.getValue().vouches() || setting.running().contains(each.getKey()))
                .map(each -> replicasThat(each.getValue().mark()::saysOut))
                .toList();
        return words.stream().filter(out -> out.contains(peer)).anyMatch(out -> {
            long agreeing = words.stream().filter(word -> word.containsAll(out)).count();
            return replicas - out.size() - agreeing < Shard.majorityOf(replicas);
        });
    }

    private boolean isOut(int peer) {
        return peers().filter(other -> other != peer)
                .mapToObj(reports::get)
                .filter(Objects::nonNull)
                .reduce((one, other) -> one.last().isBefore(other.last()) ? other : one)
                .filter(report -> report.mark().saysOut(peer))
                .isPresent();
    }

    /** An old disk catches up from a whole shard. But once a peer is lost or given up, it may be the only one that had that peer's commits. */
    private List<Integer> findDamaged() {
        List<Integer> withOld = replicasThat(each ->
                isKnownOld(each) || (countsAsDamaged(each) && !furthestMark().saysOut(each)));
        boolean isAnyLost = withOld.stream().anyMatch(each -> each != move.newSeat() && countsAsDamaged(each));
        boolean givesUp = (move.isForced() || isAnyLost || !abandoned.isEmpty()) && !hasSynchronousArchive();
        return givesUp && withOld.size() > Shard.minorityOf(replicas) ? withOld : replicasThat(this::countsAsDamaged);
    }

    private List<Integer> replicasThat(IntPredicate test) {
        return IntStream.range(0, replicas).filter(test).boxed().toList();
    }

    private boolean isKnownOld(int replicaId) {
        Report report = reports.get(replicaId);
        return replicaId == self
                ? own.folder() != FolderState.UNDOUBTED
                : report != null && report.standing().isOld();
    }

    /** A mark excuses none of these: if most are doubted, the log that says that one is out may be from before its return. */
    private boolean isDoubted(int replicaId) {
        Report report = reports.get(replicaId);
        boolean lacksData = replicaId == self ? isDamaged() : report != null && report.damaged();
        return lacksData || isKnownOld(replicaId) || abandoned.contains(replicaId);
    }

    private boolean isCopy(int replicaId) {
        Report report = reports.get(replicaId);
        return replicaId == self
                ? own.folder() == FolderState.COPY
                : report != null && report.standing().folder() == FolderState.COPY;
    }

    /** No commit rests on one that is out. One that was abandoned has lost whatever it had. */
    private boolean countsAsDamaged(int replicaId) {
        if (replicaId == move.newSeat() && furthestMark().saysOut(replicaId)) {
            return false;
        }
        Report report = reports.get(replicaId);
        if (replicaId == self) {
            return isDamaged();
        }
        // This replica's own log may show that a peer had returned, though every other log has it out.
        return (report == null || report.damaged())
                && !(isOut(replicaId) && furthestMark().saysOut(replicaId));
    }

    /** This log's own word excuses no report. It only keeps a move that waited for its new host from counting as a lost disk. */
    private QuorumMark furthestMark() {
        return reports.values().stream()
                .filter(report ->
                        own.last().isBefore(report.last()) && report.last().equals(evidence.furthestReported()))
                .findFirst()
                .map(Report::mark)
                .orElseGet(own::mark);
    }

    /**
     * The assignment's old host may be running on, and saying that a peer is out. If a new host helped to bring that peer back,
     * a replica whose old disk had forgotten the move would believe the old host. So a majority must learn of the move while
     * they are in: one of them keeps its disk, and can't be skipped.
     */
    private boolean mustWaitForOthersToBeIn() {
        return move.isOwn()
                && !own.isFilled()
                && abandoned.isEmpty()
                && peers().filter(this::isInByAllReports).count() < Shard.majorityOf(replicas);
    }

    private boolean isInByAllReports(int peer) {
        return reports.values().stream().noneMatch(report -> report.mark().excludes(peer));
    }

    private IntStream peers() {
        return IntStream.range(0, replicas).filter(other -> other != self);
    }

    private List<Integer> peersThat(IntPredicate test) {
        return peers().filter(test).boxed().toList();
    }
}
