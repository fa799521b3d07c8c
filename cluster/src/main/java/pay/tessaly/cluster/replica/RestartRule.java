package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Keeps a replica whose disk was wiped or rolled back from helping to lose a commit. It can't tell that this has
 * happened, so it assumes so at every start.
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
 * <p>If most disks are old, none of this can tell. An archive can: unless a peer is known to be up to date, some log must reach the
 * {@link ArchiveFloor}.
 */
final class RestartRule {
    /** Puts a forced start beyond any term that the abandoned replica and an old disk's lost votes can have reached. */
    private static final int FORCED_TERMS = 1000;

    private final ShardLog log;
    private final long nonce;
    private final int assignment;
    private final int replicas;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private @Nullable LogPosition floor;
    private List<Integer> damaged = List.of();
    private boolean reached;
    private boolean halted;
    private boolean restsOnReports;
    private boolean movingIn;
    private int newSeat = Shard.NO_REPLICA_ID;
    private boolean waitsForAbsent;
    private boolean inherited;
    private boolean isInheritanceDurable;
    private @Nullable LogPosition acceptedBeyond;
    private BooleanSupplier pause = () -> true;
    private Supplier<@Nullable LogPosition> archiveEnd = () -> LogPosition.EMPTY;
    private BooleanSupplier isFolderOld = () -> false;
    private BooleanSupplier doubtsDisks = () -> false;
    private IntPredicate isRunning = _ -> false;
    private boolean isSeatForced;
    private boolean isBehindArchive;
    private boolean hasPaused;
    private boolean awaitsPause;
    private final Set<Integer> abandoned = new TreeSet<>();

    /** @param assignment a number for the replica and its epoch, above 0 */
    RestartRule(ShardLog log, long nonce, int assignment, int replicas) {
        this.log = log;
        this.nonce = nonce;
        this.assignment = assignment;
        this.replicas = replicas;
    }

    /** The log holds all that the replica's last host had promised, so there is nothing to ask. */
    void waive() {
        floor = log.last();
        halted = false;
    }

    /** The log has what the last host's disk had. That disk may be old like any other, so the peers are still asked. */
    void onInherited() {
        inherited = true;
        log.whenDurable(() -> {
            isInheritanceDurable = true;
            reports.clear();
        });
    }

    /** Whether this disk has nothing to show for the assignment's past. */
    boolean isUnfilled() {
        return !hasReachedFloor() && log.filledAssignment() != assignment && !inherited;
    }

    /** On an operator's word, the shard goes on in spite of a loss, as long as some log still reaches this far. */
    void acceptLossBeyond(@Nullable LogPosition left) {
        acceptedBeyond = left;
    }

    /** @param isInForce asked only when an accepted loss is all that lets this replica start, until it says yes */
    void pauseFirst(BooleanSupplier isInForce) {
        pause = isInForce;
    }

    /** @param end where the shard's log ends in the archive, or null while that isn't known */
    void checkAgainst(Supplier<@Nullable LogPosition> end) {
        archiveEnd = end;
    }

    /**
     * @param doubts whether no archive shows what old disks lack
     * @param isOld whether this node's folder is known to have gone back
     */
    void doubtDisks(BooleanSupplier doubts, BooleanSupplier isOld) {
        doubtsDisks = doubts;
        isFolderOld = isOld;
    }

    /** @param takesPart stands in for the word of a peer whose level is too old for it to say that it vouches */
    void believe(IntPredicate takesPart) {
        isRunning = takesPart;
    }

    /** Whether it is halted since no log that it knows of has all that the archive has. */
    boolean isBehindArchive() {
        return halted && isBehindArchive;
    }

    /** Whether its loss is accepted, and it is halted only until new work is paused. */
    boolean awaitsPause() {
        return awaitsPause;
    }

    /** Whether an accepted loss is what has let it start. */
    boolean hasAcceptedLoss() {
        return hasPaused;
    }

    /** Whether its peers' reports have let it start, and not a leader's offer or its last host. */
    boolean restsOnReports() {
        return restsOnReports;
    }

    /** The end of the furthest log that is known, this one included. */
    LogPosition furthest() {
        return furthestReported().max(log.last());
    }

    private LogPosition furthestReported() {
        return reports.values().stream().map(Report::last).reduce(LogPosition.EMPTY, LogPosition::max);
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
     * A leader may hold acknowledgements of entries that it has yet to sync, and commit them later, so it counts those. Any other
     * replica has vouched for none of them, and may never get them onto its disk.
     */
    Report report(long askedWith, boolean leads, Report.Standing standing) {
        ShardLog.End end = leads ? log.end() : log.syncedEnd();
        return new Report(askedWith, log.term(), end.last(), isDamaged(), standing, end.mark());
    }

    boolean isOld() {
        return !hasReachedFloor() && isFolderOld.getAsBoolean();
    }

    boolean isDamaged() {
        boolean hasPast = log.filledAssignment() == assignment || isInheritanceDurable;
        return !hasReachedFloor() && (!hasPast || !isLossCovered());
    }

    /** A log that damage cut short knows how far it went. If a peer's goes that far, every floor will, and nothing is lost. */
    private boolean isLossCovered() {
        return log.lost().equals(LogPosition.EMPTY)
                || (hasEnoughReports()
                        && reports.values().stream()
                                .anyMatch(report -> !report.last().isBefore(log.lost())));
    }

    /** @param mayHaveLostData false while the cluster or the shard is being founded */
    void onReport(int replicaId, Report report, boolean mayHaveLostData) {
        if (report.nonce() != nonce || hasReachedFloor()) {
            return;
        }
        reports.put(replicaId, report);
        abandoned.remove(replicaId);
        if (!hasEnoughReports() || mustWaitForOthersToBeIn()) {
            return;
        }
        if (!isClaimSaved()) {
            return;
        }
        LogPosition archived = needsArchive() ? archiveEnd.get() : LogPosition.EMPTY;
        if (archived == null) {
            return;
        }
        isBehindArchive = furthest().isBefore(archived);
        damaged = findDamaged();
        boolean isAccepted = acceptedBeyond != null && !furthest().isBefore(acceptedBeyond);
        boolean isLost = mayHaveLostData && damaged.size() > Shard.minorityOf(replicas);
        hasPaused = hasPaused || (isLost && isAccepted && pause.getAsBoolean());
        awaitsPause = isLost && isAccepted && !hasPaused;
        boolean unsure = isBehindArchive || (isLost && (!isAccepted || awaitsPause));
        LogPosition furthest = furthestReported();
        if (floor == null) {
            halted = unsure;
            if (!halted) {
                reports.values().forEach(each -> log.raiseTerm(each.term()));
                log.raiseTerm(log.term() + (lacksUnexcusedReport() ? FORCED_TERMS : 0));
                restsOnReports = true;
                floor = furthest;
            }
        } else if (!unsure && furthest.isBefore(floor)) {
            // The entry at the floor was never committed, and has been overwritten or lost with the only disk it was
            // on.
            floor = furthest;
        }
    }

    /** A peer that vouches may have been replaced unawares. A silent one would know of that, and so would a synchronous archive. */
    private boolean needsArchive() {
        return reports.values().stream().noneMatch(Report::vouches)
                || (!doubtsDisks.getAsBoolean() && !peers().allMatch(reports::containsKey));
    }

    /** The entry covers all that this replica promised before it started, whatever the reports say. */
    void onOffer(FloorOffers.Offer offer) {
        if (offer.nonce() == nonce && !hasReachedFloor()) {
            log.raiseTerm(offer.entry().term());
            floor = floor == null || offer.entry().isBefore(floor) ? offer.entry() : floor;
            halted = false;
        }
    }

    private boolean hasEnoughReports() {
        return peers().allMatch(peer ->
                reports.containsKey(peer) || (isExcused(peer) && !waitsForAbsent) || abandoned.contains(peer));
    }

    /**
     * A peer whose disk is full or hung shuts the last holder out only in its memory. It acknowledges nothing until it has saved that, so
     * a replica that has its past needs only a majority to have saved it.
     */
    private boolean isClaimSaved() {
        long saved = reports.values().stream()
                .filter(report -> !report.standing().isUnsaved())
                .count();
        return saved == reports.size() || (saved >= Shard.minorityOf(replicas) && !waitsForAbsent && !isUnfilled());
    }

    private boolean lacksUnexcusedReport() {
        return peers().anyMatch(peer -> !reports.containsKey(peer) && !isExcused(peer));
    }

    private boolean isExcused(int peer) {
        return isOut(peer) && (!doubtsDisks.getAsBoolean() || isVouchedOut(peer)) && hasMajorityForLastCommit();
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
        return replicaId == assignment % replicas
                ? !log.last().max(log.lost()).isBefore(entry)
                : report != null && !report.last().isBefore(entry);
    }

    /** Whether so many running replicas have it out that the rest of those that are in can't have taken it back. */
    private boolean isVouchedOut(int peer) {
        List<List<Integer>> words = reports.entrySet().stream()
                .filter(each -> each.getValue().vouches() || isRunning.test(each.getKey()))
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
        boolean isAnyLost = withOld.stream().anyMatch(each -> each != newSeat && countsAsDamaged(each));
        boolean givesUp = (isSeatForced || isAnyLost || !abandoned.isEmpty()) && doubtsDisks.getAsBoolean();
        return givesUp && withOld.size() > Shard.minorityOf(replicas) ? withOld : replicasThat(this::countsAsDamaged);
    }

    private List<Integer> replicasThat(IntPredicate test) {
        return IntStream.range(0, replicas).filter(test).boxed().toList();
    }

    private boolean isKnownOld(int replicaId) {
        Report report = reports.get(replicaId);
        return replicaId == assignment % replicas
                ? isOld()
                : report != null && report.standing().isOld();
    }

    /** No commit rests on one that is out. One that was abandoned has lost whatever it had. */
    private boolean countsAsDamaged(int replicaId) {
        if (replicaId == newSeat && furthestMark().saysOut(replicaId)) {
            return false;
        }
        Report report = reports.get(replicaId);
        return replicaId == assignment % replicas
                ? isDamaged()
                : !isOut(replicaId) && (report == null || report.damaged());
    }

    /** This log's own word excuses no report. It only keeps a move that waited for its new host from counting as a lost disk. */
    private QuorumMark furthestMark() {
        return reports.values().stream()
                .filter(report ->
                        log.last().isBefore(report.last()) && report.last().equals(furthestReported()))
                .findFirst()
                .map(Report::mark)
                .orElseGet(log::mark);
    }

    /**
     * The assignment's old host may be running on, and saying that a peer is out. If a new host helped to bring that peer back,
     * a replica whose old disk had forgotten the move would believe the old host. So a majority must learn of the move while
     * they are in: one of them keeps its disk, and can't be skipped.
     */
    private boolean mustWaitForOthersToBeIn() {
        return movingIn
                && log.filledAssignment() != assignment
                && abandoned.isEmpty()
                && peers().filter(this::isInByAllReports).count() < Shard.majorityOf(replicas);
    }

    private boolean isInByAllReports(int peer) {
        return reports.values().stream().noneMatch(report -> report.mark().excludes(peer));
    }

    private IntStream peers() {
        return IntStream.range(0, replicas).filter(other -> other != assignment % replicas);
    }

    /** Whether a move to this assignment has yet to be cleared. Once it is, the assignment has been filled, even if this disk forgot. */
    void setMovingIn(boolean moving) {
        movingIn = moving;
    }

    /** The replica, if any, that has a new host by a move that has yet to be cleared. */
    void setNewSeat(int replicaId) {
        newSeat = replicaId;
    }

    /** Whether that move gave up on its old host, since an operator removed it. */
    void setSeatForced(boolean forced) {
        isSeatForced = forced;
    }

    /** For a moment even a peer that is out is waited for. If this disk and the one that says so are both old, it has the rest. */
    void setWaitsForAbsent(boolean waits) {
        waitsForAbsent = waits;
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
        return report.nonce() == nonce
                && report.mark().absences().stream()
                        .anyMatch(absence -> log.applied().term() < absence.term()
                                && absence.inherited().isBefore(log.applied()));
    }

    boolean hasAbandoned(int peer) {
        return abandoned.contains(peer);
    }

    /** The replica has a new host or holder, so the old one's word no longer counts. */
    void forget(int replicaId) {
        reports.remove(replicaId);
    }

    boolean mayStart() {
        return floor != null;
    }

    boolean isHalted() {
        return halted;
    }

    /** The replicas whose loss of data a halt rests on. */
    List<Integer> damaged() {
        return damaged;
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
