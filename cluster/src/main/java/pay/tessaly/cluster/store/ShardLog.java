package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SequencedCollection;
import java.util.concurrent.Executor;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.placement.Shard;

/** One replica's Raft log, term, epochs and claims. Changes show at once and become durable later: see {@link #whenDurable}. */
public final class ShardLog {
    /** Far more than a leader has on their way. It takes a minute of heartbeats to get there. */
    private static final int MAX_HELD_MESSAGES = 256;

    /** Where a log ends, and the mark that is in force there. */
    public record End(LogPosition last, QuorumMark mark) {}

    private record Held(long position, Runnable task) {}

    /** An append or a truncation, which ends at this position of the write-ahead log. */
    private record Change(long position, End before) {}

    private final int shard;
    private final Wal wal;
    private final Executor loop;
    private final LogState state;
    private final Encoder record = new Encoder();
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final ArrayDeque<Change> unsynced = new ArrayDeque<>();
    private final long[] claimsUpTo = new long[Shard.MAX_REPLICAS];
    private long writtenUpTo;
    private long standingUpTo;

    ShardLog(int shard, Wal wal, Executor loop, LogState state) {
        this.shard = shard;
        this.wal = wal;
        this.loop = loop;
        this.state = state;
    }

    /** The size of the write-ahead log's files, which other limits on the log follow. */
    public int segmentBytes() {
        return wal.segmentBytes();
    }

    public int term() {
        return state.term;
    }

    public void raiseTerm(int term) {
        if (term > state.term) {
            state.term = term;
            write(start(LogState.TERM).number(term));
        }
    }

    /** The highest epoch that this replica has heard of for a replica. */
    public int epoch(int replicaId) {
        return state.epochs[replicaId];
    }

    public void raiseEpoch(int replicaId, int epoch) {
        if (epoch > state.epochs[replicaId]) {
            state.setEpoch(replicaId, epoch);
            write(start(LogState.EPOCH).number(replicaId).number(epoch));
            standingUpTo = writtenUpTo;
        }
    }

    /** The highest claim to a replica id that this replica has heard of, or 0. It names the run that holds that id. */
    public long claim(int replicaId) {
        return state.claims[replicaId];
    }

    public boolean knowsClaims() {
        return state.knowsClaims();
    }

    public void raiseClaim(int replicaId, long claim) {
        if (claim > state.claims[replicaId]) {
            state.claims[replicaId] = claim;
            write(start(LogState.CLAIM).number(replicaId).number(claim));
            claimsUpTo[replicaId] = writtenUpTo;
        }
    }

    public Holder holder(int replicaId) {
        return state.holders.get(replicaId);
    }

    public void setHolder(int replicaId, Holder holder) {
        if (!holder.equals(state.holders.set(replicaId, holder))) {
            Encoder change = start(LogState.HOLDER).number(replicaId);
            holder.write(change);
            write(change);
            claimsUpTo[replicaId] = writtenUpTo;
        }
    }

    /** Whether the replica id's claim and its holder are both on disk. */
    public boolean isClaimDurable(int replicaId) {
        return wal.isDurable(claimsUpTo[replicaId]);
    }

    /** The last assignment in which this log had caught up with its peers, or 0. */
    public int filledAssignment() {
        return state.filledAssignment;
    }

    /** Whether it has been filled in this assignment, and knows of no damage since. */
    public boolean isWholeFor(int assignment) {
        return state.filledAssignment == assignment && !hasLost();
    }

    public void markFilled(int assignment) {
        if (assignment != state.filledAssignment) {
            state.filledAssignment = assignment;
            writeFilled();
        }
        if (hasLost()) {
            state.lost = LogPosition.EMPTY;
            writeFilled();
        }
        state.dropSalvageIfWhole();
    }

    private void writeFilled() {
        write(start(LogState.FILLED).number(state.filledAssignment));
        standingUpTo = writtenUpTo;
    }

    /** Whether the epochs and the filled assignment are on disk, and so all that was written before them. */
    public boolean isStandingDurable() {
        return wal.isDurable(standingUpTo);
    }

    /**
     * How far this log had reached before damage cut it short, until it has caught up with its peers again. Otherwise
     * {@link LogPosition#EMPTY}.
     */
    public LogPosition lost() {
        return state.lost;
    }

    public Salvage salvage() {
        return state.salvage;
    }

    /** What this log can give a peer that mends its own. One that is whole has only the entries that it has yet to apply. */
    public Salvage spare(LogPosition wanted) {
        if (state.salvage.at(wanted) != null) {
            return state.salvage;
        }
        Salvage spare = new Salvage();
        int previousTerm = state.applied.term();
        for (LogItem item : state.unapplied) {
            spare.add(new Salvage.Entry(previousTerm, item));
            previousTerm = item.position().term();
        }
        return spare;
    }

    /** Takes the entries that it had lost. They follow one that it has, and end where it once did. */
    public void regain(SequencedCollection<LogItem> entries) {
        truncateFrom(entries.getFirst().position().index());
        entries.forEach(this::append);
        whenDurable(state::forgetLossIfRegained);
    }

    boolean hasLost() {
        return !state.lost.equals(LogPosition.EMPTY);
    }

    public Lineage lineage() {
        return state.lineage.endingAt(state.applied);
    }

    /** The same with the entries that are known to be committed, and that a replica has yet to replay while it mends its files. */
    public Lineage committed() {
        return state.committedLineage();
    }

    /** Takes over what a peer can prove, before its state is copied. Returns false if that is another history. */
    public boolean adopt(Lineage peers) {
        boolean same = !lineage().conflictsWith(peers);
        if (same && state.applied.index() < peers.end().index()) {
            state.lineage = peers;
        }
        return same;
    }

    public void append(LogItem item) {
        Invariant.check(item.position().index() == last().index() + 1, "a log has no gaps");
        item.write(start(LogState.APPEND).number(state.applied.index()).number(last().term()));
        End before = end();
        state.unapplied.add(item);
        writeChange(record, before);
    }

    public void truncateFrom(long index) {
        Invariant.check(index > state.applied.index(), "an applied entry is never taken back");
        End before = end();
        state.truncateFrom(index);
        writeChange(start(LogState.TRUNCATE).number(index), before);
    }

    private void writeChange(Encoder finished, End before) {
        dropSynced();
        write(finished);
        unsynced.add(new Change(writtenUpTo, before));
    }

    private void dropSynced() {
        while (!unsynced.isEmpty() && wal.isDurable(unsynced.getFirst().position)) {
            unsynced.remove();
        }
    }

    public End end() {
        return new End(last(), mark());
    }

    /** What a power cut would leave, at least. */
    public End syncedEnd() {
        dropSynced();
        return unsynced.isEmpty() ? end() : unsynced.getFirst().before;
    }

    /** Marks the next entry as applied, and returns it. */
    public LogItem applyNext() {
        LogItem item = state.unapplied.remove();
        state.lineage = state.lineage.after(state.applied, item);
        state.applied = item.position();
        state.appliedMark = state.appliedMark.after(item);
        return item;
    }

    /** Whether the next entry can be applied at start, without waiting for a leader. */
    public boolean nextWasCommitted() {
        return !state.unapplied.isEmpty() && state.applied.index() < state.committedIndex;
    }

    public LogPosition applied() {
        return state.applied;
    }

    public LogPosition last() {
        return state.last();
    }

    /** The last mark in this log, committed or not. */
    public QuorumMark mark() {
        QuorumMark mark = state.appliedMark;
        for (LogItem item : state.unapplied) {
            mark = mark.after(item);
        }
        return mark;
    }

    public QuorumMark appliedMark() {
        return state.appliedMark;
    }

    public List<LogItem> unapplied() {
        return List.copyOf(state.unapplied);
    }

    /** Whether this log has the committed entry at this position, and so all before it. */
    public boolean has(LogPosition committed) {
        return committed.index() <= state.applied.index()
                || state.unapplied.stream().anyMatch(item -> item.position().equals(committed));
    }

    /** Runs the task once every change so far is on disk: now, if it is. Tasks keep their order. */
    public void whenDurable(Runnable task) {
        if (held.isEmpty() && wal.isDurable(writtenUpTo)) {
            task.run();
            return;
        }
        if (held.isEmpty() || held.getLast().position < writtenUpTo) {
            wal.whenDurable(writtenUpTo, loop, this::release);
        }
        held.add(new Held(writtenUpTo, task));
    }

    /** Like {@link #whenDurable}, for a message that may be lost. It is, once a hung disk has held up many. */
    public void sendWhenDurable(Runnable send) {
        if (held.size() < MAX_HELD_MESSAGES) {
            whenDurable(send);
        }
    }

    /** Where the last change ends in the write-ahead log. */
    public long walPosition() {
        return writtenUpTo;
    }

    public boolean isDurable(long walPosition) {
        return wal.isDurable(walPosition);
    }

    private void release() {
        while (!held.isEmpty() && wal.isDurable(held.getFirst().position)) {
            held.remove().task.run();
        }
    }

    private Encoder start(int type) {
        return record.clear().number(shard).number(type);
    }

    private void write(Encoder finished) {
        writtenUpTo = wal.append(finished, shard, state.tail());
        // At the end of the loop's turn, so that the entries of all its shards share one sync.
        loop.execute(wal::writeSoon);
    }
}
