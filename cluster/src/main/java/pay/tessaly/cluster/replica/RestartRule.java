package pay.tessaly.cluster.replica;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Keeps a replica whose disk was wiped or rolled back from helping to lose a commit. It can't tell that this has
 * happened, so it assumes so at every start.
 *
 * <p>Anything that it once acknowledged, and that was committed, is in a peer's log. So it asks <em>both</em> peers
 * where their logs end, and takes the further as its floor. Until its own log gets there it supports only candidates
 * that have. It also takes the highest of their terms as one in which it has voted, so it never votes twice.
 *
 * <p>It needn't hear from a peer that the other's fresh report says is out: see {@link QuorumMark}. Its own log can't
 * excuse a peer, since an old disk may say that one is out which has long returned.
 */
final class RestartRule {
    /** @param damaged whether the replica knows that it lacks data: it has never yet reached a floor in this assignment, on this disk */
    record Report(long nonce, int term, LogPosition last, boolean damaged, QuorumMark mark) implements Encodable {
        @Override
        public void write(Encoder out) {
            last.write(out.number(nonce).number(term));
            mark.write(out.flag(damaged));
        }

        static Report read(Decoder in) {
            return new Report(in.number(), in.count(), LogPosition.read(in), in.flag(), QuorumMark.read(in));
        }
    }

    /** Puts a forced start beyond any term that the abandoned replica and an old disk's lost votes can have reached. */
    private static final int FORCED_TERMS = 1000;

    private final ShardLog log;
    private final long nonce;
    private final int assignment;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private @Nullable LogPosition floor;
    private boolean reached;
    private boolean halted;
    private boolean movingIn;
    private int abandoned = Shard.NO_REPLICA_ID;

    /** @param assignment a number for the replica and its epoch, above 0 */
    RestartRule(ShardLog log, long nonce, int assignment) {
        this.log = log;
        this.nonce = nonce;
        this.assignment = assignment;
    }

    /** The log holds all that the replica's last host had promised, so there is nothing to ask. */
    void waive() {
        floor = log.last();
    }

    long nonce() {
        return nonce;
    }

    Report report(long askedWith) {
        return new Report(askedWith, log.term(), log.last(), isDamaged(), log.mark());
    }

    private boolean isDamaged() {
        return !hasReachedFloor() && (log.filledAssignment() != assignment || !isLossCovered());
    }

    /** A log that damage cut short knows how far it went. If a peer's goes that far, every floor will, and nothing is lost. */
    private boolean isLossCovered() {
        return log.lost().equals(LogPosition.EMPTY)
                || (hasEnoughReports()
                        && reports.values().stream().anyMatch(report -> !report.last.isBefore(log.lost())));
    }

    /** @param mayHaveLostData false while the cluster is being founded, or if the operator has accepted a loss */
    void onReport(int replicaId, Report report, boolean mayHaveLostData) {
        if (report.nonce != nonce || hasReachedFloor()) {
            return;
        }
        reports.put(replicaId, report);
        abandoned = replicaId == abandoned ? Shard.NO_REPLICA_ID : abandoned;
        if (!hasEnoughReports() || mustWaitForOthersToBeIn()) {
            return;
        }
        long damaged = peers().filter(this::countsAsDamaged).count() + (isDamaged() ? 1 : 0);
        boolean unsure = mayHaveLostData && damaged > 1;
        LogPosition furthest = reports.values().stream().map(Report::last).reduce(LogPosition.EMPTY, LogPosition::max);
        if (floor == null) {
            halted = unsure;
            if (!halted) {
                reports.values().forEach(each -> log.raiseTerm(each.term));
                log.raiseTerm(log.term() + (lacksUnexcusedReport() ? FORCED_TERMS : 0));
                floor = furthest;
            }
        } else if (!unsure && furthest.isBefore(floor)) {
            // The entry at the floor was never committed, and has been overwritten or lost with the only disk it was
            // on.
            floor = furthest;
        }
    }

    private boolean hasEnoughReports() {
        return peers().allMatch(peer -> reports.containsKey(peer) || isOut(peer) || peer == abandoned);
    }

    private boolean lacksUnexcusedReport() {
        return peers().anyMatch(peer -> !reports.containsKey(peer) && !isOut(peer));
    }

    private boolean isOut(int peer) {
        return peers().filter(other -> other != peer)
                .mapToObj(reports::get)
                .allMatch(report -> report != null && report.mark.saysOut(peer));
    }

    /** No commit rests on one that is out. One that was abandoned has lost whatever it had. */
    private boolean countsAsDamaged(int peer) {
        Report report = reports.get(peer);
        return !isOut(peer) && (report == null || report.damaged);
    }

    /**
     * The assignment's old host may be running on, and saying that a peer is out. If a new host helped to bring that peer back,
     * a third replica whose old disk had forgotten the move would believe the old host.
     */
    private boolean mustWaitForOthersToBeIn() {
        return movingIn
                && log.filledAssignment() != assignment
                && abandoned == Shard.NO_REPLICA_ID
                && reports.values().stream().anyMatch(report -> peers().anyMatch(report.mark::excludes));
    }

    private IntStream peers() {
        return IntStream.range(0, Shard.REPLICAS).filter(other -> other != assignment % Shard.REPLICAS);
    }

    /** Whether a move to this assignment has yet to be cleared. Once it is, the assignment has been filled, even if this disk forgot. */
    void setMovingIn(boolean moving) {
        movingIn = moving;
    }

    /** On an operator's word, this peer is waited for no longer. What only it and this replica's lost past held is lost. */
    void abandon(int peer) {
        abandoned = peer;
        forget(peer);
    }

    /**
     * Whether this replica has applied an entry that the leader who took it out was elected without. That takes a forced
     * start on an old disk. Raft would never notice, since it takes applied entries to match.
     */
    boolean showsFork(Report report) {
        return report.nonce == nonce
                && !report.mark.isAllIn()
                && log.applied().term() < report.mark.term()
                && report.mark.inherited().isBefore(log.applied());
    }

    /** The replica has moved, so its old host's word no longer counts. */
    void forget(int replicaId) {
        reports.remove(replicaId);
    }

    boolean mayStart() {
        return floor != null;
    }

    boolean isHalted() {
        return halted;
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
