package pay.tessaly.cluster.store;

import pay.tessaly.base.Pieces;

/** A state machine's image, with how far its log was applied, the last mark up to there, and how long its history was. */
public record Snapshot(LogPosition applied, QuorumMark mark, long historyEnd, Pieces pieces) {
    /** The image in one array. That is a copy, unless it was fetched from a peer. */
    public byte[] image() {
        return pieces.toBytes();
    }
}
