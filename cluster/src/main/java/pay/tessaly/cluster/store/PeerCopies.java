package pay.tessaly.cluster.store;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The other replicas of a shard, as a source of what this one lacks. It is used on the replica's loop. */
public interface PeerCopies {
    /** A sealed segment's whole file. */
    @SuppressWarnings("ArrayRecordComponent")
    record Segment(SegmentId id, byte[] file) {}

    /** Whether this replica is the one that {@linkplain SealedElsewhere seals ahead} of the others. */
    boolean sealsFirst();

    /** @param then given the sealed segment that starts at this position, or null if no peer has sent one */
    void copySegment(long from, Consumer<@Nullable Segment> then);

    /** @param then given the records between two positions, or null if no peer has them on its disk */
    void read(long from, long to, Consumer<byte @Nullable []> then);

    /**
     * Copies the index of a peer, if one has the keys from a position on.
     *
     * @param then told whether it has
     */
    void copyIndex(long position, FileCopies into, Consumer<Boolean> then);
}
