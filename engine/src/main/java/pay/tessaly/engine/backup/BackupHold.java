package pay.tessaly.engine.backup;

/** What a leader's other duties see of its {@link BackupBarrier}. */
@FunctionalInterface
public interface BackupHold {
    /** Whether a backup is yet to take this shard's image, and may take the other shards' before or after it. */
    boolean isHolding();
}
