package pay.tessaly.cluster.store;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Shard;

/**
 * A log entry that takes one replica out of its group's quorums, or puts it back. A replica obeys the last mark in its own
 * log, committed or not. While a replica isn't {@code IN}, its votes and acknowledgements don't count, and it doesn't stand.
 *
 * <p>Each stage commits before the next is written. So if one of the other replicas says {@code OUT}, the others have
 * at least {@code LEAVING} and at most {@code RETURNING}, and nobody has acted with that replica since. All commits are
 * then on the disk that says so, and a replica that starts needn't hear from the replica that is out.
 *
 * @param term that of the leader who took the replica out
 * @param inherited where that leader's log ended when it was elected
 */
public record QuorumMark(Stage stage, int replicaId, int term, LogPosition inherited) implements Encodable {
    public static final QuorumMark ALL_IN = new QuorumMark(Stage.IN, Shard.NO_REPLICA_ID, 0, LogPosition.EMPTY);

    /** A batch of commands starts with its time, which is never this. */
    private static final int ENTRY_TAG = 0;

    public enum Stage {
        IN,
        LEAVING,
        OUT,
        RETURNING;

        static final List<Stage> ALL = List.of(values());
    }

    public boolean isAllIn() {
        return stage == Stage.IN;
    }

    public boolean excludes(int other) {
        return !isAllIn() && replicaId == other;
    }

    public boolean saysOut(int other) {
        return stage == Stage.OUT && replicaId == other;
    }

    /** Whether both are stages of one replica's one time away. */
    public boolean isOfSameAbsence(QuorumMark other) {
        return replicaId == other.replicaId && term == other.term;
    }

    /** The mark that follows this one, which names a replica. */
    public QuorumMark next() {
        return switch (stage) {
            case LEAVING -> new QuorumMark(Stage.OUT, replicaId, term, inherited);
            case OUT -> new QuorumMark(Stage.RETURNING, replicaId, term, inherited);
            case RETURNING, IN -> ALL_IN;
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
        if (!isAllIn()) {
            inherited.write(out.choice(stage).number(replicaId).number(term));
        }
    }

    public static QuorumMark read(Decoder in) {
        return in.remaining() == 0
                ? ALL_IN
                : new QuorumMark(in.choice(Stage.ALL), in.count(), in.count(), LogPosition.read(in));
    }
}
