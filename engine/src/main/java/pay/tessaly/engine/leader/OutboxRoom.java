package pay.tessaly.engine.leader;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import pay.tessaly.base.HashRange;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Outbox;
import pay.tessaly.money.journal.Entry;

/**
 * Bounds a checkout shard's outbox. While only some ledger shards lag, the orders that need them stop first, and leave the others as
 * much again of the outbox and of the memory.
 */
final class OutboxRoom {
    private static final int MAX_OUTBOX_ENTRIES = 20_000;

    /** Longer than a ledger shard takes to elect a leader. */
    private static final long LAGS_AFTER_MS = 2000;

    private final Outbox outbox;
    private final LongSupplier clock;
    private final BooleanSupplier isMemoryHalfFull;

    /** For each ledger shard, an entry that is being timed, and since when. Once it is posted, the newest takes its place. */
    private final long[] timedEntry;

    private final long[] timedSinceMs;
    private final BitSet lagging = new BitSet();

    OutboxRoom(Outbox outbox, LongSupplier clock, BooleanSupplier isMemoryHalfFull) {
        this.outbox = outbox;
        this.clock = clock;
        this.isMemoryHalfFull = isMemoryHalfFull;
        timedEntry = new long[outbox.ledgerShards()];
        timedSinceMs = new long[outbox.ledgerShards()];
    }

    void tick() {
        long nowMs = clock.getAsLong();
        for (int ledgerShard = 0; ledgerShard < timedEntry.length; ledgerShard++) {
            if (outbox.acknowledged(ledgerShard) >= timedEntry[ledgerShard]) {
                timedEntry[ledgerShard] = outbox.made(ledgerShard);
                timedSinceMs[ledgerShard] = nowMs;
            }
            lagging.set(ledgerShard, nowMs - timedSinceMs[ledgerShard] > LAGS_AFTER_MS);
        }
    }

    boolean isFull() {
        return outbox.size() > (onlySomeLag() ? 2 : 1) * MAX_OUTBOX_ENTRIES;
    }

    /** Whether there are orders that have no room, though others may. */
    boolean isFullForSome() {
        return onlySomeLag() && (outbox.size() > MAX_OUTBOX_ENTRIES || isMemoryHalfFull.getAsBoolean());
    }

    boolean needsLaggingShard(String checkout, Order order) {
        return order.legs().stream()
                .anyMatch(leg -> lagging.get(HashRange.of(Entry.homeOf(leg.seller(), checkout), timedEntry.length)));
    }

    private boolean onlySomeLag() {
        return !lagging.isEmpty() && lagging.cardinality() < timedEntry.length;
    }
}
