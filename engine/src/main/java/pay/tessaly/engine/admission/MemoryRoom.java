package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ReplicaHeaps;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Keeps a shard's open sagas within the heap of each of its replicas. A saga counts for the {@linkplain Saga#mostBytes most that it will
 * take}, so one that is in memory never has to wait for more. The shares leave nearly half of a node's heap for its logs, its calls, a shard
 * that is being loaded, and the collector.
 */
public final class MemoryRoom {
    /** New checkouts stop first, then the captures of holds, then shoppers who are back from 3-D Secure, and last cancels. */
    private static final double FOR_CHECKOUTS = 0.25;

    private static final double FOR_CAPTURES = 0.29;
    private static final double FOR_SHOPPERS = 0.31;
    private static final double FOR_CANCELS = 0.33;

    /** Nobody waits for an expired hold's void, and its gateway may be down. So those leave room for the checkouts at another. */
    private static final double FOR_EXPIRY = FOR_CHECKOUTS / 2;

    /** These are counted apart from the checkouts, so that neither can shut the other out. */
    private static final double FOR_REFUNDS = 0.08;

    private static final double FOR_RUNS = 0.11;
    private static final double FOR_PAYOUTS = 0.13;

    private static final long HEAP_AGE_MS = 100;

    /** What was admitted in one millisecond. */
    private static final class Admitted {
        final long atMs;
        long bytes;

        Admitted(long atMs) {
            this.atMs = atMs;
        }
    }

    /** The sagas of one kind, with those whose commands have yet to commit. */
    private final class Pool {
        private final LongSupplier committedBytes;
        private final ArrayDeque<Admitted> uncommitted = new ArrayDeque<>();
        private long uncommittedBytes;

        Pool(LongSupplier committedBytes) {
            this.committedBytes = committedBytes;
        }

        boolean isUnder(long limit) {
            return committedBytes.getAsLong() + uncommittedBytes < limit;
        }

        void add(long bytes, long nowMs) {
            if (uncommitted.isEmpty() || uncommitted.getLast().atMs != nowMs) {
                forgetCommitted();
                uncommitted.add(new Admitted(nowMs));
            }
            uncommitted.getLast().bytes += bytes;
            uncommittedBytes += bytes;
        }

        void forgetCommitted() {
            long committedMs = loop.nowMs() - leader.backlogMs();
            while (!uncommitted.isEmpty() && uncommitted.element().atMs < committedMs) {
                uncommittedBytes -= uncommitted.remove().bytes;
            }
        }
    }

    private final Loop loop;
    private final Leader leader;
    private final LongSupplier heap;
    private final Pool checkouts;
    private final Pool transfers;
    private long heapBytes;
    private long heapDueMs = Long.MIN_VALUE;

    /** @param heap see {@link ReplicaHeaps#leastFor} */
    public MemoryRoom(Loop loop, Leader leader, SagaStateMachine sagas, LongSupplier heap) {
        this.loop = loop;
        this.leader = leader;
        this.heap = heap;
        checkouts = new Pool(sagas::mostBytesOfCheckouts);
        transfers = new Pool(sagas::mostBytesOfTransfers);
    }

    public boolean hasRoomFor(Work work) {
        if (loop.recentMs() >= heapDueMs) {
            heapDueMs = loop.recentMs() + HEAP_AGE_MS;
            heapBytes = heap.getAsLong();
        }
        long limit = (long) (shareOf(work) * heapBytes);
        Pool pool = poolOf(work);
        if (!pool.isUnder(limit)) {
            pool.forgetCommitted();
        }
        return pool.isUnder(limit);
    }

    /**
     * A checkout waits for its shopper on disk, and no room is kept for it, since most of a crowd may have walked away. Without room,
     * the news of a return is dropped, and a later read of the gateway finds it.
     */
    public boolean takeForReturnOf(Saga waiting) {
        boolean hasRoom = hasRoomFor(Work.SHOPPER);
        if (hasRoom) {
            take(Work.SHOPPER, waiting.mostBytes());
        }
        return hasRoom;
    }

    /** For work whose command is about to be proposed. */
    void take(Work work, long bytes) {
        poolOf(work).add(bytes, loop.recentMs());
    }

    private Pool poolOf(Work work) {
        return work == Work.REFUND || work == Work.PAYOUT || work == Work.RUN ? transfers : checkouts;
    }

    private static double shareOf(Work work) {
        return switch (work) {
            case CHECKOUT, FAILOVER -> FOR_CHECKOUTS;
            case SHOPPER -> FOR_SHOPPERS;
            case CAPTURE -> FOR_CAPTURES;
            case EXPIRY -> FOR_EXPIRY;
            case CANCEL -> FOR_CANCELS;
            case REFUND -> FOR_REFUNDS;
            case RUN -> FOR_RUNS;
            case PAYOUT -> FOR_PAYOUTS;
        };
    }
}
