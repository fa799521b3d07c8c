package pay.tessaly.cluster.replica;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Decides which {@link QuorumMark} a leader writes next. A follower that stays silent is taken out, so that the other
 * replicas can restart without it. That has a price: until it is back in, it can't stand in for one of them. So it is
 * taken out late, unless another replica is about to stop, and put back as soon as it answers.
 */
final class QuorumKeeper {
    /** Longer than a restart, a pause or a network's hiccup. */
    private static final long SILENT_MS = 20_000;

    /** Several heartbeats. It applies while a replica waits to stop, or an operator has given a node up. */
    private static final long SILENT_IN_HURRY_MS = 1000;

    /** Shorter than the above, so that the hurry is over before the replica that stopped has been silent that long. */
    private static final long HURRY_MS = 500;

    private static final long ANSWERING_MS = 500;

    private final Loop loop;
    private final ShardLog log;
    private final int replicaId;
    private long hurrySinceMs;
    private long hurryUntilMs;

    QuorumKeeper(Loop loop, ShardLog log, int replicaId) {
        this.loop = loop;
        this.log = log;
        this.replicaId = replicaId;
        hurryUntilMs = loop.nowMs();
    }

    /** The mark to write now, if any. The last one must have committed. */
    @Nullable
    QuorumMark next(Consensus group, Shard shard) {
        QuorumMark mark = log.mark();
        return switch (mark.stage()) {
            case IN -> takeOut(group, shard);
            case OUT -> isAnswering(group, mark.replicaId()) ? mark.next() : null;
            case LEAVING, RETURNING -> mark.next();
        };
    }

    private @Nullable QuorumMark takeOut(Consensus group, Shard shard) {
        long limitMs = loop.nowMs() < hurryUntilMs ? SILENT_IN_HURRY_MS : SILENT_MS;
        for (int silent = 0; silent < shard.assignments().size(); silent++) {
            if (silent != replicaId && group.silentForMs(silent) >= limitMs && canDoWithout(silent, group, shard)) {
                return new QuorumMark(QuorumMark.Stage.LEAVING, silent, log.term(), group.inherited());
            }
        }
        return null;
    }

    /** An assignment's new host may have to wait until all the others are in, so nobody else is taken out during a move. */
    private boolean canDoWithout(int silent, Consensus group, Shard shard) {
        Shard.Move move = shard.move();
        return (move == null || move.replicaId() == silent)
                && replicaIdsBut(silent, shard).allMatch(other -> isAnswering(group, other));
    }

    private boolean isAnswering(Consensus group, int other) {
        return other == replicaId || group.hasAnsweredSince(other, loop.nowMs() - ANSWERING_MS);
    }

    /** A silent follower is taken out sooner, for a moment after each call. */
    void hurry() {
        if (loop.nowMs() >= hurryUntilMs) {
            hurrySinceMs = loop.nowMs();
        }
        hurryUntilMs = loop.nowMs() + HURRY_MS;
    }

    /** Whether this replica could start again if it stopped now: each of the others has just answered, or is out for sure. */
    boolean mayStop(int stopping, Consensus group, Shard shard) {
        hurry();
        QuorumMark mark = log.mark();
        return mark.excludes(stopping)
                || (mark.equals(log.appliedMark())
                        && replicaIdsBut(stopping, shard)
                                .allMatch(other -> other == replicaId
                                        || (mark.excludes(other)
                                                ? mark.saysOut(other)
                                                : group.hasAnsweredSince(other, hurrySinceMs))));
    }

    private static IntStream replicaIdsBut(int excepted, Shard shard) {
        return IntStream.range(0, shard.assignments().size()).filter(other -> other != excepted);
    }
}
