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
 * <p>Anything that it once acknowledged, and that was committed, is in a peer's log, as long as only a minority have
 * lost data. So it asks <em>all</em> its peers where their logs end, and takes the furthest as its floor. Until its own
 * log gets there it supports only candidates that have. It also takes the highest of their terms as one in which it has
 * voted, so it never votes twice. Its earlier run may even be alive elsewhere, so it makes a {@link Claim} first.
 *
 * <p>Three peers of four would not do, though every majority has one of them. The fourth may hold this replica's old
 * vote or acknowledgement, and complete a majority with it after the three have answered.
 *
 * <p>There are two ways to start while a peer is silent. The first is that the furthest report says that the peer is
 * out: see {@link QuorumMark}. Without a synchronous archive, that must also be the word of running replicas, since the
 * disk of a starting one, this one included, may be an old one whose mark has long been lifted. Even a running replica
 * may have been cut off and replaced without knowing, so a majority must also still have the last commit that was
 * reported. The second way takes a group of five: a leader commits a new entry without this replica and the silent one.
 * See {@link FloorOffers}.
 *
 * <p>If most disks are old, their reports agree with each other, and the shard would go on without its last commits. A
 * folder whose files were copied has a broken seal, and halts the shard if most folders are doubted. A snapshot of a
 * volume keeps its seal, so only an archive shows it: unless a peer is known to be up to date, some log must reach the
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
        if (restsOnCopies) {
            // Even a synchronous archive can't vouch for them: the cluster may have stopped waiting for it while it was
            // down.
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

    /**
     * A log that damage cut short knows how far it went. If a peer's log goes that far, every floor will too, so this
     * replica need not count as damaged.
     */
    private boolean isLossCovered() {
        return own.lost().equals(LogPosition.EMPTY)
                || (hasEnoughReports()
                        && reports.values().stream()
                                .anyMatch(report -> !report.last().isBefore(own.lost())));
    }

    /**
     * Whether the logs must be compared with the archive's end. They must if no peer is running, since all their disks
     * may be old. A synchronous archive is also asked whenever a peer is silent. The running peer may have been cut off
     * and replaced without knowing, and then only the silent peer and the archive have the commits that were made
     * since.
     */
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
     * Whether enough peers have this replica's {@link Claim} on disk. One that hasn't would accept the earlier holder
     * again after a crash. But a peer whose disk is full or hung can't save it, and would keep this replica out for
     * ever. That peer acknowledges nothing until it has saved the claim, so a replica that still has its data needs
     * only a majority.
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

    /**
     * Whether a majority, in undoubted folders, still has the last commit that any peer reported. If the silent peers
     * were out, the others made that commit alone, and so must have it. If they don't, one of their folders is empty or
     * old, and its original may be running elsewhere. Skipping a silent peer could then split the shard in two.
     */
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

    /**
     * Whether enough running replicas say that the peer is out. It takes so many that the remaining replicas are no
     * majority, and so can't have committed the peer's return without them.
     */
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

    /**
     * The replicas that count towards a halt for lost data. An old folder usually doesn't, since it catches up from the
     * others. It does once a peer's data is lost or given up: some commits may have been only on that peer, and on the
     * old folder before it went back.
     */
    private List<Integer> findDamaged() {
        List<Integer> withOld = replicasThat(each ->
                isKnownOld(each) || (countsAsDamaged(each) && !furthestMark().saysOut(each)));
        boolean isAnyLost =
                withOld.stream().anyMatch(each -> each != move.switchedReplicaId() && countsAsDamaged(each));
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

    /**
     * It counts even if a mark says that it is out. If most folders are doubted, that mark may be from an old log, and
     * the replica may have returned and acknowledged commits since.
     */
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

    /**
     * Whether commits may have been lost with this replica's data. None was if it is out, since no commit has counted
     * on it since. A silent one that isn't out has been given up by an operator, and so has all that it had.
     */
    private boolean countsAsDamaged(int replicaId) {
        if (replicaId == move.switchedReplicaId() && furthestMark().saysOut(replicaId)) {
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

    /**
     * The mark in the furthest log, which may be this replica's own. An old disk may hold a stale mark, so this never
     * lets a silent peer be skipped. It only keeps the empty new host of a replica that is out from counting as a lost
     * disk.
     */
    private QuorumMark furthestMark() {
        return reports.values().stream()
                .filter(report ->
                        own.last().isBefore(report.last()) && report.last().equals(evidence.furthestReported()))
                .findFirst()
                .map(Report::mark)
                .orElseGet(own::mark);
    }

    /**
     * Whether a move's new host must wait until a majority of its peers are in the quorums. The old host may still be
     * running, with a mark which says that a peer is out. Suppose that the new host helped to bring that peer back, and
     * another replica then started on an old disk that knows nothing of the move. That one would believe the old host,
     * skip the peer, and miss its commits. If a majority learns of the move while they are in, one of them keeps its
     * disk and can't be skipped.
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
