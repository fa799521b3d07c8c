package pay.tessaly.cluster.raft;

import java.util.Arrays;

/** What a leader has heard from each of the other replicas. */
final class Followers {
    /** No entries are kept for one that has been silent longer. It has likely stopped, and under load will need a copy. */
    private static final long KEEP_FOR_SILENT_MS = 3000;

    private final int ownReplicaId;
    private final long[] acknowledged;
    private final long[] acknowledgedMs;
    private final long[] spokeMs;
    private final long[] answeredMs;
    private final long[] doubtedUntilMs;
    private long listeningSinceMs;

    Followers(int ownReplicaId, int replicas) {
        this.ownReplicaId = ownReplicaId;
        acknowledged = new long[replicas];
        acknowledgedMs = new long[replicas];
        spokeMs = new long[replicas];
        answeredMs = new long[replicas];
        Arrays.fill(answeredMs, Long.MIN_VALUE);
        doubtedUntilMs = new long[replicas];
        Arrays.fill(doubtedUntilMs, Long.MIN_VALUE);
    }

    /** Followers don't speak to each other, so a new leader must not take their silence so far for absence. */
    void startListening(long nowMs) {
        Arrays.fill(spokeMs, nowMs);
        listeningSinceMs = nowMs;
    }

    void spoke(int replicaId, long nowMs) {
        spokeMs[replicaId] = nowMs;
    }

    /** It has answered an append, with yes or no, so messages pass both ways. */
    void answered(int replicaId, long nowMs) {
        answeredMs[replicaId] = nowMs;
    }

    boolean hasAnsweredSince(int replicaId, long sinceMs) {
        return answeredMs[replicaId] >= sinceMs;
    }

    long silentForMs(int replicaId, long nowMs) {
        return nowMs - Math.max(answeredMs[replicaId], listeningSinceMs);
    }

    void acknowledged(int replicaId, long index, long nowMs) {
        acknowledged[replicaId] = index;
        acknowledgedMs[replicaId] = nowMs;
    }

    /** It may have died, so it is at no index until it acknowledges one later than its last packets could. */
    void doubt(int replicaId, long nowMs) {
        doubtedUntilMs[replicaId] = nowMs + LeaderWatch.STRAGGLERS_MS;
    }

    /** Whether it has lately acknowledged the log up to this index, or further. */
    boolean isAt(int replicaId, long index, long nowMs) {
        return nowMs - acknowledgedMs[replicaId] < Consensus.LEASE_MS / 2
                && acknowledgedMs[replicaId] >= doubtedUntilMs[replicaId]
                && acknowledged[replicaId] >= Math.max(1, index);
    }

    /** The index up to which no follower that is still about needs anything. */
    long unneededUpTo(long nowMs) {
        long index = Long.MAX_VALUE;
        for (int replicaId = 0; replicaId < acknowledged.length; replicaId++) {
            if (replicaId != ownReplicaId && nowMs - spokeMs[replicaId] < KEEP_FOR_SILENT_MS) {
                index = Math.min(index, acknowledged[replicaId]);
            }
        }
        return index;
    }
}
