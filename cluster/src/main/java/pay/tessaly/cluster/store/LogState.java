package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Shard;

/**
 * What Raft needs a replica to remember, less the entries that are applied already. Votes aren't kept: a replica
 * always starts as having voted for itself.
 */
final class LogState implements Encodable {
    static final int TERM = 0;
    static final int EPOCH = 1;
    static final int APPEND = 2;
    static final int TRUNCATE = 3;
    static final int FILLED = 4;

    /** Since V0_6. */
    static final int CLAIM = 5;

    /** Since V0_7. */
    static final int HOLDER = 6;

    /** No log reaches this. */
    static final LogPosition UNKNOWN_LOSS = new LogPosition(Integer.MAX_VALUE, Long.MAX_VALUE);

    final int[] epochs = new int[Shard.MAX_REPLICAS];
    final long[] claims = new long[Shard.MAX_REPLICAS];
    final List<Holder> holders = new ArrayList<>(Collections.nCopies(Shard.MAX_REPLICAS, Holder.UNKNOWN));
    final ArrayDeque<LogItem> unapplied = new ArrayDeque<>();
    int term;
    int filledAssignment;
    LogPosition applied = LogPosition.EMPTY;

    /** The last among the applied entries. */
    QuorumMark appliedMark = QuorumMark.ALL_IN;

    /** Kept beside the checkpoint: see {@link CheckpointFile}. */
    Lineage lineage = Lineage.EMPTY;

    /** See {@link ShardLog#lost}. It is kept in the {@link LogSummary}. */
    LogPosition lost = LogPosition.EMPTY;

    /** Kept in memory, and only for as long as something is lost. */
    Salvage salvage = new Salvage();

    /** How far the log was known to be committed when the node stopped. */
    long committedIndex;

    LogPosition last() {
        return unapplied.isEmpty() ? applied : unapplied.getLast().position();
    }

    LogSummary.Tail tail() {
        return new LogSummary.Tail(term, filledAssignment, last().max(lost));
    }

    void forgetLossIfRegained() {
        lost = last().isBefore(lost) ? lost : LogPosition.EMPTY;
    }

    void dropSalvageIfWhole() {
        if (lost.equals(LogPosition.EMPTY)) {
            salvage = new Salvage();
        }
    }

    /** Counts the entries that are known to be committed, applied or not. */
    Lineage committedLineage() {
        Lineage result = lineage;
        LogPosition end = applied;
        for (LogItem item : unapplied) {
            if (item.position().index() > committedIndex) {
                break;
            }
            result = result.after(end, item);
            end = item.position();
        }
        return result.endingAt(end);
    }

    /** The last entry that is known to be committed. A replica that waits for a repair has applied far less. */
    LogPosition committed() {
        return unapplied.stream()
                .map(LogItem::position)
                .filter(position -> position.index() <= committedIndex)
                .reduce(applied, LogPosition::max);
    }

    void noteCommitted(LogPosition position) {
        if (unapplied.stream().anyMatch(item -> item.position().equals(position))) {
            committedIndex = position.index();
        }
    }

    void truncateFrom(long index) {
        while (!unapplied.isEmpty() && last().index() >= index) {
            unapplied.removeLast();
        }
    }

    /** Repeats a change that {@link ShardLog} wrote to the write-ahead log. */
    void replay(Decoder record) {
        int type = record.count();
        switch (type) {
            case TERM -> term = Math.max(term, record.count());
            case EPOCH -> setEpoch(record.count(), record.count());
            case HOLDER -> holders.set(record.count(), Holder.read(record));
            case CLAIM -> claims[record.count()] = record.number();
            case FILLED -> {
                int assignment = record.count();
                // A repeat says that a loss was made good.
                lost = assignment == filledAssignment ? LogPosition.EMPTY : lost;
                filledAssignment = assignment;
            }
            case TRUNCATE -> {
                forgetLossIfRegained();
                truncateFrom(record.number());
            }
            case APPEND -> {
                long committed = record.number();
                Salvage.Entry entry = Salvage.Entry.read(record);
                LogItem item = entry.item();
                salvage.add(entry);
                // Raft's own check. After a lost stretch of records it leaves an old log, never a spliced one.
                if (last().equals(entry.previous())) {
                    unapplied.add(item);
                    committedIndex = Math.max(committedIndex, committed);
                } else {
                    lost = lost.max(item.position());
                }
            }
            default -> throw MalformedException.unknown("log record", type);
        }
    }

    /**
     * A new epoch forgets the holder. A replica that has moved is in another folder by design, which must not be
     * doubted for that.
     */
    void setEpoch(int replicaId, int epoch) {
        epochs[replicaId] = epoch;
        holders.set(replicaId, Holder.UNKNOWN);
    }

    boolean knowsHolders() {
        return !holders.stream().allMatch(Holder.UNKNOWN::equals);
    }

    boolean knowsClaims() {
        for (long claim : claims) {
            if (claim != 0) {
                return true;
            }
        }
        return false;
    }

    /** Those that the form of version 0.2 has no room for: none in a group of three, as epochs start at 1. */
    List<Integer> furtherEpochs() {
        int[] further = Arrays.copyOfRange(epochs, Shard.MIN_REPLICAS, epochs.length);
        return Arrays.stream(further).allMatch(epoch -> epoch == 0)
                ? List.of()
                : Arrays.stream(further).boxed().toList();
    }

    void setFurtherEpochs(List<Integer> further) {
        if (Shard.MIN_REPLICAS + further.size() > epochs.length) {
            throw new MalformedException("a group of " + (Shard.MIN_REPLICAS + further.size()) + " replicas");
        }
        for (int each = 0; each < further.size(); each++) {
            epochs[Shard.MIN_REPLICAS + each] = further.get(each);
        }
    }

    @Override
    public void write(Encoder out) {
        Arrays.stream(epochs, 0, Shard.MIN_REPLICAS).forEach(out::number);
        applied.write(out.number(term).number(filledAssignment));
        out.list(unapplied, LogItem::write);
    }

    static LogState read(Decoder in) {
        LogState state = new LogState();
        Arrays.setAll(state.epochs, replicaId -> replicaId < Shard.MIN_REPLICAS ? in.count() : 0);
        state.term = in.count();
        state.filledAssignment = in.count();
        state.applied = LogPosition.read(in);
        state.unapplied.addAll(in.list(LogItem::read));
        return state;
    }
}
