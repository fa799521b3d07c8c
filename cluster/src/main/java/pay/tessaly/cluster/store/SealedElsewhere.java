package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;

/**
 * Spares a busy replica the compression of a segment that a peer has sealed. All replicas make the same file, and checking a copy against
 * the replica's own records takes an eighth of the CPU that making it does. One replica goes first, and the others stay a few segments
 * behind it. None depends on a peer: a replica seals by itself when no peer has the segment, or when its copy takes too long.
 */
final class SealedElsewhere {
    /** In segments that are due. It leaves the first replica the time in which the history grows by two. */
    static final int ASKS_AT = 3;

    static final int GIVES_UP_AT = 6;

    private static final long NOTHING = -1;

    private final PeerCopies peers;
    private long askedFrom = NOTHING;
    private boolean isAsking;
    private PeerCopies.@Nullable Segment copy;

    SealedElsewhere(PeerCopies peers) {
        this.peers = peers;
    }

    /** Whether the segment that starts here, and is the first of so many that are due, should wait for a peer's copy. */
    boolean awaits(long from, long dueSegments) {
        if (dueSegments >= GIVES_UP_AT || (askedFrom == from && !isAsking)) {
            return false;
        }
        if (!isAsking && (dueSegments >= ASKS_AT || peers.sealsFirst())) {
            ask(from);
        }
        return true;
    }

    private void ask(long from) {
        askedFrom = from;
        isAsking = true;
        copy = null;
        peers.copySegment(from, found -> {
            isAsking = false;
            copy = askedFrom == from ? found : null;
        });
    }

    /** The file that has come for the segment that is being sealed now, if any. It has yet to be checked. */
    PeerCopies.@Nullable Segment take(long from) {
        PeerCopies.Segment taken = askedFrom == from ? copy : null;
        askedFrom = NOTHING;
        copy = null;
        return taken;
    }
}
