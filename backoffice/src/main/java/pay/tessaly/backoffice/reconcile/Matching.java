package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.EndedLeg;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.reconcile.TickedRows;
import pay.tessaly.money.saga.OperationName;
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
 *   <li>A record, if its gateway's feed was read to its end well after the record was made. No outage can bring that about.
 * </ul>
 *
 * A leader that is deposed may judge by old state, but can't commit what it finds.
 *
 * <p>Each side has room for only so many, and then waits for the other. Both can be full at once: of the rows of sagas that stay
 * open, or of the records of a gateway whose feed is down. So when many rows wait, those that agree with the shard's own
 * operations are {@link pay.tessaly.money.reconcile.TickedRows ticked off} in the history, and the feed is read on.
 */
final class Matching {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** How long a row may take to show in the feed. If it takes longer, its break resolves itself. */
    private static final long FEED_GRACE_MS = 10_000;

    /** Only saves work: most sagas end within this time of their first capture. */
    private static final long STRAGGLE_AFTER_MS = 5000;

    private static final long ROUND_MS = 1000;
    private static final int STRAGGLERS_PER_TURN = 2000;
    private static final int NEW_STRAGGLERS_PER_ROUND = 30_000;

    /** With more stragglers than this, each is ticked off if it can be. */
    private static final int CROWD = 20_000;

    /** With more than this, those are that have waited long enough to be saved whole. */
    private static final int FEW = 1000;

    /** A round that has booked so many fees and transfers waits while the outbox has so many entries. Checkouts need the rest of it. */
    private static final int MANY_ENTRIES = 4000;

    private final ShardHistory history;
    private final Books books;
    private final Reconciliation state;
    private final References references;
    private final Proposals proposals;
    private final OtherShards others;
    private final List<FeedCursor> cursors = new ArrayList<>();
    private final MatchKeys keys;
    private final WaitingRows rows;
    private final WaitingRecords records;
    private final RowTicker ticker;

    private Consumer<OperationRef> onOpenSaga = _ -> {};
    private long turnMs;
    private long straggleAfterMs = STRAGGLE_AFTER_MS;
    private long matched;
    private Sums matchedSums = new Sums();
    private List<Difference> found = new ArrayList<>();
    private boolean changed;

    private long roundDueMs = Long.MIN_VALUE;
    private int leftInRound;
    private int bookedInRound;

    /** This round ticks off the rows that came by this time. */
    private long ticksUpToMs = NEVER;

    /** How many rows of this round can only wait for the scan. */
    private int heldByScan;

    /**
     * Such rows fill the room, while the scan waits for rows that are further on. They are then reported without it. A break that
     * comes too early so closes by itself when its record is given up.
     */
    private boolean isDeadlocked;

    Matching(
            ShardHistory history,
            Reconciliation state,
            References references,
            int founded,
            Consumer<ReconcileCommand> propose,
            OtherShards others,
            Sideline sideline,
            long nowMs) {
        this.history = history;
        this.books = state.books();
        this.state = state;
        this.references = references;
        proposals = new Proposals(state, propose);
        this.others = others;
        keys = new MatchKeys(references, founded, books);
        rows = new WaitingRows(keys);
        records = new WaitingRecords(history, keys, sideline);
        ticker = new RowTicker(new TickedRows(history), proposals);
        follow(founded);
        Decoder progress = state.progress();
        if (progress.remaining() > 0) {
            load(progress, nowMs);
        }
    }

    /** From now on it reads the feeds of this many gateways at least. */
    void follow(int gateways) {
        while (cursors.size() < gateways) {
            cursors.add(new FeedCursor(cursors.size()));
        }
    }

    /**
     * No saga ends in a standby, and its promotion waits for the verdicts, so each row is judged at once.
     *
     * @param listener gets each row that is found waiting for its open saga
     */
    void standBy(Consumer<OperationRef> listener) {
        straggleAfterMs = 0;
        onOpenSaga = listener;
    }

    List<FeedCursor> cursors() {
        return cursors;
    }

    /** Includes every waiting row of this checkout or seller whose call may still be open. */
    List<Settlements.Row> rowsOf(String owner) {
        return rows.of(owner);
    }

    /** Until rows can be ticked off, only more rows can free a scan that is stuck, and none can while a feed is down. */
    boolean wantsRows(FeedCursor cursor) {
        if (records.mayHaveOthers()) {
            return false;
        }
        return !rows.isFull()
                || (!canTick()
                        && records.isFull()
                        && (!cursor.problem.isEmpty() || cursors.stream().allMatch(each -> each.problem.isEmpty())));
    }

    private boolean canTick() {
        return books.level().atLeast(FeatureLevel.V0_5);
    }

    /** @param askedMs when the slice was asked for */
    void take(FeedCursor cursor, FeedSlice slice, long askedMs, long nowMs) {
        if (!slice.feed().isEmpty() && !slice.feed().equals(cursor.feed)) {
            if (cursor.takenSeq > 0 && !rows.leaveFeed(cursor.gateway)) {
                return;
            }
            cursor.feed = slice.feed();
            changed = true;
            if (cursor.takenSeq > 0) {
                cursor.takenSeq = 0;
                cursor.fetchedSeq = 0;
                return;
            }
        }
        rows.add(cursor, slice.rows(), records::match, this::countRow, nowMs, history.end());
        changed |= rows.giveUpInherited(cursor.gateway, slice.lastSeq());
        changed |= slice.lastSeq() > cursor.fetchedSeq;
        cursor.fetchedSeq = slice.lastSeq();
        cursor.takenSeq = Math.max(cursor.takenSeq, slice.lastSeq());
        if (slice.endAgeMs() != FeedSlice.NOT_AT_END) {
            cursor.completeMs = Math.max(cursor.completeMs, askedMs - slice.endAgeMs());
        }
    }

    private void countRow(Decoder row) {
        matched++;
        Movement.addNet(Settlements.Row.movementIn(row), matchedSums);
        changed = true;
    }

    /** Does a millisecond or two of work. Returns whether more is ready. */
    boolean work(long nowMs) {
        turnMs = nowMs;
        boolean moreRecords = records.scan(this::onRecord);
        if (leftInRound == 0 && nowMs >= roundDueMs && hasRoomToJudge()) {
            startRound(nowMs);
        }
        for (int left = STRAGGLERS_PER_TURN; left > 0 && canJudge(); left--, leftInRound--) {
            rows.judgeNext(this::judgeOnceFetched);
        }
        ticker.endTurn();
        if (leftInRound == 0) {
            cursors.forEach(cursor -> cursor.judgedMs = cursor.roundCoversMs);
        }
        return moreRecords || canJudge();
    }

    private boolean canJudge() {
        return leftInRound > 0 && hasRoomToJudge() && !awaitsCommits();
    }

    /** Findings leave with the next progress. While that is too large to save, the rows must still be ticked off. */
    private boolean hasRoomToJudge() {
        return found.size() < FindingLimit.in(history) || !canAdvance();
    }

    /** Whether a round goes on as soon as what it has proposed is applied and posted. */
    boolean awaitsCommits() {
        return leftInRound > 0
                && (!proposals.hasRoom()
                        || (bookedInRound >= MANY_ENTRIES
                                && books instanceof CheckoutBooks checkouts
                                && checkouts.shard().outbox().size() >= MANY_ENTRIES));
    }

    private boolean onRecord(Booked booked, long key) {
        boolean hasRow = ticker.seqOf(booked.subject(), key) != RowTicker.NOT_TICKED || rows.match(key);
        if (hasRow) {
            matched++;
            matchedSums.add(booked.currency(), booked.type().net(booked.amount()));
        }
        changed = true;
        return hasRow;
    }

    private void startRound(long nowMs) {
        roundDueMs = nowMs + ROUND_MS;
        records.mark(nowMs);
        // Rows go first if they can, so that one with a wrong amount isn't at first taken for missing.
        long[] madeByMs = cursors.stream()
                .mapToLong(cursor -> (records.isFull() ? cursor.completeMs : cursor.judgedMs) - FEED_GRACE_MS)
                .toArray();
        if (!books.level().atLeast(FeatureLevel.V0_4)) {
            // Any feed's row may then match a record.
            Arrays.fill(madeByMs, Arrays.stream(madeByMs).min().orElseThrow());
        }
        for (Booked own : records.takeMadeBy(madeByMs, FindingLimit.in(history) - found.size())) {
            found.add(new Difference(
                    Difference.Cause.MISSING_AT_GATEWAY,
                    null,
                    own.movement(),
                    "",
                    own.checkout(),
                    own.seller(),
                    own.gateway()));
        }
        ageRows(nowMs);
        isDeadlocked = canTick() && records.isFull() && heldByScan > WaitingRows.MAX_ROWS / 2;
        if (!canTick() || rows.stragglers() <= FEW) {
            ticksUpToMs = NEVER;
        } else {
            ticksUpToMs = rows.stragglers() > CROWD ? nowMs : nowMs - WaitingRows.PARK_AFTER_MS;
        }
        heldByScan = 0;
        bookedInRound = 0;
        leftInRound = rows.queuedStragglers();
        long agedUpToMs = rows.agedUpToMs();
        cursors.forEach(cursor -> cursor.roundCoversMs = Math.min(cursor.completeMs, agedUpToMs));
    }

    /** Rows don't wait for a scan that has stopped, and not at all once they have stopped the feed too. */
    private void ageRows(long nowMs) {
        rows.repackIfFull();
        boolean isScanStuck = canTick() && records.isFull();
        rows.age(
                isScanStuck && rows.isFull() ? nowMs : nowMs - straggleAfterMs,
                isScanStuck ? Long.MAX_VALUE : records.scanned(),
                NEW_STRAGGLERS_PER_ROUND);
    }

    /** When every feed was last read to its end. */
    private long completeMs() {
        return cursors.stream().mapToLong(cursor -> cursor.completeMs).min().orElseThrow();
    }

    private boolean judgeOnceFetched(WaitingRows.Straggler straggler) {
        try {
            return judge(straggler);
        } catch (Evicted _) {
            leaveOpen(straggler);
            return false;
        }
    }

    /** Returns whether the row is dealt with. Otherwise it is in flight, and waits on. */
    private boolean judge(WaitingRows.Straggler straggler) {
        if (ticker.mayHaveTicks()
                && ticker.seqOf(keys.subjectOf(straggler.row), straggler.key) == straggler.row.seq()) {
            changed = true;
            return true;
        }
        if (straggler.recordAt >= records.scanned()
                && (!isDueForTick(straggler) || (straggler.cannotBeTicked && awaitsScan()))) {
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
            return forward(straggler, ref);
        }
        if (!books.ownership().owns(ref == null ? movement.id() : ref.owner())) {
            // Around a split both shards are sent the row, and the other one judges it.
            return true;
        }
        if (movement.type().isFailure()) {
            return judgeFailure(straggler, ref);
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
            return report(straggler, null, List.of());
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
            if (straggleAfterMs > 0
                    && books instanceof CheckoutBooks checkouts
                    && checkouts.waitsWithout(ref, movement.id())) {
                return report(straggler, ref, List.of());
            }
            onOpenSaga.accept(ref);
            if (isDueForTick(straggler) && books instanceof CheckoutBooks checkouts) {
                tick(straggler, sagaKey, action -> {
                    if (checkouts.shard().find(sagaKey) instanceof Checkout open) {
                        Booked.forEachIn(open, action);
                    }
                });
            }
            return false;
        }
        ShardHistory.Item record = history.find(sagaKey);
        return record == null ? report(straggler, ref, List.of()) : reportOnceScanned(straggler, ref, record);
    }

    private boolean isDueForTick(WaitingRows.Straggler straggler) {
        return straggler.sinceMs <= ticksUpToMs;
    }

    /**
     * Proposes to tick the row off, if the scan is sure to come upon an operation that agrees with it. Returns whether it has.
     *
     * @param toBeScanned lists what the record with this key will show the scan
     */
    private boolean tick(WaitingRows.Straggler straggler, String recordKey, Consumer<Consumer<Booked>> toBeScanned) {
        String subject = keys.subjectOf(straggler.row);
        Booked own = ticker.operationsOf(recordKey, toBeScanned)
                .get(straggler.row.movement().id());
        return own != null
                && own.subject().equals(subject)
                && keys.of(own, recordKey) == straggler.key
                && rows.isFirst(straggler)
                && ticker.tick(new TickedRows.Tick(subject, straggler.key, straggler.row.seq()));
    }

    /** The row may have got its reference in this reading of the feed, and not in the one that its owner had. */
    private boolean forward(WaitingRows.Straggler straggler, OperationRef ref) {
        boolean isTaken = others.forward(FailureRow.commandFor(straggler.row, ref, state.failureRows()), ref);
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
                : fact.type().isUnknown() ? null : LateFact.find(history, fact, ref, books.shard());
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
        return fit == Books.Fit.NEVER && !rows.hasChargebackOf(fact) && report(straggler, ref, List.of());
    }

    private boolean judgeFailure(WaitingRows.Straggler straggler, @Nullable OperationRef ref) {
        Settlements.Row row = straggler.row;
        return switch (ref == null
                ? FailureRow.withoutOwner(row, rows, state.breaks())
                : FailureRow.judge(row, ref, books, history, rows)) {
            case NEWS -> {
                book(straggler, FailureRow.commandFor(row, requireNonNull(ref), state.failureRows()));
                yield false;
            }
            case WAITING -> false;
            case DONE -> {
                changed = true;
                yield true;
            }
            case ALONE -> isOverdue(straggler, straggler.sinceMs) && report(straggler, ref, List.of());
            case DUPLICATE -> reportAs(Difference.Cause.DUPLICATE, straggler, ref);
            case BREAK -> report(straggler, ref, List.of());
        };
    }

    /** Whether another row, which the gateway should have had at this time, would have come by now. */
    private boolean isOverdue(WaitingRows.Straggler straggler, long dueMs) {
        // If so many rows wait that no more are fetched, the feed's end is never reached.
        boolean isOverdue = cursors.stream().anyMatch(this::wantsRows)
                ? completeMs() >= dueMs + FEED_GRACE_MS
                : turnMs >= dueMs + STRAGGLE_AFTER_MS;
        if (!isOverdue) {
            leaveOpen(straggler);
        }
        return isOverdue;
    }

    private void book(WaitingRows.Straggler straggler, ReconcileCommand fact) {
        proposals.propose(fact, 1);
        bookedInRound += fact instanceof ReconcileCommand.BookRow ? 1 : 0;
        leaveOpen(straggler);
    }

    /** A row has no verdict yet, so this round speaks only for the time before it was in the feed. */
    private void leaveOpen(WaitingRows.Straggler straggler) {
        for (FeedCursor cursor : cursors) {
            cursor.roundCoversMs = Math.min(cursor.roundCoversMs, Math.max(cursor.judgedMs, straggler.afterMs));
        }
    }

    private boolean reportOnceScanned(
            WaitingRows.Straggler straggler, @Nullable OperationRef ref, ShardHistory.Item record) {
        straggler.recordAt = record.position();
        if (record.position() >= records.scanned()) {
            if (isDueForTick(straggler) && !straggler.cannotBeTicked) {
                straggler.cannotBeTicked = !tick(straggler, record.key(), action -> Booked.forEachIn(record, action));
            }
            if (!straggler.cannotBeTicked || awaitsScan()) {
                return false;
            }
        }
        return report(straggler, ref, Booked.allOf(history.read(record.position())));
    }

    /** For a row that nothing but the scan can take further. */
    private boolean awaitsScan() {
        heldByScan++;
        return !isDeadlocked;
    }

    /** @param own all that the shard has on record under the row's reference, for any of its saga's steps */
    private boolean report(WaitingRows.Straggler straggler, @Nullable OperationRef ref, List<Booked> own) {
        if (found.size() >= FindingLimit.in(history) || (straggler.historyEnd > records.scanned() && awaitsScan())) {
            leaveOpen(straggler);
            return false;
        }
        Settlements.Row row = straggler.row;
        if (ref != null && state.failureRows().isLackingFor(row.movement(), ref)) {
            straggler.declinedMs = Math.min(straggler.declinedMs, turnMs);
            return isOverdue(straggler, straggler.declinedMs)
                    && !rows.has(row.with(row.movement().failure(), row.gateway()))
                    && reportAs(Difference.Cause.DECLINED_BUT_SETTLED, straggler, ref);
        }
        boolean hasFailed = !row.movement().type().isLateFact()
                && LateFact.find(history, OperationName.of(ref, row.movement().id()), books.shard()) != null;
        found.add(UnmatchedRow.differenceOf(
                row, ref, hasFailed, own, waiting -> records.take(waiting, keys.gatewayOf(row))));
        return true;
    }

    private boolean reportAs(Difference.Cause cause, WaitingRows.Straggler straggler, @Nullable OperationRef ref) {
        return found.add(UnmatchedRow.differenceOf(straggler.row, ref, false, List.of(), _ -> false)
                .because(cause));
    }

    /** Every row and record from before this time is matched, found to be a break, or in flight. */
    long judgedUpToMs() {
        return cursors.stream().mapToLong(cursor -> cursor.judgedMs).reduce(records.judgedUpToMs(), Math::min);
    }

    int waiting() {
        return rows.size() + records.size();
    }

    boolean hasScannedAll() {
        return records.scanned() == history.end();
    }

    List<Difference> findings() {
        return found;
    }

    boolean hasChanged() {
        return changed || !found.isEmpty();
    }

    /** Whether the progress fits into a command. If not, matching goes on until it does. */
    boolean canAdvance() {
        return rows.canSave();
    }

    /** Hands over all that is new, with the progress from which another leader would carry on to the same result. */
    ReconcileCommand.Advance advance(long nowMs) {
        Encoder out = new Encoder();
        records.save(out);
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
        records.load(in);
        rows.load(in, nowMs);
        int saved = in.count();
        follow(saved);
        for (FeedCursor cursor : cursors.subList(0, saved)) {
            cursor.feed = in.text();
            cursor.takenSeq = in.number();
            cursor.fetchedSeq = rows.resumeAfter(cursor.gateway, cursor.takenSeq);
        }
    }
}
