package pay.tessaly.backoffice.legacy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.split.HandoverPart;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Stored;

/**
 * Release 0.3 could give one break to two orders, which a split then parted. Each shard has a copy. When an order changed the
 * copy of the other's, it took back a resolution that the other's shard still counts on. This finds those in the history of
 * the shard that did it, since no other can tell who owned the break at that time.
 */
final class PartedBreaks {
    private final ShardHistory history;
    private final Ownership ownership;
    private final long firstLevelEnd;

    /** By number, the legs' breaks of release 0.2, as far as the history is read. */
    private final Map<Integer, Break> breaks = new HashMap<>();

    private final Set<Integer> childrenSoFar = new HashSet<>();
    private long position;
    private boolean isDone;

    PartedBreaks(ShardHistory history, Orchestrator shard) {
        this.history = history;
        ownership = shard.ownership();
        firstLevelEnd = shard.firstLevelEnd();
        isDone = ownership.isWhole();
    }

    /**
     * Reads up to this many records. Returns whether it has read all that it needs.
     *
     * @param takenBack gets each version whose resolution was wrongly taken back
     */
    boolean read(int records, Consumer<Break> takenBack) {
        if (!isDone) {
            int[] left = {records};
            history.scan(position, item -> {
                if (item.kind() == Stored.HANDOVER) {
                    childrenSoFar.add(HandoverPart.read(item).child());
                } else if (item.kind() == Stored.BREAK) {
                    follow(Break.read(item.value()), item.position(), takenBack);
                }
                position = item.next();
                return --left[0] > 0;
            });
            isDone = left[0] > 0 || (position >= firstLevelEnd && breaks.isEmpty());
        }
        return isDone;
    }

    private void follow(Break now, long at, Consumer<Break> takenBack) {
        Break before = breaks.get(now.number());
        if (before != null || (at < firstLevelEnd && now.difference().isOfLeg())) {
            breaks.put(now.number(), now);
        }
        if (before != null
                && (before.resolution() == Break.Resolution.WRITE_OFF || before.resolution() == Break.Resolution.SELLER)
                && at >= ownership.firstOwnPosition()
                && wasAnothers(before.subject())) {
            takenBack.accept(before);
        }
    }

    private boolean wasAnothers(String checkout) {
        int heir = ownership.heirOf(checkout);
        return !ownership.owns(checkout) && (heir == Ownership.NO_SHARD || childrenSoFar.contains(heir));
    }
}
