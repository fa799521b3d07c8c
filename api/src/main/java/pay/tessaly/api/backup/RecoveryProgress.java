package pay.tessaly.api.backup;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.reconcile.Standing;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.recovery.RecoveryStatus;
import pay.tessaly.engine.shard.ShardKinds;

/** How far a recovery has got, over all shards. */
record RecoveryProgress(List<RecoveryStatus> shards, Standing standing) {
    /** The lost cluster's last request can run until this long after it has stopped. */
    private static final long IN_FLIGHT_MS = 35_000;

    /** The lag is read second, so the time between the two reads counts against having caught up. */
    static void read(Exchange exchange, Consumer<RecoveryProgress> then) {
        exchange.survey(
                ShardKinds.shards(exchange.placement()),
                new Query.OfRecovery(new RecoveryQuery.Status()),
                answers -> Standing.read(
                        exchange,
                        standing -> then.accept(new RecoveryProgress(
                                answers.stream().map(RecoveryStatus::read).toList(), standing))));
    }

    /** Whether all that the gateway had settled by the promotion is matched, or is a break. */
    boolean isCaughtUp() {
        return hasJudged(0);
    }

    /**
     * Whether that also holds for the requests that were still on their way then, and a client that is sending a failed
     * request again can have had its final refusal. Otherwise its next try would be taken as new.
     */
    boolean isComplete() {
        return hasJudged(IN_FLIGHT_MS) && absenceIsProof();
    }

    private boolean hasJudged(long afterPromotionMs) {
        return shards.stream().allMatch(shard -> standing.lagMs() < shard.sincePromotionMs() - afterPromotionMs);
    }

    boolean absenceIsProof() {
        return shards.stream().allMatch(RecoveryStatus::absenceIsProof);
    }

    int unsent() {
        return shards.stream().mapToInt(RecoveryStatus::unsent).sum();
    }
}
