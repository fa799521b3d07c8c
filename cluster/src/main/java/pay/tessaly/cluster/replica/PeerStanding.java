package pay.tessaly.cluster.replica;

import pay.tessaly.cluster.replica.Comparison.Finding;
import pay.tessaly.cluster.replica.Comparison.Outcome;
import pay.tessaly.cluster.store.Records;

/**
 * How a replica stands with one peer. A dispute ends only when a {@link Comparison} shows that it has, and never because the peer
 * is silent. Otherwise the replicas that happen to be up would outvote it.
 *
 * @param position where the two part. If they have yet to be compared, where the earlier release's history ended
 */
record PeerStanding(Kind kind, long position) {
    static final PeerStanding AGREED = new PeerStanding(Kind.AGREED, 0);

    enum Kind {
        /** Nothing is known against either. */
        AGREED,
        /** Its folder may be from a release that never compared replicas. */
        UNCHECKED,
        /** The same, and the peer has failed to answer or to catch up for so long that the shard goes on meanwhile. */
        UNHEARD,
        /** They differ, and nothing proves which is right. */
        DISPUTED,
        PEER_IS_WRONG,
        OWN_IS_WRONG
    }

    /** @param isOverdue whether an unchecked replica has waited long enough */
    PeerStanding after(Finding finding, boolean isOverdue) {
        if (kind == Kind.OWN_IS_WRONG) {
            // The proof stands, even if the peer that gave it is lost.
            return this;
        }
        return switch (finding.outcome()) {
            case DIFFERENT -> new PeerStanding(Kind.DISPUTED, finding.position());
            case PEER_IS_WRONG -> new PeerStanding(Kind.PEER_IS_WRONG, finding.position());
            case OWN_IS_WRONG -> new PeerStanding(Kind.OWN_IS_WRONG, finding.position());
            case SAME -> AGREED;
            case PEER_LAGS, OWN_LAGS -> isSettledBy(finding) ? AGREED : stillOpen(isOverdue);
            case UNKNOWN -> stillOpen(isOverdue);
        };
    }

    private PeerStanding stillOpen(boolean isOverdue) {
        return kind == Kind.UNCHECKED && isOverdue ? new PeerStanding(Kind.UNHEARD, position) : this;
    }

    /** An empty peer has given its history up. One that merely lags may yet write what it wrote before. */
    private boolean isSettledBy(Finding lag) {
        return lag.position() > position || (lag.outcome() == Outcome.PEER_LAGS && lag.position() == Records.START);
    }

    boolean differs() {
        return kind == Kind.PEER_IS_WRONG || condemns();
    }

    /** Whether the replica's own state is wrong, or may be. */
    boolean condemns() {
        return kind == Kind.DISPUTED || kind == Kind.OWN_IS_WRONG;
    }
}
