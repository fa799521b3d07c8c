package pay.tessaly.cluster.store;

/** A state machine's image, with how far its log was applied, the last mark up to there, and how long its history was. */
public record Snapshot(LogPosition applied, QuorumMark mark, long historyEnd, byte[] image) {}
