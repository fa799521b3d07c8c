package pay.tessaly.cluster.raft;

import java.util.Arrays;
import pay.tessaly.cluster.placement.Shard;

/** What a leader has heard from each of the other slots. */
final class Followers {
    /** No entries are kept for one that has been silent longer. It has likely stopped, and under load will need a copy. */
    private static final long KEEP_FOR_SILENT_MS = 3000;

    private final int ownSlot;
    private final long[] acknowledged = new long[Shard.SLOTS];
    private final long[] acknowledgedMs = new long[Shard.SLOTS];
    private final long[] spokeMs = new long[Shard.SLOTS];
    private final long[] answeredMs = new long[Shard.SLOTS];
    private long listeningSinceMs;

    Followers(int ownSlot) {
        this.ownSlot = ownSlot;
        Arrays.fill(answeredMs, Long.MIN_VALUE);
    }

    /** Followers don't speak to each other, so a new leader must not take their silence so far for absence. */
    void startListening(long nowMs) {
        Arrays.fill(spokeMs, nowMs);
        listeningSinceMs = nowMs;
    }

    void spoke(int slot, long nowMs) {
        spokeMs[slot] = nowMs;
    }

    /** It has answered an append, with yes or no, so letters pass both ways. */
    void answered(int slot, long nowMs) {
        answeredMs[slot] = nowMs;
    }

    boolean hasAnsweredSince(int slot, long sinceMs) {
        return answeredMs[slot] >= sinceMs;
    }

    long silentForMs(int slot, long nowMs) {
        return nowMs - Math.max(answeredMs[slot], listeningSinceMs);
    }

    void acknowledged(int slot, long index, long nowMs) {
        acknowledged[slot] = index;
        acknowledgedMs[slot] = nowMs;
    }

    /** Whether it has lately acknowledged the log up to this index, or further. */
    boolean isAt(int slot, long index, long nowMs) {
        return nowMs - acknowledgedMs[slot] < Consensus.LEASE_MS / 2 && acknowledged[slot] >= Math.max(1, index);
    }

    /** The index up to which no follower that is still about needs anything. */
    long unneededUpTo(long nowMs) {
        long index = Long.MAX_VALUE;
        for (int slot = 0; slot < Shard.SLOTS; slot++) {
            if (slot != ownSlot && nowMs - spokeMs[slot] < KEEP_FOR_SILENT_MS) {
                index = Math.min(index, acknowledged[slot]);
            }
        }
        return index;
    }
}
