package pay.tessaly.money.checkout;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.PagesInUse;
import pay.tessaly.money.saga.ParkedSagas;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * Which records of a checkout shard may leave the local disks. A command that looks one of these up encloses it. Any other kind stays,
 * so a new feature needn't know of eviction.
 */
public final class OldRecords implements ShardHistory.Evictable {
    /** Below V0_7 only values leave. Commands there look keys up that they don't enclose, and searches can't wait for their pages. */
    private final boolean keysLeave;

    /** Whether it is a child that is still copying its parent's history. */
    private final boolean isFilling;

    private final long pinnedFrom;

    /** No deadline of a parked checkout is before this. */
    private final long nextDueMs;

    private final PagesInUse deadlinePages;

    /** The checkouts with open refunds, whose outcomes enclose nothing. A later refund restates its checkout in a new record. */
    private final Set<String> beingRefunded;

    public OldRecords(Orchestrator shard, long pinnedFrom) {
        this.pinnedFrom = pinnedFrom;
        isFilling = shard.ownership().isFilling();
        ParkedSagas parked = shard.parkedHolds();
        keysLeave = shard.level().atLeast(FeatureLevel.V0_7);
        nextDueMs = parked.nextDueMs();
        deadlinePages = parked.pagesInUse();
        beingRefunded = shard.openRefunds().stream()
                .map(refund -> Saga.ownerOf(refund.key()))
                .collect(Collectors.toSet());
    }

    /** A parked record is done with once it is hidden, or its deadline was taken. A restore, which has no index yet, can tell only the second. */
    @Override
    public boolean test(ShardHistory.Item record, Predicate<String> hasOther) {
        return switch (record.kind()) {
            case Stored.CHECKOUT -> isDoneWith(record, hasOther);
            case Stored.RESTATED -> keysLeave && (hasOther.test(record.key()) || isDoneWith(record, hasOther));
            case Stored.ENDED_LEG, Stored.CHALLENGE_STEP -> true;
            case Stored.RELEASE_EVENT -> !keysLeave || !ReleaseEvents.endsWaitForCall(record);
            case Stored.PARKED, Stored.NEW_HOLD ->
                hasOther.test(record.key())
                        || Checkout.read(record.key(), record.value()).dueMs() < nextDueMs;
            case Stored.SEARCH_PAGE -> keysLeave;
            case Stored.COPIED_POSITIONS -> keysLeave && !isFilling;
            case Stored.DEADLINES -> keysLeave && !deadlinePages.has(record.position());
            default -> false;
        };
    }

    private boolean isDoneWith(ShardHistory.Item finished, Predicate<String> hasOther) {
        if (beingRefunded.contains(finished.key())) {
            return false;
        }
        if (!keysLeave) {
            return true;
        }
        Checkout checkout = Checkout.read(finished.key(), finished.value());
        if (ReleaseEvents.awaitsCall(checkout, hasOther)) {
            return false;
        }
        long parkedUntilMs = ParkedTimes.lastDueMs(checkout);
        if (isFilling) {
            // Its parent's open refunds come only with the handover. And a copy of a checkout that may
            // have been parked looks its earlier record up.
            return checkout.returns.isEmpty() && parkedUntilMs == ParkedTimes.NEVER_PARKED;
        }
        // One that ends early leaves its deadline behind. The command that takes that deadline
        // must see that the parked record is hidden.
        return parkedUntilMs < nextDueMs;
    }

    @Override
    public long pinnedFrom() {
        return pinnedFrom;
    }
}
