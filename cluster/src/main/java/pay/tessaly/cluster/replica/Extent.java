package pay.tessaly.cluster.replica;

/** How long a replica's history was when it had applied an entry of the log. */
public record Extent(long index, long end) {
    /** Whether it lacks records that the other had written by then. One that merely lags doesn't. */
    boolean fallsShortOf(Extent other) {
        return index >= other.index && end < other.end;
    }
}
