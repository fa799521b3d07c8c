package pay.tessaly.cluster.replica;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
    private static final Logger LOG = LoggerFactory.getLogger(QuorumKeeper.class);

    /**
     * Longer than a restart or a network's hiccup. The manual promises 20 s: a new leader starts the count again, and
     * leaders change for some seconds after a node dies.
     */
    private static final long SILENT_MS = 11_000;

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
        for (QuorumMark.Absence absence : mark.absences()) {
            if (absence.stage() != QuorumMark.Stage.OUT) {
                return mark.advancing(absence);
            }
            if (isAnswering(group, absence.replicaId())) {
                LOG.info("shard {} takes {} back into its quorums", shard.id(), shard.node(absence.replicaId()));
                return mark.advancing(absence);
            }
        }
        return takeOut(group, shard);
    }

    private @Nullable QuorumMark takeOut(Consensus group, Shard shard) {
        long limitMs = loop.nowMs() < hurryUntilMs ? SILENT_IN_HURRY_MS : SILENT_MS;
        QuorumMark mark = log.mark();
        for (int silent = 0; silent < shard.replicas(); silent++) {
            if (silent != replicaId && !mark.excludes(silent) && group.silentForMs(silent) >= limitMs) {
                QuorumMark next = mark.with(
                        new QuorumMark.Absence(QuorumMark.Stage.LEAVING, silent, log.term(), group.inherited()));
                if (canGoOnUnder(next, group, shard)) {
                    LOG.info("shard {} takes {} out of its quorums until it answers", shard.id(), shard.node(silent));
                    return next;
                }
            }
        }
        return null;
    }

    /** An assignment's new host may have to wait until a majority of the others are in, so a move leaves that many. */
    private boolean canGoOnUnder(QuorumMark mark, Consensus group, Shard shard) {
        Shard.Move move = shard.move();
        long answering = IntStream.range(0, shard.replicas())
                .filter(other -> !mark.excludes(other) && isAnswering(group, other))
                .count();
        return answering >= shard.majority()
                && (move == null
                        || shard.peers(move.replicaId())
                                        .filter(peer -> !mark.excludes(peer))
                                        .count()
                                >= shard.majority());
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
                        && shard.peers(stopping)
                                .allMatch(other -> other == replicaId
                                        || (mark.excludes(other)
                                                ? mark.saysOut(other)
                                                : group.hasAnsweredSince(other, hurrySinceMs))));
    }
}
