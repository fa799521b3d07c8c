package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.extension.CopiedPositions;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.checkout.EndedLeg;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;

/**
 * Matches one shard's rows against its history, in the leader's memory. A row and a record that agree cancel out.
 * What is left is a break only on proof:
 *
 * <ul>
 *   <li>A row, if its saga is final and scanned, or doesn't exist. An intent commits before its call is sent, so a
 *       saga that is unknown after its row was read never made that call.
 *   <li>A record, if every feed was read to its end well after the record was made. No outage can bring that about.
 * </ul>
 *
 * A leader that is deposed may judge by old state, but can't commit what it finds.
 */
final class Matching {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** How long a row may take to show in the feed. If it takes longer, its break resolves itself. */
    private static final long FEED_GRACE_MS = 10_000;

    /** Only saves work: most sagas end within this time of their first capture. */
    private static final long STRAGGLE_AFTER_MS = 5000;

    private static final long ROUND_MS = 1000;
    private static final int MAX_MARKS = 32;

    /** When one side is this far ahead, it waits for the other. */
    private static final int MAX_WAITING_RECORDS = 20_000;

    private static final int MAX_WAITING_ROWS = 200_000;
    private static final int MAX_FINDINGS = 1000;
    private static final int RECORDS_PER_TURN = 400;
    private static final int STRAGGLERS_PER_TURN = 2000;

    /** A failure's row also comes to the shard of its id, which needn't be the one that books it. */
    interface OtherShards {
        /** Whether the operation is of this shard's kind and range. Within that, its own log says what it owns. */
        boolean isInRange(OperationRef ref);

        /** Hands a failure to the shard that books it. Call it until it returns that this is done. */
        boolean forward(ReconcileCommand.TakeBack failure);
    }

    /** Where the history ended at some time. */
    private record Mark(long atMs, long end) {}

    private final ShardHistory history;
    private final Books books;
    private final References references;
    private final Consumer<ReconcileCommand> lateFacts;
    private final OtherShards others;
    private final List<FeedCursor> cursors;
    private final MatchKeys keys;
    private final WaitingRows rows;
    private final Long2LongOpenHashMap recordAtByFingerprint = new Long2LongOpenHashMap();
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private long scanned;

    private long matched;
    private Sums matchedSums = new Sums();
    private List<Difference> found = new ArrayList<>();
    private boolean changed;

    private long roundDueMs = Long.MIN_VALUE;
    private int leftInRound;
    private long roundCoversMs = NEVER;
    private long rowsJudgedMs = NEVER;
    private long recordsJudgedMs = NEVER;

    Matching(
            ShardHistory history,
            Reconciliation state,
            References references,
            int gateways,
            Consumer<ReconcileCommand> lateFacts,
            OtherShards others,
            long nowMs) {
        this.history = history;
        this.books = state.books();
        this.references = references;
        this.lateFacts = lateFacts;
        this.others = others;
        keys = new MatchKeys(references, gateways, books);
        rows = new WaitingRows(keys);
        cursors = IntStream.range(0, gateways).mapToObj(FeedCursor::new).toList();
        Decoder progress = state.progress();
        if (progress.remaining() > 0) {
            load(progress, nowMs);
        }
    }

    List<FeedCursor> cursors() {
        return cursors;
    }

    void forEachWaitingRow(Consumer<Settlements.Row> action) {
        rows.forEach(action);
    }

    boolean wantsRows() {
        return rows.size() < MAX_WAITING_ROWS
                || recordAtByFingerprint.size() >= MAX_WAITING_RECORDS
                || !isFetchingNewRows();
    }

    private boolean isFetchingNewRows() {
        return cursors.stream().allMatch(cursor -> cursor.fetchedSeq >= cursor.takenSeq);
    }

    /** @param askedMs when the slice was asked for */
    void take(FeedCursor cursor, FeedSlice slice, long askedMs, long nowMs) {
        if (!slice.feed().isEmpty() && !slice.feed().equals(cursor.feed)) {
            cursor.feed = slice.feed();
            changed = true;
            if (cursor.takenSeq > 0) {
                rows.leaveFeed(cursor.gateway);
                cursor.takenSeq = 0;
                cursor.fetchedSeq = 0;
                return;
            }
        }
        rows.add(
                cursor,
                slice.rows(),
                fingerprint -> recordAtByFingerprint.remove(fingerprint) != 0,
                this::countRow,
                nowMs,
                history.end());
        changed |= rows.giveUpInherited(cursor.gateway, slice.lastSeq());
        changed |= slice.lastSeq() > cursor.fetchedSeq;
        cursor.fetchedSeq = slice.lastSeq();
        cursor.takenSeq = Math.max(cursor.takenSeq, slice.lastSeq());
        if (slice.endAgeMs() != FeedSlice.NOT_AT_END) {
            cursor.completeMs = Math.max(cursor.completeMs, askedMs - slice.endAgeMs());
        }
    }

    private void countRow(Decoder row) {
        row.number();
        count(Movement.read(row));
    }

    private void count(Movement movement) {
        matched++;
        matchedSums.add(movement.currency(), movement.net());
        changed = true;
    }

    /** Does a millisecond or two of work. Returns whether more is ready. */
    boolean work(long nowMs) {
        boolean moreRecords = scan();
        if (leftInRound == 0 && nowMs >= roundDueMs && found.size() < MAX_FINDINGS) {
            startRound(nowMs);
        }
        for (int left = STRAGGLERS_PER_TURN; left > 0 && canJudge(); left--, leftInRound--) {
            rows.judgeNext(straggler -> judge(straggler, nowMs));
        }
        if (leftInRound == 0) {
            rowsJudgedMs = roundCoversMs;
        }
        return moreRecords || canJudge();
    }

    private boolean canJudge() {
        return leftInRound > 0 && found.size() < MAX_FINDINGS;
    }

    private boolean scan() {
        if (!canScan()) {
            return false;
        }
        int[] left = {RECORDS_PER_TURN};
        long end = history.end();
        boolean valid = history.scan(scanned, item -> {
            Booked.forEachIn(item, booked -> onRecord(booked, item));
            scanned = item.next();
            return --left[0] > 0;
        });
        Invariant.check(valid, "reconciliation's position is one in the history");
        if (left[0] > 0) {
            scanned = end;
        }
        return canScan();
    }

    private boolean canScan() {
        return scanned < history.end() && recordAtByFingerprint.size() < MAX_WAITING_RECORDS;
    }

    private void onRecord(Booked booked, ShardHistory.Item record) {
        if (!isOwn(booked)) {
            return;
        }
        Movement movement = booked.movement();
        long fingerprint = keys.of(booked, record.key());
        if (rows.match(fingerprint)) {
            count(movement);
        } else {
            recordAtByFingerprint.put(fingerprint, record.position());
            changed = true;
        }
    }

    private boolean isOwn(Booked booked) {
        return books.ownership().owns(booked.subject());
    }

    private void startRound(long nowMs) {
        roundDueMs = nowMs + ROUND_MS;
        long completeMs = completeMs();
        if (marks.size() < MAX_MARKS) {
            marks.add(new Mark(nowMs, history.end()));
        }
        // Rows go first if they can, so that one with a wrong amount isn't at first taken for missing.
        judgeRecords(recordAtByFingerprint.size() < MAX_WAITING_RECORDS ? rowsJudgedMs : completeMs);
        rows.age(nowMs - STRAGGLE_AFTER_MS, scanned);
        leftInRound = rows.queuedStragglers();
        roundCoversMs = Math.min(completeMs, rows.agedUpToMs());
    }

    /** When every feed was last read to its end. */
    private long completeMs() {
        return cursors.stream().mapToLong(cursor -> cursor.completeMs).min().orElseThrow();
    }

    private void judgeRecords(long completeMs) {
        long provenBefore = marks.stream()
                .filter(mark -> mark.atMs + FEED_GRACE_MS <= completeMs)
                .mapToLong(Mark::end)
                .max()
                .orElse(0);
        long firstWaiting = scanned;
        for (var each = recordAtByFingerprint.long2LongEntrySet().fastIterator(); each.hasNext(); ) {
            Long2LongMap.Entry waiting = each.next();
            long fingerprint = waiting.getLongKey();
            if (waiting.getLongValue() < provenBefore && found.size() < MAX_FINDINGS) {
                Booked own = Booked.allOf(history.read(waiting.getLongValue())).stream()
                        .filter(booked -> MatchKeys.isOf(booked.movement(), fingerprint))
                        .findFirst()
                        .orElseThrow();
                found.add(new Difference(
                        Difference.Cause.MISSING_AT_GATEWAY, null, own.movement(), "", own.checkout(), own.seller()));
                each.remove();
            } else {
                firstWaiting = Math.min(firstWaiting, waiting.getLongValue());
            }
        }
        while (!marks.isEmpty() && marks.getFirst().end <= firstWaiting) {
            recordsJudgedMs = marks.remove().atMs;
        }
    }

    /** Returns whether the row is a break. Otherwise it is in flight, and waits on. */
    private boolean judge(WaitingRows.Straggler straggler, long nowMs) {
        if (straggler.recordAt >= scanned) {
            return false;
        }
        Settlements.Row row = straggler.row;
        Movement movement = row.movement();
        if (!books.level().atLeast(movement.type().rowSince())) {
            return false;
        }
        OperationRef ref = movement.type().isStandalone() ? null : references.parse(row.reference());
        if (ref != null
                && movement.type().isFailure()
                && !(others.isInRange(ref) && books.ownership().owns(ref.owner()))) {
            return forward(straggler, new ReconcileCommand.TakeBack(movement, ref));
        }
        if (!books.ownership().owns(ref == null ? movement.id() : ref.owner())) {
            // Around a split both shards are sent the row, and the other one judges it.
            return true;
        }
        if (movement.type().isFailure()) {
            return judgeFailure(straggler, ref, nowMs);
        }
        Step step = movement.type().isUnknown() && ref != null ? books.stepOf(ref) : null;
        if (step != null && step.isOpen()) {
            // Only a row that waits keeps its call from being taken for one that made nothing.
            return false;
        }
        if (movement.type().isLateFact()) {
            return judgeLateFact(straggler, ref);
        }
        if (ref == null) {
            return report(row, null, List.of());
        }
        String sagaKey = ref.kind() == OperationRef.Kind.REFUND || ref.kind() == OperationRef.Kind.PAYOUT
                ? Saga.key(ref.owner(), ref.part())
                : ref.owner();
        ShardHistory.Item endedLeg =
                ref.kind() == OperationRef.Kind.CAPTURE ? history.find(EndedLeg.key(ref.owner(), ref.part())) : null;
        if (endedLeg != null) {
            return reportOnceScanned(straggler, ref, endedLeg);
        }
        if (books.isOpen(sagaKey)) {
            return false;
        }
        ShardHistory.Item record = history.find(sagaKey);
        return record == null ? report(row, ref, List.of()) : reportOnceScanned(straggler, ref, record);
    }

    /** The row may have got its reference in this reading of the feed, and not in the one that its owner had. */
    private boolean forward(WaitingRows.Straggler straggler, ReconcileCommand.TakeBack failure) {
        boolean isTaken = others.forward(failure);
        changed |= isTaken;
        if (!isTaken) {
            leaveOpen(straggler);
        }
        return isTaken;
    }

    /** Unlike a saga's own row, a late fact doesn't wait for its saga to end. */
    private boolean judgeLateFact(WaitingRows.Straggler straggler, @Nullable OperationRef ref) {
        Movement fact = straggler.row.movement();
        int gateway = keys.gatewayOf(straggler.row);
        ShardHistory.Item record = fact.type().isStandalone()
                ? LateFact.find(history, fact, gateway, books.level())
                : fact.type().isUnknown() ? null : findLateFact(fact, ref);
        if (record != null) {
            return reportOnceScanned(straggler, ref, record);
        }
        Books.Fit fit =
                fact.type().isStandalone() ? Books.Fit.NOW : ref == null ? Books.Fit.NEVER : books.fit(fact, ref);
        if (fit == Books.Fit.NOW) {
            book(
                    straggler,
                    ref == null
                            ? new ReconcileCommand.BookRow(fact, gateway)
                            : new ReconcileCommand.TakeBack(fact, ref));
        }
        return fit == Books.Fit.NEVER && !awaitsChargeback(fact) && report(straggler.row, ref, List.of());
    }

    private ShardHistory.@Nullable Item findLateFact(Movement about, @Nullable OperationRef ref) {
        return LateFact.find(history, about.id(), ref == null ? "" : ref.owner(), books.level());
    }

    private boolean judgeFailure(WaitingRows.Straggler straggler, @Nullable OperationRef ref, long nowMs) {
        Settlements.Row row = straggler.row;
        return switch (ref == null
                ? FailureRow.withoutStep(row, rows)
                : FailureRow.judge(row, ref, books, history, rows)) {
            case NEWS -> {
                book(straggler, new ReconcileCommand.TakeBack(row.movement(), requireNonNull(ref)));
                yield false;
            }
            case WAITING -> false;
            case DONE -> {
                changed = true;
                yield true;
            }
            case ALONE -> {
                // If so many rows wait that no more are fetched, the feed's end is never reached.
                boolean isDue = wantsRows()
                        ? completeMs() >= straggler.sinceMs + FEED_GRACE_MS
                        : nowMs >= straggler.sinceMs + STRAGGLE_AFTER_MS;
                if (!isDue) {
                    leaveOpen(straggler);
                }
                yield isDue && report(row, ref, List.of());
            }
            case BREAK -> report(row, ref, List.of());
        };
    }

    private void book(WaitingRows.Straggler straggler, ReconcileCommand fact) {
        lateFacts.accept(fact);
        leaveOpen(straggler);
    }

    /** A row has no verdict yet, so this round speaks only for the time before it was in the feed. */
    private void leaveOpen(WaitingRows.Straggler straggler) {
        roundCoversMs = Math.min(roundCoversMs, Math.max(rowsJudgedMs, straggler.afterMs));
    }

    /** Below V0_4 a won dispute fits only once its chargeback is booked, and the two may have been read together. */
    private boolean awaitsChargeback(Movement fact) {
        return fact.type() == Movement.Type.CHARGEBACK_REVERSAL
                && rows.hasStraggler(other -> other.type() == Movement.Type.CHARGEBACK
                        && other.parent().equals(fact.parent()));
    }

    private boolean reportOnceScanned(
            WaitingRows.Straggler straggler, @Nullable OperationRef ref, ShardHistory.Item record) {
        straggler.recordAt = record.position();
        return record.position() < scanned && report(straggler.row, ref, Booked.allOf(record));
    }

    /** @param own all that the shard has on record under the row's reference, for any of its saga's steps */
    private boolean report(Settlements.Row row, @Nullable OperationRef ref, List<Booked> own) {
        Movement movement = row.movement();
        String checkout = ref == null || ref.kind() == OperationRef.Kind.PAYOUT ? "" : ref.owner();
        String seller = switch (ref == null ? OperationRef.Kind.VOID : ref.kind()) {
            case CAPTURE, REVERSAL -> requireNonNull(ref).part();
            case PAYOUT -> requireNonNull(ref).owner();
            case REFUND -> own.isEmpty() ? "" : own.getFirst().seller();
            case AUTHORIZATION, VOID -> "";
        };
        Difference.Cause cause =
                movement.type().isUnknown() ? Difference.Cause.UNKNOWN_ROW : Difference.Cause.MISSING_IN_LEDGER;
        if (!movement.type().isLateFact() && findLateFact(movement, ref) != null) {
            // Its failure is booked, so the shard knows the operation even if its saga no longer has it.
            cause = Difference.Cause.DUPLICATE;
        }
        Movement other = null;
        for (Booked booked : own) {
            Movement candidate = booked.movement();
            if (candidate.id().equals(movement.id()) && takeRecord(candidate, keys.gatewayOf(row))) {
                cause = Difference.Cause.between(movement, candidate);
                other = candidate;
                break;
            }
            if (candidate.type() == movement.type() && booked.seller().equals(seller)) {
                cause = Difference.Cause.DUPLICATE;
            }
        }
        found.add(new Difference(cause, movement, other, row.reference(), checkout, seller));
        return true;
    }

    /** One that has waited since before V0_4 is under its bare fingerprint. */
    private boolean takeRecord(Movement own, int gateway) {
        return recordAtByFingerprint.remove(own.fingerprint() + gateway) != 0
                || recordAtByFingerprint.remove(own.fingerprint()) != 0;
    }

    /** Every row and record from before this time is matched, found to be a break, or in flight. */
    long judgedUpToMs() {
        return Math.min(rowsJudgedMs, recordsJudgedMs);
    }

    int waiting() {
        return rows.size() + recordAtByFingerprint.size();
    }

    boolean hasScannedAll() {
        return scanned == history.end();
    }

    boolean hasFindings() {
        return !found.isEmpty();
    }

    boolean hasChanged() {
        return changed || hasFindings();
    }

    /** Hands over all that is new, with the progress from which another leader would carry on to the same result. */
    ReconcileCommand.Advance advance(long nowMs) {
        Encoder out = new Encoder().number(scanned).number(recordAtByFingerprint.size());
        Long2LongMaps.fastForEach(
                recordAtByFingerprint, each -> out.number(each.getLongKey()).number(scanned - each.getLongValue()));
        rows.save(out, nowMs);
        out.list(cursors, (cursor, to) -> to.text(cursor.feed).number(cursor.takenSeq));
        var advance = new ReconcileCommand.Advance(matched, matchedSums, found, out.toBytes());
        matched = 0;
        matchedSums = new Sums();
        found = new ArrayList<>();
        changed = false;
        return advance;
    }

    private void load(Decoder in, long nowMs) {
        scanned = in.number();
        for (int left = in.count(); left > 0; left--) {
            long fingerprint = in.number();
            long position = scanned - in.number();
            if (books.ownership().isWhole()
                    || Booked.allOf(history.read(position)).stream().allMatch(this::isOwn)) {
                recordAtByFingerprint.put(fingerprint, position);
            }
        }
        rows.load(in, nowMs);
        for (FeedCursor cursor : cursors.subList(0, Math.min(in.count(), cursors.size()))) {
            cursor.feed = in.text();
            cursor.takenSeq = in.number();
            cursor.fetchedSeq = rows.resumeAfter(cursor.gateway, cursor.takenSeq);
        }
    }

    /** A parent's progress as its child's. Of the records that wait, it keeps those that the child has. */
    static byte[] translate(Decoder progress, CopiedPositions positions) {
        if (progress.remaining() == 0) {
            return new byte[0];
        }
        record Waiting(long fingerprint, long position) {}
        long scanned = progress.number();
        long ownScanned = positions.firstFrom(scanned);
        List<Waiting> latestFirst =
                new ArrayList<>(progress.list(in -> new Waiting(in.number(), scanned - in.number())));
        latestFirst.sort(Comparator.comparingLong(Waiting::position).reversed());
        List<Waiting> own = latestFirst.stream()
                .map(each -> new Waiting(each.fingerprint, positions.of(each.position)))
                .filter(each -> each.position != CopiedPositions.NOT_COPIED)
                .toList();
        Encoder out = new Encoder()
                .number(ownScanned)
                .list(own, (each, to) -> to.number(each.fingerprint).number(ownScanned - each.position));
        progress.copyRest(out);
        return out.toBytes();
    }
}
