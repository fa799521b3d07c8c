package pay.tessaly.cluster.host;

/** A replica's stored data can't be believed. It stops, and goes on once the part that is named has been repaired. */
public final class CorruptException extends RuntimeException {
    public enum Part {
        /** It is fetched from a peer, from {@link #position} on. */
        HISTORY,
        /** It is rebuilt from the history. */
        INDEX,
        /** The copy is set aside, and a new one is made. */
        WHOLE_COPY,
        /** A committed command, of which the peers have the same bytes. The replica halts until its node starts again. */
        COMMAND
    }

    private final Part part;
    private final long position;

    private CorruptException(String message, Part part, long position) {
        super(message);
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

    public static CorruptException inIndex(String message) {
        return new CorruptException(message, Part.INDEX, 0);
    }

    public static CorruptException inCommand(String message) {
        return new CorruptException(message, Part.COMMAND, 0);
    }

    public Part part() {
        return part;
    }

    public long position() {
        return position;
    }
}
