package pay.tessaly.cluster.replica;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Decides which {@link QuorumMark} a leader writes next. A follower that stays silent is taken out, so that the other
 * replicas can restart without it. Until it is back in, its acknowledgements don't count, so the loss of another
 * replica may stop the shard. So it is taken out late, only once the {@link RollCall} finds it silent to all, and put
 * back as soon as it answers anyone.
 */
final class QuorumKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(QuorumKeeper.class);

    /** Several heartbeats. It applies to a replica that an operator has given up. */
    private static final long SILENT_IN_HURRY_MS = 1000;

    private static final long ANSWERING_MS = 500;

    private final Loop loop;
    private final ShardLog log;
    private final RollCall roll;
    private final Abandonment abandonment;
    private final int replicaId;

    /** When some replica began to ask whether it may stop, and until when it counts as asking. */
    private long stoppingSinceMs;

    private long stoppingUntilMs;

    QuorumKeeper(Reactor reactor, ShardLog log, RollCall roll, Abandonment abandonment, int replicaId) {

        loop = reactor.loop();
        this.log = log;
        this.roll = roll;
        this.abandonment = abandonment;
        this.replicaId = replicaId;
        stoppingUntilMs = loop.nowMs();
    }

    /** Whether the roll call is to ask about this follower. */
    boolean misses(Consensus group, int other) {
        return group.silentForMs(other) > ANSWERING_MS;
    }

    /** The mark to write now, if any. The last one must have committed. */
    @Nullable
    QuorumMark next(Consensus group, Shard shard) {
        QuorumMark mark = log.mark();
        for (QuorumMark.Absence absence : mark.absences()) {
            if (absence.stage() != QuorumMark.Stage.OUT) {
                return mark.advancing(absence);
            }
            if (isBack(group, absence.replicaId())) {
                LOG.info("shard {} takes {} back into its quorums", shard.id(), shard.node(absence.replicaId()));
                return mark.advancing(absence);
            }
        }
        return takeOut(group, shard);
    }

    private @Nullable QuorumMark takeOut(Consensus group, Shard shard) {
        abandonment.settle(group);
        QuorumMark mark = log.mark();
        for (int silent = 0; silent < shard.replicas(); silent++) {
            if (silent != replicaId && !mark.excludes(silent) && isGone(group, silent)) {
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

    private boolean isGone(Consensus group, int other) {
        if (abandonment.isPending(other)) {
            return group.silentForMs(other) >= SILENT_IN_HURRY_MS;
        }
        return misses(group, other) && roll.isSilentToAll(other);
    }

    private boolean isBack(Consensus group, int other) {
        return isAnswering(group, other) || roll.takesPart(other);
    }

    /**
     * Whether a majority would still answer under this mark. During a move, a majority must also stay in without the
     * replica that moves, or its new host could never start: see {@link RestartRule}.
     */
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

    /** Whether this replica could start again if it stopped now: each of the others has just answered, or is out and still away. */
    boolean mayStop(int stopping, Consensus group, Shard shard) {
        if (loop.nowMs() >= stoppingUntilMs) {
            stoppingSinceMs = loop.nowMs();
        }
        stoppingUntilMs = loop.nowMs() + ANSWERING_MS;
        long sinceMs = Math.max(stoppingSinceMs, loop.nowMs() - ANSWERING_MS);
        QuorumMark mark = log.mark();
        return mark.excludes(stopping)
                || (mark.equals(log.appliedMark())
                        && shard.peers(stopping)
                                .allMatch(other -> other == replicaId
                                        || (mark.excludes(other)
                                                ? mark.saysOut(other) && !isBack(group, other)
                                                : group.hasAnsweredSince(other, sinceMs)
                                                        || (roll.hasAnsweredSince(other, sinceMs)
                                                                && roll.takesPart(other)))));
    }
}
