package pay.tessaly.cluster.raft;

import static pay.tessaly.cluster.raft.Consensus.HEARTBEAT_TIMEOUT_MS;

import pay.tessaly.cluster.host.Loop;

/**
 * How long an earlier leader may still hold its lease, as far as one replica knows. A leader that was elected early waits that out
 * before it acts on anything that it has inherited.
 *
 * <p>A lease rests on a round that a majority confirmed, and one of those has voted for each later leader. If that is a follower,
 * the lease ends within the heartbeat timeout of when it last heard a leader. If it is the old leader, that has stepped down, but
 * may itself have been waiting. So each vote says how much of either time is left, and the candidate counts that from the vote's
 * arrival, on its own steady clock.
 */
final class EarlierLeases {
    private final Loop loop;
    private final LeaderWatch watch;
    private long endMs;

    EarlierLeases(Loop loop, LeaderWatch watch) {
        this.loop = loop;
        this.watch = watch;
        endMs = loop.nowMs();
    }

    /** This replica votes, for itself or another, and no leader has asked for that. */
    void onVoting() {
        endMs = Math.max(endMs, watch.heardMs() + HEARTBEAT_TIMEOUT_MS);
    }

    void onEarlyVote(long leftMs) {
        endMs = Math.max(endMs, loop.nowMs() + Math.min(leftMs, HEARTBEAT_TIMEOUT_MS));
    }

    long leftMs() {
        return Math.max(0, endMs - loop.nowMs());
    }
}
