package pay.tessaly.cluster.replica;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Keeps a replica whose disk was wiped or rolled back from helping to lose a commit. It can't tell that this has
 * happened, so it assumes so at every start.
 *
 * <p>Anything that it once acknowledged, and that was committed, is in a peer's log. So it asks <em>both</em> peers
 * where their logs end, and takes the further as its floor. Until its own log gets there it supports only candidates
 * that have. It also takes the highest of their terms as one in which it has voted, so it never votes twice.
 */
final class RestartRule {
    /** @param damaged whether the replica knows that it lacks data: it has never yet reached a floor in this seat, on this disk */
    record Report(long nonce, int term, LogPosition last, boolean damaged) implements Encodable {
        @Override
        public void write(Encoder out) {
            last.write(out.number(nonce).number(term));
            out.flag(damaged);
        }

        static Report read(Decoder in) {
            return new Report(in.number(), in.count(), LogPosition.read(in), in.flag());
        }
    }

    private final ShardLog log;
    private final long nonce;
    private final int seat;
    private final Map<Integer, Report> reports = new TreeMap<>();
    private @Nullable LogPosition floor;
    private boolean reached;
    private boolean halted;

    /** @param seat a number for the slot and its epoch, above 0 */
    RestartRule(ShardLog log, long nonce, int seat) {
        this.log = log;
        this.nonce = nonce;
        this.seat = seat;
    }

    /** The log holds all that the slot's last host had promised, so there is nothing to ask. */
    void waive() {
        floor = log.last();
    }

    long nonce() {
        return nonce;
    }

    Report report(long askedWith) {
        return new Report(askedWith, log.term(), log.last(), isDamaged());
    }

    private boolean isDamaged() {
        return !hasReachedFloor() && log.filledSeat() != seat;
    }

    /** @param mayHaveLostData false while the cluster is being founded, or if the operator has accepted a loss */
    void onReport(int slot, Report report, boolean mayHaveLostData) {
        if (report.nonce != nonce || hasReachedFloor()) {
            return;
        }
        reports.put(slot, report);
        if (reports.size() < Shard.SLOTS - 1) {
            return;
        }
        long damaged = reports.values().stream().filter(Report::damaged).count() + (isDamaged() ? 1 : 0);
        boolean unsure = mayHaveLostData && damaged > 1;
        LogPosition furthest = reports.values().stream().map(Report::last).reduce(LogPosition.EMPTY, LogPosition::max);
        if (floor == null) {
            halted = unsure;
            if (!halted) {
                reports.values().forEach(each -> log.raiseTerm(each.term));
                floor = furthest;
            }
        } else if (!unsure && furthest.isBefore(floor)) {
            // The entry at the floor was never committed, and has been overwritten or lost with the only disk it was
            // on.
            floor = furthest;
        }
    }

    /** The slot has moved, so its old host's word no longer counts. */
    void forget(int slot) {
        reports.remove(slot);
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
            log.markFilled(seat);
        }
        return reached;
    }

    boolean trusts(LogPosition last) {
        return hasReachedFloor() || (floor != null && !last.isBefore(floor));
    }
}
