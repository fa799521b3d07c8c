package pay.tessaly.cluster.host;

import pay.tessaly.base.Evicted;

/** A replica's stored data can't be believed. It stops, and goes on once the part that is named has been repaired. */
public final class CorruptException extends RuntimeException {
    public enum Part {
        /** It is fetched from a peer, from {@link #position} on. */
        HISTORY,
        /** It is rebuilt from the history. */
        INDEX,
        /** The index lacks the keys of absent segments, which are fetched for them from {@link #position} on. */
        KEYS,
        /** The copy is set aside, and a new one is made. */
        WHOLE_COPY,
        /** Its code has failed on bytes that the peers have too. The replica halts until its node starts again. */
        STATE_MACHINE
    }

    private final Part part;
    private final long position;
    private final long searchedFrom;

    private CorruptException(String message, Part part, long position) {
        this(message, part, position, 0);
    }

    private CorruptException(String message, Part part, long position, long searchedFrom) {
        super(message);
        this.searchedFrom = searchedFrom;
        this.part = part;
        this.position = position;
    }

    /** For files that no replica is using, such as a backup's. */
    public CorruptException(String message) {
        this(message, Part.WHOLE_COPY, 0);
    }

    /** @param position where the first damaged record starts */
    public static CorruptException inHistory(String message, long position) {
        return new CorruptException(message, Part.HISTORY, position);
    }

    /** For a position far inside a damaged stretch. Unless the history gave it out, no record may start there. */
    public static CorruptException deepInHistory(String message, long position, long searchedFrom) {
        return new CorruptException(message, Part.HISTORY, position, searchedFrom);
    }

    public static CorruptException lackingKeys(String message, long position) {
        return new CorruptException(message, Part.KEYS, position);
    }

    public static CorruptException inIndex(String message) {
        return new CorruptException(message, Part.INDEX, 0);
    }

    /**
     * Runs a state machine's code. If that throws, its state may be half changed, and going on could part the replica from
     * its peers. They run the same code on the same bytes, so stopping the node would stop theirs too, with all their shards.
     *
     * @param task what it is asked to do, as in "apply a committed command"
     */
    public static void haltOnFailure(String task, Runnable code) {
        try {
            code.run();
        } catch (CorruptException damage) {
            throw damage;
        } catch (Evicted miss) {
            // A repair brings the record back to the disk, and the log's replay then finds it.
            var stop = inHistory("the state machine could not " + task + ": " + miss.getMessage(), miss.position());
            stop.initCause(miss.isByLaterRule() ? null : miss);
            throw stop;
        } catch (RuntimeException | StackOverflowError | AssertionError bug) {
            var halt = new CorruptException("the state machine failed to " + task + ": " + bug, Part.STATE_MACHINE, 0);
            halt.initCause(bug);
            throw halt;
        }
    }

    public Part part() {
        return part;
    }

    /** If the damage may start before its {@link #position}, no intact record starts from here to there. Otherwise it is 0. */
    public long searchedFrom() {
        return searchedFrom;
    }

    public long position() {
        return position;
    }
}
