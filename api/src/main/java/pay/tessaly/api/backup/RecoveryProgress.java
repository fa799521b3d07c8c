package pay.tessaly.api.backup;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.reconcile.Standing;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.recovery.RecoveryStatus;

/**
 * How far a recovery has got, over all shards.
 *
 * @param isOutwaited whether a search shows all that the lost cluster asked for
 */
record RecoveryProgress(List<RecoveryStatus> shards, Standing standing, boolean isOutwaited) {
    /**
     * The lag is read second, so the time between the two reads counts against having caught up.
     *
     * @param afterKey where the list of unsent refunds and payouts starts
     */
    static void read(Exchange exchange, String afterKey, Consumer<RecoveryProgress> then) {
        boolean isOutwaited = RecoveryStage.isOutwaited(exchange.placement());
        new AllShards(exchange)
                .readEach(
                        new Instruction.OfRecovery(new RecoveryQuery.Status(afterKey)),
                        answers -> Standing.read(
                                exchange,
                                standing -> then.accept(new RecoveryProgress(
                                        answers.stream()
                                                .map(RecoveryStatus::read)
                                                .toList(),
                                        standing,
                                        isOutwaited))));
    }

    /** Whether all that the gateway had settled by the promotion is matched or is a break, and no checkout waits to be looked up. */
    boolean isCaughtUp() {
        return lookingUp() == 0 && shards.stream().allMatch(shard -> standing.lagMs() < shard.sincePromotionMs());
    }

    /**
     * Whether that also holds for the requests that were still on their way then, and a client that is sending a failed
     * request again can have had its final refusal. Otherwise its next try would be taken as new.
     */
    boolean isComplete() {
        return isOutwaited
                && lookingUp() == 0
                && shards.stream()
                        .allMatch(shard -> RecoveryStatus.hasJudgedAll(standing.lagMs(), shard.sincePromotionMs()));
    }

    int lookingUp() {
        return shards.stream().mapToInt(RecoveryStatus::lookingUp).sum();
    }

    long rereading() {
        return shards.stream().filter(RecoveryStatus::isRereading).count();
    }

    int unsent() {
        return shards.stream().mapToInt(RecoveryStatus::unsent).sum();
    }

    List<RecoveryStatus.Unsent> listed() {
        return shards.stream()
                .flatMap(shard -> shard.listed().stream())
                .sorted(Comparator.comparing(RecoveryStatus.Unsent::key))
                .limit(RecoveryStatus.MAX_LISTED)
                .toList();
    }
}
