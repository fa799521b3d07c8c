package pay.tessaly.cluster.store;

/** A state machine's image, with how far its log was applied and how long its history was. */
public record Snapshot(LogPosition applied, long historyEnd, byte[] image) {}
