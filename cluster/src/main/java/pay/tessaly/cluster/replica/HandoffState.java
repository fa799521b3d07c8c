package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * All that a replica had promised when it gave up its assignment for good: its term, the epochs and claims it knew, and its log's end.
 *
 * @param wasAssured whether it had no doubt about the shard's past: see {@link ContinuityWatch}. Never below V0_7
 */
record HandoffState(
        int replicaId,
        int epoch,
        int term,
        List<Integer> epochs,
        List<Long> claims,
        LogPosition applied,
        List<LogItem> unapplied,
        QuorumMark mark,
        boolean wasAssured)
        implements Encodable {
    /** It has to fit in a packet. A replica that is further behind leaves none. */
    private static final int MAX_BYTES = 4 << 20;

    /** @param claim the replica's own, even if it has heard of a later one */
    static @Nullable HandoffState of(int replicaId, int epoch, long claim, int replicas, ShardLog log) {
        List<Long> claims = IntStream.range(0, replicas)
                .mapToObj(each -> each == replicaId ? claim : log.claim(each))
                .toList();
        List<LogItem> unapplied = log.unapplied();
        List<Integer> epochs = IntStream.range(0, replicas).mapToObj(log::epoch).toList();
        return unapplied.stream().mapToLong(item -> item.batch().length).sum() > MAX_BYTES
                ? null
                : new HandoffState(
                        replicaId, epoch, log.term(), epochs, claims, log.applied(), unapplied, log.mark(), false);
    }

    HandoffState assured() {
        return new HandoffState(replicaId, epoch, term, epochs, claims, applied, unapplied, mark, true);
    }

    /** What an old host's disk has of the assignment that it gave up, even after a restart. Null if it knows that it lacks some. */
    static @Nullable HandoffState kept(int replicaId, int epoch, int replicas, ShardLog log) {
        return log.isWholeFor(Shard.assignmentNumber(replicaId, epoch, replicas))
                ? of(replicaId, epoch, log.claim(replicaId), replicas, log)
                : null;
    }

    long claim() {
        return claims.isEmpty() ? Claim.UNNUMBERED : claims.get(replicaId);
    }

    /** Returns false, and changes nothing, unless the log has applied at least as much as this one, and ends there. */
    boolean bequeathTo(ShardLog log) {
        return log.last().equals(log.applied()) && mergeInto(log);
    }

    /** Leaves the further of the two logs. Returns false, and changes nothing, if that one lacks what this one has applied. */
    boolean mergeInto(ShardLog log) {
        if (!log.has(applied)) {
            return false;
        }
        log.raiseTerm(term);
        LogPosition base = log.applied();
        // If it lacks an entry that the heir has applied, then nothing after that place can ever commit.
        boolean fits = base.index() <= applied.index()
                || unapplied.stream().anyMatch(item -> item.position().equals(base));
        if (fits
                && !unapplied.isEmpty()
                && log.last().isBefore(unapplied.getLast().position())) {
            for (LogItem item : unapplied) {
                if (!log.has(item.position())) {
                    if (item.position().index() <= log.last().index()) {
                        log.truncateFrom(item.position().index());
                    }
                    log.append(item);
                }
            }
        }
        for (int each = 0; each < epochs.size(); each++) {
            log.raiseEpoch(each, epochs.get(each));
        }
        for (int each = 0; each < claims.size(); each++) {
            log.raiseClaim(each, claims.get(each));
        }
        return true;
    }

    @Override
    public void write(Encoder out) {
        // The oldest form that holds it all is written, which an older node can read.
        if (wasAssured || claims.stream().anyMatch(claim -> claim != Claim.UNNUMBERED)) {
            (wasAssured ? FeatureLevel.V0_7 : FeatureLevel.V0_6)
                    .writeMark(out)
                    .list(claims, (each, to) -> to.number(each));
        }
        if (wasAssured) {
            out.flag(true);
        }
        out.number(replicaId).number(epoch).number(term).list(epochs, (each, to) -> to.number(each));
        applied.write(out);
        mark.write(out.list(unapplied, LogItem::write));
    }

    static HandoffState read(Decoder in) {
        FeatureLevel form = FeatureLevel.readMark(in);
        List<Long> claims = form.atLeast(FeatureLevel.V0_6) ? in.list(Decoder::number) : List.of();
        boolean wasAssured = form.atLeast(FeatureLevel.V0_7) && in.flag();
        return new HandoffState(
                in.count(),
                in.count(),
                in.count(),
                in.list(Decoder::count),
                claims,
                LogPosition.read(in),
                in.list(LogItem::read),
                QuorumMark.read(in),
                wasAssured);
    }
}
