package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.OperationRef;

/**
 * Settles a shard's {@link Continuity} by the gateways' feeds, which don't go back with the disks. An intent commits before its call
 * is sent. So a row of this cluster's own, for a call that the shard never meant to make, proves that the shard has lost commits.
 */
final class RollbackCheck {
    private static final long HURRIED_POLL_MS = 50;
    private static final long STUCK_POLL_MS = 2000;
    private static final int MAX_UNDONE = 100_000;

    /** So few may be an adapter's mistakes, and count only if the gateway shows their operations. */
    private static final int FEW_ROWS = 3;

    private static final int DENIALS = 3;

    private final Continuity continuity;
    private final Leader leader;
    private final Loop loop;
    private final Books books;
    private final References references;
    private final BooleanSupplier expectsLostRows;

    /** The checkouts that have more than captures, or whose capture was asked for in a lost write. A repeat of one would meet its old successes, and pass for a sale. */
    private final Set<String> undone = new HashSet<>();

    /** How often the gateway has said that it has no such operation. */
    private final Map<String, Integer> disowned = new HashMap<>();

    private final Map<String, Long> suspectedMs = new HashMap<>();
    private boolean isConfirming;
    private long lossReadUpTo;
    private boolean hasReadLoss;

    /**
     * @param expectsLostRows whether the cluster is recovering from a restore, which deals with such rows itself
     * @param keysLastSince whether a call from this time of day on, if it is made again, is sure to meet its old key
     */
    RollbackCheck(
            Leader leader,
            Loop loop,
            Books books,
            References references,
            BooleanSupplier expectsLostRows,
            LongPredicate keysLastSince) {
        this.leader = leader;
        continuity = leader.continuity();
        this.loop = loop;
        this.books = books;
        this.references = references;
        this.expectsLostRows = expectsLostRows;
        continuity.allowRepeats(id -> hasReadLoss
                && undone.size() < MAX_UNDONE
                && !undone.contains(id)
                && keysLastSince.test(continuity.lostSinceMs()));
        if (expectsLostRows.getAsBoolean()) {
            continuity.onMatched(Long.MAX_VALUE);
        }
    }

    /** Whether the rows may be taken. Those that prove a loss are left in the feed, so that the next start finds them too. */
    boolean passes(FeedCursor cursor, FeedSlice slice, Supplier<Settlements> gateway) {
        List<Settlements.Row> suspects = new ArrayList<>();
        if (continuity.isWatched() && !expectsLostRows.getAsBoolean()) {
            new PackedRows(PackedRows.after(cursor.takenSeq, slice.rows()))
                    .forEach(entry -> Evicted.interrupts(() -> check(entry.unpack(), suspects)));
        }
        if (!suspects.isEmpty() && !continuity.isBroken() && !hasLedSinceReading(suspects.getLast())) {
            return false;
        }
        if (suspects.size() + disowned.size() > FEW_ROWS && !suspects.isEmpty()) {
            refuteBy(suspects.getFirst());
        } else if (!suspects.isEmpty() && !continuity.isBroken()) {
            confirm(suspects.getFirst(), gateway.get());
        }
        if (continuity.isBroken() && cursor.gateway == 0) {
            lossReadUpTo = Math.max(lossReadUpTo, slice.lastSeq());
            hasReadLoss |= slice.endAgeMs() != FeedSlice.NOT_AT_END;
        }
        return suspects.isEmpty() && !continuity.isBroken();
    }

    /** A leader that was deposed unawares lacks its successor's payments. This lease rests on a round that left after the row came. */
    private boolean hasLedSinceReading(Settlements.Row row) {
        long readMs = suspectedMs.computeIfAbsent(row.reference(), _ -> loop.nowMs());
        return loop.nowMs() - readMs >= Consensus.LEASE_MS && leader.holdsLeaseForNewWork();
    }

    /** A broken shard takes no rows, but reads on to learn what it has lost. Only with one gateway can it use that. */
    long readsAfter(FeedCursor cursor) {
        return continuity.isBroken() && cursor.gateway == 0
                ? Math.max(lossReadUpTo, cursor.fetchedSeq)
                : cursor.fetchedSeq;
    }

    private void check(Settlements.Row row, List<Settlements.Row> suspects) {
        OperationRef ref = references.parse(row.reference());
        if (ref != null
                && books.ownership().owns(ref.owner())
                && (row.type() != Movement.Type.CAPTURE || books.isUnaskedCapture(ref))
                && undone.size() < MAX_UNDONE) {
            undone.add(ref.owner());
        }
        if (ref != null
                && !row.type().isLateFact()
                && books.ownership().owns(ref.owner())
                && suspects.size() <= FEW_ROWS
                && disowned.getOrDefault(row.movement().id(), 0) < DENIALS
                && books.neverMeant(ref)) {
            suspects.add(row);
        }
    }

    private void confirm(Settlements.Row row, Settlements gateway) {
        if (isConfirming) {
            return;
        }
        isConfirming = true;
        String operation = row.movement().id();
        gateway.readReference(
                operation,
                reference -> {
                    isConfirming = false;
                    if (reference.isEmpty()) {
                        disowned.merge(operation, 1, Integer::sum);
                    } else if (continuity.isWatched()) {
                        refuteBy(row);
                    }
                },
                () -> isConfirming = false);
    }

    private void refuteBy(Settlements.Row row) {
        OperationRef ref = requireNonNull(references.parse(row.reference()));
        continuity.refute("a gateway has settled " + references.reference(ref) + ", of which the shard knows nothing");
    }

    /** Callers are waiting while the verdict is imminent. */
    long adjust(long pauseMs) {
        if (hasReadLoss && continuity.isBroken()) {
            return STUCK_POLL_MS;
        }
        return continuity.isImminent() ? Math.min(pauseMs, HURRIED_POLL_MS) : pauseMs;
    }

    void onTaken(List<FeedCursor> cursors) {
        if (!continuity.isAssured()) {
            cursors.stream().mapToLong(cursor -> cursor.completeMs).min().ifPresent(continuity::onMatched);
        }
    }
}
