package pay.tessaly.cluster.replica;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Holder;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Ties a replica id to one run of one node. A name, an address and even a data folder can be in two places at once, so
 * every start makes a new voter. It claims its replica id with a number above all earlier ones. Every message carries
 * the highest claims that its sender knows, and a replica that has heard of a claim counts no earlier holder of that
 * replica id again. Since V0_6.
 *
 * <p>The {@link RestartRule} takes only reports that were made in the knowledge of this claim. So by the time the new
 * holder takes part, its peers have shut the old one out and saved that, and have told it all that the old one did. To
 * the shard the old holder has then crashed, whether or not its process lives.
 *
 * <p>Since V0_7, peers also save which data folder made each claim: see {@link Holder}. A folder that was set aside
 * while another held its replica id lacks what that one acknowledged, and learns so when it returns.
 */
final class Claim {
    /** What every holder has below V0_6, until it next starts. */
    static final long UNNUMBERED = 0;

    private static final long NONE = -1;

    /** The lower bits are random, so that two which claim at once differ. */
    private static final int RANDOM_BITS = 24;

    private final Reactor reactor;
    private final ShardLog log;
    private final int replicaId;
    private final Map<Integer, Report> answers = new TreeMap<>();
    private long own;
    private long predecessor;
    private boolean isDisplaced;

    Claim(Reactor reactor, ShardLog log, int replicaId) {
        this.reactor = reactor;
        this.log = log;
        this.replicaId = replicaId;
        own = isRequired() ? NONE : UNNUMBERED;
    }

    /** A peer's claim shows that the level has risen, even to a node whose placement is behind. */
    boolean isRequired() {
        return log.knowsClaims() || reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_6);
    }

    /** For a replica that has yet to start, since the level may have risen meanwhile. */
    void dropIfUnnumbered() {
        own = own == UNNUMBERED && isRequired() ? NONE : own;
    }

    boolean isMade() {
        return own != NONE;
    }

    boolean holds() {
        return own == log.claim(replicaId);
    }

    /** Whether another run has claimed the replica id since. */
    boolean isLost() {
        return isMade() && !holds();
    }

    long number() {
        return own;
    }

    /** The id by which peers tell this folder from another of the same replica. It is 0 below V0_7. */
    long folder() {
        if (log.holder(replicaId).folder() == 0
                && reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_7)) {
            log.setHolder(replicaId, new Holder(reactor.loop().random().nextLong(1, Long.MAX_VALUE), 0, 0));
        }
        return log.holder(replicaId).folder();
    }

    /** A copy has its original's id. If it kept that, the original could return undoubted and lose what the copy helped to commit. */
    void dropFolderId() {
        if (log.holder(replicaId).folder() != 0) {
            log.setHolder(replicaId, Holder.UNKNOWN);
        }
    }

    /** The log has reached its floor, so it has whatever an earlier holder of the replica id helped to commit. */
    void onFloorReached() {
        if (holds() && folder() != 0) {
            log.setHolder(replicaId, new Holder(folder(), own, 0));
        }
    }

    void onForeignClaim(long number) {
        isDisplaced |= number > log.holder(replicaId).claim();
    }

    /** Whether a peer has said that another folder claimed the replica id since this one last caught up. */
    boolean isDisplaced() {
        return isDisplaced;
    }

    /**
     * Takes an answer to a probe from before the claim, and makes the claim once it is likely to succeed. That wait is
     * only for availability: a newcomer that few peers accept would shut out the holder that serves, and then be unable
     * to start itself.
     */
    void onAnswer(int from, Report report, Shard shard, IntPredicate isAbandoned) {
        answers.put(from, report);
        boolean lacksNobody = shard.peers(replicaId)
                .allMatch(peer -> answers.containsKey(peer)
                        || isAbandoned.test(peer)
                        || report.mark().saysOut(peer));
        boolean allAreStarting = answers.values().stream().noneMatch(Report::vouches);
        if (lacksNobody || answers.size() + (allAreStarting ? 1 : 0) >= shard.majority()) {
            predecessor = log.claim(replicaId);
            renew();
        }
    }

    /** Whoever hears of the new number forgets what this replica has reported so far. */
    void renew() {
        // A dead run's higher claim may still be on its way to a peer, and this replica would have to start again.
        // Counting from the clock makes that rare. Safety doesn't depend on it.
        long count = Math.max(
                (log.claim(replicaId) >> RANDOM_BITS) + 1, reactor.loop().wallMs() / 1000);
        own = (count << RANDOM_BITS) + reactor.loop().random().nextLong(1L << RANDOM_BITS);
        log.raiseClaim(replicaId, own);
    }

    /**
     * Takes over the claim of the replica's last host, which has retired. Returns false if a later claim is known. If a
     * later one turns up, it shuts this replica out, as it would have that host.
     */
    boolean succeed(long lastHosts) {
        if (lastHosts < (isMade() ? predecessor : log.claim(replicaId))) {
            return false;
        }
        own = Math.max(own, lastHosts);
        return true;
    }
}
