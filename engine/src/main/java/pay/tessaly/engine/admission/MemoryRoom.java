package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ReplicaHeaps;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Keeps a shard's open sagas within the heap of each of its replicas. A saga counts for the {@linkplain Saga#mostBytes most that it will
 * take}, so one that is in memory never has to wait for more. The shares leave nearly half of a node's heap for its logs, its calls, a shard
 * that is being loaded, and the collector.
 *
 * <p>A gateway that is down keeps its sagas in memory for as long as that lasts. So a part of each limit is set aside for each of the
 * other gateways, whose work goes on within it.
 */
public final class MemoryRoom {
    /** New checkouts stop first, then the captures and expiry of holds, then shoppers who are back from 3-D Secure, and last cancels. */
    private static final double FOR_CHECKOUTS = 0.25;

    private static final double FOR_CAPTURES = 0.29;
    private static final double FOR_SHOPPERS = 0.31;
    private static final double FOR_CANCELS = 0.33;

    /** Of each of those limits, the gateways have this much for their own, in equal parts. */
    private static final double OWN_PARTS = 0.25;

    /** The most that those whose time is up may take, in equal parts for the gateways. The rest is left for clients. */
    private static final double FOR_ENDING = FOR_CHECKOUTS / 2;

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

        boolean hasRoom(long limit) {
            if (!isUnder(limit)) {
                forgetCommitted();
            }
            return isUnder(limit);
        }

        long lessUncommitted(long limit) {
            forgetCommitted();
            return Math.max(0, limit - uncommittedBytes);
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

    /** Checkouts, or refunds and payouts. */
    private final class Kind {
        private final SagaBytes bytes;
        final Pool all;

        /** By place. Its uncommitted work is that which was admitted once the common room was full. */
        private final List<Pool> ownParts = new ArrayList<>();

        /** The least that it has had since the term began or the heap last shrank. So much may be due to a larger limit. */
        long inheritedBytes;

        Kind(SagaBytes bytes) {
            this.bytes = bytes;
            all = new Pool(bytes::all);
        }

        void noteInherited(boolean hasShrunk) {
            inheritedBytes = hasShrunk ? bytes.all() : Math.min(inheritedBytes, bytes.all());
        }

        Pool ownPartAt(int place) {
            while (ownParts.size() <= place) {
                int next = ownParts.size();
                ownParts.add(new Pool(() -> bytes.at(next)));
            }
            return ownParts.get(place);
        }
    }

    private final Loop loop;
    private final Leader leader;
    private final LongSupplier heap;
    private final Kind checkouts;
    private final Kind transfers;
    private final Supplier<List<GatewayBudget>> gatewaysNow;

    private List<GatewayBudget> gateways = List.of();
    private long heapBytes = Long.MAX_VALUE;
    private long heapDueMs = Long.MIN_VALUE;

    /**
     * @param heap see {@link ReplicaHeaps#leastFor}
     * @param gateways all of them, by place
     */
    public MemoryRoom(
            Loop loop,
            Leader leader,
            SagaStateMachine sagas,
            LongSupplier heap,
            Supplier<List<GatewayBudget>> gateways) {
        this.loop = loop;
        this.leader = leader;
        this.heap = heap;
        gatewaysNow = gateways;
        checkouts = new Kind(sagas.bytesOfCheckouts());
        transfers = new Kind(sagas.bytesOfTransfers());
    }

    /** @param gateway null if the work may go to any */
    boolean hasRoomFor(Work work, @Nullable GatewayBudget gateway) {
        refresh();
        if (poolOf(work).hasRoom(commonLimit(work))) {
            return true;
        }
        Pool own = ownPart(work, gateway);
        return own != null && own.hasRoom(ownLimit(work));
    }

    /** Whether checkouts, or refunds, have half of what new ones may fill. */
    public boolean isHalfFull() {
        refresh();
        return !checkouts.all.hasRoom(commonLimit(Work.CHECKOUT) / 2)
                || !transfers.all.hasRoom(commonLimit(Work.REFUND) / 2);
    }

    /** For a command that wakes checkouts at this gateway. It is applied later, so it must take its limits along. */
    public SagaBytes.Limits limitsFor(Work work, int place) {
        refresh();
        return new SagaBytes.Limits(
                checkouts.all.lessUncommitted(commonLimit(work)),
                checkouts.ownPartAt(place).lessUncommitted(ownLimit(work)));
    }

    /** What the checkouts of one gateway may take while they are being timed out. */
    public long bytesForEnding() {
        refresh();
        return (long) (FOR_ENDING * heapBytes / gateways.size());
    }

    /** For a command that may bring a parked checkout into memory, and asks for nothing else. Returns whether it had room. */
    public boolean takeToWake(Work work, int bytes, GatewayBudget gateway) {
        boolean hasRoom = hasRoomFor(work, gateway);
        if (hasRoom) {
            take(work, bytes, gateway);
        }
        return hasRoom;
    }

    /** For work that has room, and whose command is about to be proposed. */
    void take(Work work, long bytes, GatewayBudget gateway) {
        Pool own = poolOf(work).isUnder(commonLimit(work)) ? null : ownPart(work, gateway);
        if (own != null) {
            own.add(bytes, loop.recentMs());
        }
        poolOf(work).add(bytes, loop.recentMs());
    }

    private void refresh() {
        if (loop.recentMs() >= heapDueMs) {
            heapDueMs = loop.recentMs() + HEAP_AGE_MS;
            long formerBytes = heapBytes;
            heapBytes = heap.getAsLong();
            checkouts.noteInherited(heapBytes < formerBytes);
            transfers.noteInherited(heapBytes < formerBytes);
            gateways = gatewaysNow.get();
        }
    }

    private long commonLimit(Work work) {
        return (long) (shareOf(work) * heapBytes) - setAside(work);
    }

    /**
     * The parts add up to no more than the last limit, unless sagas change gateways and so free their parts, which must not go on without end.
     * But a gateway keeps its part beside what another has from a larger limit.
     */
    private long ownLimit(Work work) {
        Kind kind = kindOf(work);
        Work last = kind == checkouts ? Work.CANCEL : work == Work.RUN ? Work.PAYOUT : work;
        long mostBytes = Math.max(commonLimit(last), kind.inheritedBytes) + setAside(last);
        return kind.all.hasRoom(mostBytes) ? ownBytes(work) : 0;
    }

    /** For all gateways but one. */
    private long setAside(Work work) {
        return (gateways.size() - 1) * ownBytes(work);
    }

    private long ownBytes(Work work) {
        return gateways.size() == 1 ? 0 : (long) (OWN_PARTS * shareOf(work) * heapBytes / gateways.size());
    }

    private @Nullable Pool ownPart(Work work, @Nullable GatewayBudget gateway) {
        int place = gateway == null ? -1 : gateways.indexOf(gateway);
        return place < 0 ? null : kindOf(work).ownPartAt(place);
    }

    private Pool poolOf(Work work) {
        return kindOf(work).all;
    }

    private Kind kindOf(Work work) {
        return work == Work.REFUND || work == Work.PAYOUT || work == Work.RUN ? transfers : checkouts;
    }

    private static double shareOf(Work work) {
        return switch (work) {
            case CHECKOUT, FAILOVER -> FOR_CHECKOUTS;
            case SHOPPER -> FOR_SHOPPERS;
            case CAPTURE, EXPIRY -> FOR_CAPTURES;
            case CANCEL -> FOR_CANCELS;
            case REFUND -> FOR_REFUNDS;
            case RUN -> FOR_RUNS;
            case PAYOUT -> FOR_PAYOUTS;
        };
    }
}
