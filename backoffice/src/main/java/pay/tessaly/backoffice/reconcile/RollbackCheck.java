package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.cluster.raft.Consensus;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.FeedPositions;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Position;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.GatewayNumber;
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

    /** About a page of the feed, which is what a restart can be spared. */
    private static final int SEEN_EVERY_ROWS = 10_000;

    private static final int DENIALS = 3;

    private final Continuity continuity;
    private final Leader leader;
    private final Loop loop;
    private final Books books;
    private final Breaks breaks;
    private final FeedPositions seen;
    private final References references;
    private final BooleanSupplier expectsLostRows;
    private final LongSupplier resumedAtMs;

    /** The operations that a lost cluster left pending, and that no restore booked. Their rows become breaks. */
    private final Set<String> ofLostCluster = new HashSet<>();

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
     * @param resumedAtMs when it resumed after a restore that lost history, or 0
     * @param keysLastSince whether a call from this time of day on, if it is made again, is sure to meet its old key
     */
    RollbackCheck(
            Leader leader,
            Loop loop,
            Reconciliation state,
            References references,
            BooleanSupplier expectsLostRows,
            LongSupplier resumedAtMs,
            LongPredicate keysLastSince) {
        this.resumedAtMs = resumedAtMs;
        this.leader = leader;
        continuity = leader.continuity();
        this.loop = loop;
        books = state.books();
        breaks = state.breaks();
        seen = state.seen();
        this.references = references;
        this.expectsLostRows = expectsLostRows;
        continuity.allowRepeats(id -> hasReadLoss
                && undone.size() < MAX_UNDONE
                && !undone.contains(id)
                && keysLastSince.test(continuity.lostSinceMs()));
        if (expectsLostRows.getAsBoolean()) {
            continuity.onCompared(List.of());
        }
    }

    /**
     * Looks every row up, in slices, and then says whether the rows may be taken. Those that prove a loss are left in the feed, so that the
     * next start finds them too.
     */
    void check(FeedCursor cursor, FeedSlice slice, Supplier<Settlements> gateway, Consumer<Boolean> then) {
        List<Settlements.Row> suspects = new ArrayList<>();
        Decoder rows = new Decoder(isOn() ? PackedRows.after(cursor.takenSeq, slice.rows()) : new byte[0]);
        new Slices(loop, leader::later)
                .repeat(
                        () -> rows.remaining() > 0 && isOn(),
                        () -> {
                            Settlements.Row row = PackedRows.Entry.read(rows).unpack();
                            Evicted.interrupts(() -> check(row, cursor.gateway, suspects));
                        },
                        () -> then.accept(passes(cursor, slice, gateway, isOn() ? suspects : List.of())));
    }

    private boolean isOn() {
        return continuity.isWatched() && !expectsLostRows.getAsBoolean();
    }

    private boolean passes(
            FeedCursor cursor, FeedSlice slice, Supplier<Settlements> gateway, List<Settlements.Row> suspects) {
        if (!suspects.isEmpty() && !continuity.isBroken() && !hasLedSinceReading(suspects.getLast())) {
            return false;
        }
        // After a restore, any number of rows may be a lost cluster's, so each is asked about.
        int unasked = resumedAtMs.getAsLong() == 0 ? suspects.size() : 1;
        if (unasked + disowned.size() > FEW_ROWS && !suspects.isEmpty()) {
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

    /**
     * A broken shard takes no rows, but reads on to learn what it has lost. Only with one gateway can it use that. A shard in doubt first
     * checks the rows that it never took, since getting its waiting rows back takes seconds after a busy sale, and proves nothing.
     */
    long readsAfter(FeedCursor cursor) {
        if (continuity.isBroken()) {
            return cursor.gateway == 0 ? Math.max(lossReadUpTo, cursor.fetchedSeq) : cursor.fetchedSeq;
        }
        return isAwaited(cursor.gateway) && cursor.mayCheckAhead
                ? Math.max(Math.max(cursor.checkedSeq, cursor.takenSeq), seenUpTo(cursor))
                : cursor.fetchedSeq;
    }

    private long seenUpTo(FeedCursor cursor) {
        Position saved = seen.of(cursor.gateway);
        return saved.feed().equals(cursor.feed) ? saved.seq() : 0;
    }

    void saveSeen(List<FeedCursor> cursors, Consumer<ReconcileCommand> propose) {
        for (FeedCursor cursor : cursors) {
            if (cursor.takenSeq >= cursor.proposedSeenSeq + SEEN_EVERY_ROWS
                    && continuity.isAssured()
                    && books.level().atLeast(FeatureLevel.V0_7)) {
                cursor.proposedSeenSeq = cursor.takenSeq;
                propose.accept(new ReconcileCommand.SaveSeen(
                        cursor.gateway, Position.atStartOf(cursor.feed).plus(cursor.takenSeq, new Sums())));
            }
        }
    }

    /** Takes a slice that has passed, and that lies ahead of the rows that the shard has fetched. */
    void onCheckedAhead(FeedCursor cursor, FeedSlice slice, long askedMs) {
        boolean isAtEnd = slice.endAgeMs() != FeedSlice.NOT_AT_END;
        if (slice.feed().equals(cursor.feed)) {
            cursor.checkedSeq = Math.max(cursor.checkedSeq, slice.lastSeq());
            cursor.checkedMs = isAtEnd ? askedMs - slice.endAgeMs() : cursor.checkedMs;
        }
        cursor.mayCheckAhead &= slice.problem().isEmpty()
                && (slice.feed().equals(cursor.feed) || (slice.feed().isEmpty() && !isAtEnd));
    }

    private void check(Settlements.Row row, int gateway, List<Settlements.Row> suspects) {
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
                && !ofLostCluster.contains(row.movement().id())
                && books.neverMeant(ref)
                && !isOfKnownLoss(row, ref, gateway)) {
            suspects.add(row);
        }
    }

    /** A restore can't book a pending refund whose sale it has lost, and its row may come days later. The sale's own row is a break already. */
    private boolean isOfKnownLoss(Settlements.Row row, OperationRef ref, int gateway) {
        return row.type() == Movement.Type.REFUND
                && books.shard().find(ref.owner()) == null
                && breaks.index().hasCaptureOf(row.movement(), ref.owner(), GatewayNumber.of(gateway + 1));
    }

    private void confirm(Settlements.Row row, Settlements gateway) {
        if (isConfirming) {
            return;
        }
        isConfirming = true;
        String operation = row.movement().id();
        gateway.readOperation(
                operation,
                shown -> {
                    isConfirming = false;
                    if (shown == null || shown.reference().isEmpty()) {
                        disowned.merge(operation, 1, Integer::sum);
                    } else if (shown.createdAtMs() < resumedAtMs.getAsLong()) {
                        ofLostCluster.add(operation);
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

    /** Callers are waiting while the verdict is imminent, and refused after that. */
    long adjust(long pauseMs, FeedCursor cursor) {
        if (hasReadLoss && continuity.isBroken()) {
            return STUCK_POLL_MS;
        }
        boolean isHurried = continuity.isImminent() || (isAwaited(cursor.gateway) && cursor.problem.isEmpty());
        return isHurried ? Math.min(pauseMs, HURRIED_POLL_MS) : pauseMs;
    }

    boolean isAwaited(int gateway) {
        return !continuity.isAssured() && !continuity.isBroken() && !continuity.hasMatched(gateway);
    }

    /** @param cursors one for each gateway, in the roster's order */
    void report(List<FeedCursor> cursors, IntFunction<String> gatewayNames) {
        if (!continuity.isAssured() && expectsLostRows.getAsBoolean()) {
            // A peer's word can raise the doubt after this leader has started, and no row would be checked for it.
            continuity.onCompared(List.of());
        } else if (!continuity.isAssured() && !cursors.isEmpty()) {
            continuity.onCompared(cursors.stream()
                    .map(cursor -> new Continuity.Match(
                            gatewayNames.apply(cursor.gateway), Math.max(cursor.completeMs, cursor.checkedMs)))
                    .toList());
        }
    }
}
