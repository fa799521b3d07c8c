package pay.tessaly.cluster.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Decides how long the bytes of applied entries stay in memory. MicroRaft keeps entries by their count, which under load
 * is gigabytes, all of them copied by the collector. A follower that needs one that was let go copies the state instead.
 */
final class KeptBatches {
    /** Every replica keeps this fraction of the most, so that as a new leader it can serve a peer that is a little behind. */
    private static final int LEAST_SHARE = 64;

    private static final int OVERHEAD_BYTES = 64;

    /** The operation in the library's log. */
    static final class Payload {
        private byte @Nullable [] bytes;

        Payload(byte[] bytes) {
            this.bytes = bytes;
        }

        byte[] bytes() {
            return requireNonNull(bytes);
        }
    }

    /** @param bytes are noted here, since the batch has long left the cache when it is let go */
    private record Kept(LogPosition position, Payload payload, int bytes) {}

    private final long maxBytes;
    private final ArrayDeque<Kept> kept = new ArrayDeque<>();
    private long keptBytes;
    private LogPosition lastReleased = LogPosition.EMPTY;

    KeptBatches(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** @param unneededUpTo no follower is known to lack an entry up to this index */
    void applied(LogPosition position, Payload payload, long unneededUpTo) {
        kept.add(new Kept(position, payload, payload.bytes().length + OVERHEAD_BYTES));
        keptBytes += kept.getLast().bytes;
        while (kept.size() > 1
                && keptBytes > (kept.getFirst().position.index() <= unneededUpTo ? maxBytes / LEAST_SHARE : maxBytes)) {
            Kept oldest = kept.remove();
            keptBytes -= oldest.bytes;
            oldest.payload.bytes = null;
            lastReleased = oldest.position;
        }
    }

    /** This entry and all before it can no longer be sent. */
    LogPosition lastReleased() {
        return lastReleased;
    }
}
