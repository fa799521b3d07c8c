package pay.tessaly.cluster.raft;

import java.util.List;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Decides when one replica stands for election, and when it gives a term up. No safety rests on it.
 *
 * <p>An election takes two fsyncs and a round trip, so any fixed timeout is too short for some machines, and they then
 * never elect anybody. Here silence ends no term: a candidate asks again. Only a refusal does, after a timeout that
 * doubles with each term in which nothing commits, and is never shorter than two of its own syncs.
 */
final class ElectionTimer {
    static final long TIMEOUT_MS = 150;
    private static final int COMMITS_REMEMBERED = 16;
    private static final int MAX_DOUBLINGS = 5;
    private static final long MAX_SYNC_MS = 2000;

    /** How much later each replica in the line of succession stands for election. */
    private static final long TURN_MS = 250;

    private final int replicaId;
    private final Loop loop;
    private final ShardLog log;
    private int term;
    private int termsWithoutCommit;
    private int lastLeader = Shard.NO_REPLICA_ID;
    private int rivalBehind = Shard.NO_REPLICA_ID;
    private boolean hasLeader;
    private long leaderSeenMs;
    private int votedInTerm;
    private long deferUntilMs;
    private int standsInTerm;
    private long stoodMs;
    private boolean refused;
    private int yieldsInTerm;
    private int encouragedInTerm;

    /** How long its last vote, for itself or another, took to become durable. */
    private long syncMs;

    ElectionTimer(int replicaId, Loop loop, ShardLog log) {
        this.replicaId = replicaId;
        this.loop = loop;
        this.log = log;
        term = log.term();
        deferUntilMs = loop.nowMs();
        leaderSeenMs = loop.nowMs() + Consensus.LEASE_MS;
    }

    void expectNoLeader() {
        leaderSeenMs = loop.nowMs();
    }

    void onRoleChange(int leader) {
        if (log.term() > term) {
            term = log.term();
            termsWithoutCommit++;
        }
        if (leader != Shard.NO_REPLICA_ID) {
            lastLeader = leader;
            rivalBehind = Shard.NO_REPLICA_ID;
            standsInTerm = 0;
        }
        // A candidate that can't win raises the term again and again. That mustn't put off the turns of those that can.
        if (hasLeader) {
            leaderSeenMs = Math.max(leaderSeenMs, loop.nowMs());
        }
        hasLeader = leader != Shard.NO_REPLICA_ID;
    }

    /** One stall must not slow the elections of a disk that has long recovered, so it is forgotten commit by commit. */
    void onCommit() {
        termsWithoutCommit = 0;
        syncMs -= Math.ceilDiv(syncMs, COMMITS_REMEMBERED);
    }

    /** The other replica will stand, but nobody hears of that until its disk has synced. */
    void onPreVoteGranted(int forTerm) {
        if (forTerm > encouragedInTerm) {
            encouragedInTerm = forTerm;
            deferUntilMs =
                    Math.max(deferUntilMs, loop.nowMs() + syncMs + loop.random().nextLong(2 * syncMs + 1));
        }
    }

    /** A vote has just left. Its candidate gets time to win, but only once, since it may never hear the answer. */
    void onVoteGranted(int inTerm, long decidedMs) {
        if (inTerm > votedInTerm) {
            votedInTerm = inTerm;
            measureSync(decidedMs);
            deferUntilMs = loop.nowMs() + timeoutMs();
        }
    }

    void onVoteRefused(int inTerm) {
        refused |= inTerm == standsInTerm;
    }

    /** It can't get this replica's vote, so its turn isn't waited out. While there is a leader, it may yet catch up. */
    void onRivalBehind(int rival) {
        if (!hasLeader) {
            rivalBehind = rival;
        }
    }

    /** A better candidate stands in this term too. Between distant zones, jitter alone would let them split the next vote as well. */
    void onBetterRival(int inTerm) {
        yieldsInTerm = inTerm;
    }

    boolean defersToCandidate() {
        return loop.nowMs() < deferUntilMs;
    }

    boolean isMyTurn(List<Integer> succession) {
        long ahead = succession.stream()
                .takeWhile(other -> other != replicaId)
                .filter(other -> other != lastLeader && other != rivalBehind)
                .count();
        return loop.nowMs() - leaderSeenMs >= ahead * TURN_MS;
    }

    /** This replica has just become a candidate. Its time runs from when its requests can leave. */
    void onCandidacy(Runnable askAgain, Runnable startNextTerm) {
        int candidacy = log.term();
        standsInTerm = candidacy;
        stoodMs = loop.nowMs();
        refused = false;
        log.whenDurable(() -> {
            measureSync(stoodMs);
            // Rivals split the vote again unless they stand further apart than a sync takes.
            long jitterMs = loop.random().nextLong(timeoutMs() / 2 + 4 * syncMs);
            watch(candidacy, loop.nowMs() + timeoutMs() + jitterMs, askAgain, startNextTerm);
        });
    }

    private void watch(int candidacy, long deadlineMs, Runnable askAgain, Runnable startNextTerm) {
        long leftMs = deadlineMs - loop.nowMs();
        loop.schedule(leftMs > 0 ? Math.min(leftMs, 2 * TIMEOUT_MS) : 2 * TIMEOUT_MS, () -> {
            if (standsInTerm != candidacy || log.term() != candidacy) {
                return;
            }
            if (refused && loop.nowMs() >= deadlineMs + (yieldsInTerm == candidacy ? 2 * TURN_MS : 0)) {
                startNextTerm.run();
            } else {
                askAgain.run();
                watch(candidacy, deadlineMs, askAgain, startNextTerm);
            }
        });
    }

    void stop() {
        standsInTerm = 0;
    }

    /** For a new leader: how long its election took. */
    long tookMs() {
        return loop.nowMs() - stoodMs;
    }

    private long timeoutMs() {
        return Math.max(2 * syncMs, TIMEOUT_MS << Math.clamp(termsWithoutCommit - 1, 0, MAX_DOUBLINGS));
    }

    private void measureSync(long sinceMs) {
        syncMs = Math.min(loop.nowMs() - sinceMs, MAX_SYNC_MS);
    }
}
