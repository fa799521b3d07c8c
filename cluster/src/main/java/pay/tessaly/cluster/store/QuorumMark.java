package pay.tessaly.cluster.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A log entry that says which replicas are absent from their group's quorums: a minority at most. A replica obeys the last mark
 * in its own log, committed or not. An absent replica's votes and acknowledgements don't count, and it doesn't stand. A
 * quorum is still a majority of the whole group, so marks take nothing from Raft's own safety.
 *
 * <p>Each mark takes one absence one stage on, and commits before the next is written. So if a log says {@code OUT}, that
 * replica's {@code LEAVING} has committed, and it counts for no leader until its {@code RETURNING} has too.
 *
 * <p>A replica that starts may therefore skip the peers that the furthest log among the others says are out. Suppose that
 * this log lacked a committed entry, and take the first commit of one. No {@code RETURNING} of a skipped peer had committed
 * before it, so it was on a majority without them. One of those has kept its disk, and was heard. But a log that is at
 * least as far as that one has the entry. So the furthest log has every commit, and the skipped peers have won nothing.
 */
public record QuorumMark(List<Absence> absences) implements Encodable {
    public static final QuorumMark ALL_IN = new QuorumMark(List.of());

    /** A batch of commands starts with its time, which is never this. */
    private static final int ENTRY_TAG = 0;

    public enum Stage {
        LEAVING,
        OUT,
        RETURNING;

        static final List<Stage> ALL = List.of(values());
    }

    /**
     * One replica's one time away.
     *
     * @param term that of the leader who took the replica out
     * @param inherited where that leader's log ended when it was elected
     */
    public record Absence(Stage stage, int replicaId, int term, LogPosition inherited) {
        private Absence at(Stage other) {
            return new Absence(other, replicaId, term, inherited);
        }
    }

    public boolean isAllIn() {
        return absences.isEmpty();
    }

    public @Nullable Absence absenceOf(int replicaId) {
        for (int each = 0; each < absences.size(); each++) {
            if (absences.get(each).replicaId == replicaId) {
                return absences.get(each);
            }
        }
        return null;
    }

    public boolean excludes(int other) {
        return absenceOf(other) != null;
    }

    public boolean saysOut(int other) {
        Absence absence = absenceOf(other);
        return absence != null && absence.stage == Stage.OUT;
    }

    /** Whether it has this absence, at any stage. */
    public boolean has(Absence absence) {
        Absence own = absenceOf(absence.replicaId);
        return own != null && own.term == absence.term;
    }

    /** With this in place of any other absence of its replica. */
    public QuorumMark with(Absence absence) {
        List<Absence> next = new ArrayList<>(without(absence.replicaId).absences);
        next.add(absence);
        return new QuorumMark(List.copyOf(next));
    }

    public QuorumMark without(int replicaId) {
        return new QuorumMark(
                absences.stream().filter(each -> each.replicaId != replicaId).toList());
    }

    /** The mark that takes this absence one stage on. */
    public QuorumMark advancing(Absence absence) {
        return switch (absence.stage) {
            case LEAVING -> with(absence.at(Stage.OUT));
            case OUT -> with(absence.at(Stage.RETURNING));
            case RETURNING -> without(absence.replicaId);
        };
    }

    public byte[] toEntry() {
        Encoder entry = new Encoder().number(ENTRY_TAG);
        write(entry);
        return entry.toBytes();
    }

    public static boolean isMark(byte[] entry) {
        return entry.length > 0 && entry[0] == ENTRY_TAG;
    }

    /** The mark that is in force after this entry. */
    QuorumMark after(LogItem item) {
        byte[] entry = item.batch();
        return isMark(entry) ? read(new Decoder(entry, 1, entry.length)) : this;
    }

    /** It must come last in whatever holds it: {@link #ALL_IN} takes no bytes, as in releases that had no marks. */
    @Override
    public void write(Encoder out) {
        absences.forEach(each -> each.inherited.write(
                out.choice(each.stage).number(each.replicaId).number(each.term)));
    }

    public static QuorumMark read(Decoder in) {
        QuorumMark mark = ALL_IN;
        while (in.remaining() > 0) {
            mark = mark.with(new Absence(in.choice(Stage.ALL), in.count(), in.count(), LogPosition.read(in)));
        }
        return mark;
    }
}
