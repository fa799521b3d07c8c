package pay.tessaly.cluster.store;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The other replicas of a shard, as a source of what this one lacks. It is used on the replica's loop. */
public interface PeerCopies {
    /** @param then given the records between two positions, or null if no peer has them on its disk */
    void read(long from, long to, Consumer<byte @Nullable []> then);

    /**
     * Copies the index of a peer, if one has the keys from a position on.
     *
     * @param then told whether it has
     */
    void copyIndex(long position, FileCopies into, Consumer<Boolean> then);
}
