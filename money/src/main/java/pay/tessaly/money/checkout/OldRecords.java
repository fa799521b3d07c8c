package pay.tessaly.money.checkout;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * Which records of a checkout shard may leave the local disks. Of these, a command reads only a finished checkout, and encloses that. The
 * rest are few or small, and keeping them spares most code from knowing of the store.
 *
 * @param nextDueMs no deadline of a parked checkout is before this
 * @param beingRefunded the checkouts with open refunds, whose outcomes enclose nothing. A later refund restates its checkout, which then stays
 */
public record OldRecords(long nextDueMs, Set<String> beingRefunded) implements ShardHistory.Evictable {
    public static OldRecords of(Orchestrator shard) {
        return new OldRecords(
                Math.min(
                        shard.parkedHolds().nextDueMs(false),
                        shard.parkedHolds().nextDueMs(true)),
                shard.openRefunds().stream()
                        .map(refund -> Saga.ownerOf(refund.key()))
                        .collect(Collectors.toSet()));
    }

    /** A parked record is done with once it is hidden, or its deadline was taken. A restore, which has no index yet, can tell only the second. */
    @Override
    public boolean test(ShardHistory.Item record, Predicate<String> hasLater) {
        return switch (record.kind()) {
            case Stored.CHECKOUT -> !beingRefunded.contains(record.key());
            case Stored.ENDED_LEG, Stored.CHALLENGE_STEP, Stored.RELEASE_EVENT -> true;
            case Stored.PARKED, Stored.NEW_HOLD ->
                hasLater.test(record.key())
                        || Checkout.read(record.key(), record.value()).dueMs() < nextDueMs;
            default -> false;
        };
    }
}
