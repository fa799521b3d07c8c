package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * The replicated part of one shard's reconciliation: totals, breaks, late facts, and how far its leader has got. The
 * rows that match never come here one by one.
 */
public final class Reconciliation implements Encodable, Orchestrator.Reconciler, Ledger.Reconciler {
    private static final String TOLD_KEY = "!facts-told";

    private final int shard;
    private final ShardHistory history;
    private final Books books;
    private final Breaks breaks;
    private final Failures failures = new Failures(this);
    private final ForgottenPayouts forgottenPayouts = new ForgottenPayouts(this);
    private final UnknownFailures unknownFailures;
    private final Sums atGateway = new Sums();
    private final Sums inLedger = new Sums();
    private final FeedPositions positions = new FeedPositions();

    /** See {@link ReconcileCommand.SaveSeen}. */
    private final FeedPositions seen = new FeedPositions();

    /** By key, the failures that were waiting for their events when a parent gave their checkouts to this shard. */
    private final Map<String, LateFact> inheritedFailures = new TreeMap<>();

    private FeatureLevel level = FeatureLevel.V0_2;
    private boolean needsMending;
    private long matched;
    private long advances;
    private long commandsApplied;
    private int lateFacts;
    private byte[] progress = new byte[0];

    public Reconciliation(int shard, ShardHistory history, Books books) {
        this.shard = shard;
        this.history = history;
        this.books = books;
        breaks = new Breaks(shard, history, books);
        unknownFailures = new UnknownFailures(history, this);
    }

    public Reply apply(ReconcileCommand command, long nowMs) {
        commandsApplied++;
        return switch (command) {
            case ReconcileCommand.Advance advance -> advance(advance, nowMs);
            case ReconcileCommand.TakeBack(Movement fact, OperationRef parent) -> book(fact, parent, nowMs);
            case ReconcileCommand.TakeFailureRow row -> {
                failureRows().note(row);
                yield book(row.failure(), row.parent(), nowMs);
            }
            case ReconcileCommand.Resolve asked ->
                breaks.audited(asked.number(), books.effects(), () -> breaks.resolve(asked, nowMs));
            case ReconcileCommand.Reinstate record -> reinstate(record, nowMs);
            case ReconcileCommand.BookRow(Movement row, int gateway) -> book(row, gateway, nowMs);
            case ReconcileCommand.ResolveUnknown asked ->
                breaks.audited(asked.number(), books.effects(), () -> unknownFailures.resolveUnknown(asked, nowMs));
            case ReconcileCommand.FailedElsewhere(Movement failure) -> {
                unknownFailures.bookedElsewhere(failure, nowMs);
                yield Verdict.OK;
            }
            case ReconcileCommand.PairResolved(int number) -> {
                unknownFailures.pairResolved(requireNonNull(breaks.find(number)), nowMs);
                yield Verdict.OK;
            }
            case ReconcileCommand.Told(int count) -> {
                toldBy(count).forEach(fact -> announceIfWaiting(fact, nowMs));
                inheritedFailures.clear();
                history.append(Stored.LATE_FACT_INDEX, TOLD_KEY, out -> out.number(count));
                yield Verdict.OK;
            }
            case ReconcileCommand.Correct(Correction correction) -> {
                if (books instanceof CheckoutBooks checkouts) {
                    checkouts.shard().correct(correction, nowMs, checkouts.effects());
                }
                yield Verdict.OK;
            }
            case ReconcileCommand.StartSeries(int series) -> {
                breaks.startSeries(series);
                yield Verdict.OK;
            }
            case ReconcileCommand.PostAgain(Break resolved) -> {
                breaks.postAgain(resolved, nowMs);
                yield Verdict.OK;
            }
            case ReconcileCommand.TickRows(List<TickedRows.Tick> ticks) -> {
                new TickedRows(history).add(ticks);
                yield Verdict.OK;
            }
            case ReconcileCommand.TellGatewaysApart(int founded) -> {
                breaks.index().tellGatewaysApart(founded);
                yield Verdict.OK;
            }
            case ReconcileCommand.Mended() -> {
                needsMending = false;
                yield Verdict.OK;
            }
            case ReconcileCommand.SavePosition(int gateway, Position position) -> positions.save(gateway, position);
            case ReconcileCommand.SaveSeen(int gateway, Position position) -> seen.save(gateway, position);
        };
    }

    List<LateFact> toldBy(int count) {
        List<LateFact> told = new ArrayList<>();
        if (failures.mayAwaitSagas()) {
            int from = Math.max(factsTold(), count - ReconcileCommand.Told.FACTS_AT_ONCE);
            told.addAll(lateFacts(from, Math.max(0, count - from)));
            told.removeIf(fact -> !books.ownership().owns(fact.booked().subject()));
        }
        told.addAll(inheritedFailures.values());
        return told;
    }

    /** See {@link UnknownFailures#isUnpaired}. */
    public boolean isUnpaired(Break found) {
        return unknownFailures.isUnpaired(found);
    }

    private Reply reinstate(ReconcileCommand.Reinstate record, long nowMs) {
        if (books instanceof CheckoutBooks(Orchestrator checkouts, Effects effects)) {
            Consumer<Boolean> lateFacts = withoutWins -> record.lateFacts().stream()
                    .filter(each -> !(withoutWins && each.fact().type() == Movement.Type.CHARGEBACK_REVERSAL))
                    .forEach(each -> apply(each, nowMs));
            checkouts
                    .restoration()
                    .reinstate(record.checkout(), record.traces(), record.refunds(), lateFacts, nowMs, effects);
        }
        return Verdict.OK;
    }

    private Reply advance(ReconcileCommand.Advance advance, long nowMs) {
        matched += advance.matched();
        atGateway.add(advance.matchedSums());
        inLedger.add(advance.matchedSums());
        for (Difference reported : advance.found()) {
            boolean isBare =
                    reported.either().type().isFailure() && reported.owner().isEmpty();
            if (isBare && unknownFailures.isBooked(reported)) {
                continue;
            }
            Difference found = failures.unknownIfStray(reported);
            int lastBreak = breaks.count();
            if (found.cause() == Difference.Cause.UNKNOWN_ROW) {
                breaks.add(found, inLedger, nowMs);
            } else if (!keepsDeclines() || !failures.explain(found, nowMs)) {
                raise(found, nowMs);
            }
            if (isBare && breaks.count() > lastBreak) {
                unknownFailures.await(reported.either(), "", breaks.count());
            }
        }
        progress = advance.progress();
        advances++;
        return Verdict.OK;
    }

    void raise(Difference found, long nowMs) {
        count(found.atGateway(), atGateway);
        count(found.inLedger(), inLedger);
        breaks.raise(found, inLedger, nowMs);
    }

    /**
     * Returns whether the failure of this row is booked, as the row before it may just have brought about. If that was with
     * other terms, the difference is a break.
     */
    boolean compareWithBookedFailure(Difference found, long nowMs) {
        Movement row = found.either();
        Movement booked = LateFact.findMovement(history, books.nameOf(found), books.shard());
        if (booked == null || booked.type() != row.type()) {
            return false;
        }
        if (booked.fingerprint() != row.fingerprint()) {
            Difference.Cause cause = Difference.Cause.between(row, booked);
            var both = new Difference(
                    cause, row, booked, found.reference(), found.checkout(), found.seller(), found.gateway());
            // Both totals have the booked failure already.
            both.amounts().forEach(atGateway::add);
            breaks.add(both, inLedger, nowMs);
        }
        return true;
    }

    private static void count(@Nullable Movement side, Sums sums) {
        if (side != null) {
            sums.add(side.currency(), side.net());
        }
    }

    void countOnBothSides(Sums cleared) {
        atGateway.add(cleared);
        inLedger.add(cleared);
    }

    void countOnBothSides(Movement movement) {
        count(movement, atGateway);
        count(movement, inLedger);
    }

    /**
     * The fact's record makes this happen once, and is matched against the feed like any other operation. A failure is
     * saved whether or not it fits. Any other fact that doesn't is left to its row, which waits or becomes a break.
     */
    private Reply book(Movement fact, OperationRef parent, long nowMs) {
        if (keepsDeclines() && fact.type() == Movement.Type.failureOf(parent.kind())) {
            failures.book(new Decline(parent, fact.id(), fact.currency(), fact.amount()), nowMs);
        } else if (isNew(fact, parent) && books.fit(fact, parent) == Books.Fit.NOW) {
            post(fact, parent, nowMs);
        }
        return Verdict.OK;
    }

    boolean keepsDeclines() {
        return books.level().atLeast(FeatureLevel.V0_4);
    }

    /** Books a fact that fits now. */
    void post(Movement fact, OperationRef parent, long nowMs) {
        String seller = books.sellerOf(parent);
        Funding before = books.returnedToSources(parent);
        List<LegShare> legs = books.sharesOf(fact, parent);
        long excess = books.book(fact, parent, nowMs);
        Funding after = books.returnedToSources(parent);
        var shares = new LateFact.Shares(after.beyond(before).plus(before.beyond(after)), legs);
        ShardHistory.Item listed = LateFact.find(history, fact, parent, books.shard());
        boolean mayWait = fact.type().isFailure() && failures.awaitsEndOfSaga(parent);
        if (listed == null) {
            record(fact, parent, seller, books.gatewayOf(parent), mayWait, shares, nowMs);
        } else {
            LateFact unposted = LateFact.read(listed.value());
            boolean isUntold = inheritedFailures.containsKey(listed.key())
                    || (unposted.shard() == shard && unposted.number() > factsTold());
            if (unposted.isSilent() && !(mayWait && isUntold)) {
                announce(listed.key(), unposted.with(shares), seller, nowMs);
            }
        }
        books.doubtOfShares(fact, parent).ifPresent(doubt -> breaks.add(doubt, new Sums(), nowMs));
        if (excess > 0) {
            Movement part = new Movement(fact.id(), fact.type(), fact.currency(), excess, fact.parent());
            Difference.Cause cause = fact.net() < 0 ? Difference.Cause.OVER_REFUNDED : Difference.Cause.DUPLICATE;
            // The totals get the whole fact, so the excess isn't counted apart.
            breaks.add(
                    new Difference(cause, part, null, "", checkoutOf(parent), seller, books.gatewayOf(parent)),
                    new Sums(),
                    nowMs);
        }
    }

    private void announce(String key, LateFact silent, String seller, long nowMs) {
        long position = store(key, silent.announced(seller, nowMs));
        if (silent.shard() == shard && !silent.booked().seller().equals(seller)) {
            history.append(Stored.LATE_FACT_INDEX, numberKey(silent.number()), out -> out.number(position));
        }
    }

    /** At a split, in the parent: the failures whose events still wait. Below V0_5 a child can't take them, so they get their events now. */
    public void handOverFailures(HashSlice given, Encoder out) {
        Predicate<LateFact> isGiven = fact -> given.contains(fact.booked().subject());
        List<LateFact> waiting = keepsDeclines() && failures.mayAwaitSagas()
                ? Stream.concat(inheritedFailures.values().stream(), lateFacts(factsTold(), Integer.MAX_VALUE).stream())
                        .filter(isGiven.and(LateFact::isSilent))
                        .toList()
                : List.of();
        if (level.atLeast(FeatureLevel.V0_5)) {
            out.list(waiting, LateFact::write);
            inheritedFailures.values().removeIf(isGiven);
        } else {
            waiting.forEach(fact -> announceIfWaiting(fact, fact.bookedAtMs()));
        }
    }

    public void takeOverFailures(Decoder in, FeatureLevel written) {
        if (written.atLeast(FeatureLevel.V0_5)) {
            in.list(LateFact::read).forEach(fact -> inheritedFailures.put(fact.key(0, written), fact));
        }
    }

    /** Whether a {@link ReconcileCommand.Told} is due, though this shard may have booked nothing itself. */
    public boolean hasInheritedFailures() {
        return !inheritedFailures.isEmpty();
    }

    private void announceIfWaiting(LateFact fact, long nowMs) {
        String key = fact.key(0, books.level());
        ShardHistory.Item latest = fact.isSilent() ? history.find(key) : null;
        if (latest != null && LateFact.read(latest.value()).isSilent() && failures.deservesEvent(fact)) {
            announce(key, fact, failures.sellerOf(fact), nowMs);
        }
    }

    void record(
            Movement fact,
            OperationRef parent,
            String seller,
            GatewayNumber gateway,
            boolean isSilent,
            LateFact.Shares shares,
            long nowMs) {
        boolean namesTransfer = fact.type().isFailure()
                ? parent.kind() == OperationRef.Kind.PAYOUT || parent.kind() == OperationRef.Kind.REFUND
                : fact.type() == Movement.Type.PAYOUT_RETURN && books.level().atLeast(FeatureLevel.V0_5);
        record(
                new Booked(fact, checkoutOf(parent), seller, gateway),
                0,
                namesTransfer ? parent.part() : "",
                isSilent,
                shares,
                nowMs);
        if (fact.type().isFailure()) {
            OperationName name = OperationName.of(parent, fact.id());
            countFailure(fact, name, gateway, nowMs);
            if (keepsDeclines()) {
                unknownFailures.bookedHere(fact, name, nowMs);
            }
        }
    }

    /** No row will bring it into the totals, unless one has done so as a break. */
    private void countFailure(Movement failure, OperationName name, GatewayNumber gateway, long nowMs) {
        Difference row = keepsDeclines() ? breaks.lackingRecord(failure, name, gateway) : null;
        if (row == null || failures.isSecondRow(row)) {
            countOnBothSides(failure);
        } else {
            raise(
                    new Difference(
                            Difference.Cause.MISSING_AT_GATEWAY,
                            null,
                            failure,
                            "",
                            row.checkout(),
                            row.seller(),
                            row.gateway()),
                    nowMs);
        }
    }

    private static String checkoutOf(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.PAYOUT ? "" : ref.owner();
    }

    private Reply book(Movement row, int gateway, long nowMs) {
        if (row.type().isStandalone()
                && books.level().atLeast(row.type().since())
                && LateFact.find(history, row, gateway, books.level()) == null) {
            EntryKind kind = switch (row.type()) {
                case FEE -> EntryKind.GATEWAY_FEE;
                case FEE_REVERSAL -> EntryKind.GATEWAY_FEE_REVERSED;
                default -> row.net() < 0 ? EntryKind.TRANSFER_TO_BANK : EntryKind.TRANSFER_FROM_BANK;
            };
            GatewayNumber source =
                    books.level().atLeast(FeatureLevel.V0_5) ? GatewayNumber.of(gateway + 1) : GatewayNumber.BY_HASH;
            if (row.amount() != 0) {
                books.post(
                        new Entry(kind, "", row.currency(), Split.whole(Math.abs(row.amount())), "", "", row.id())
                                .at(source),
                        nowMs);
            }
            record(new Booked(row, "", "", source), gateway, "", false, LateFact.Shares.NONE, nowMs);
        }
        return Verdict.OK;
    }

    boolean isNew(Movement fact, OperationRef parent) {
        return books.level().atLeast(fact.type().since())
                && LateFact.find(history, fact, parent, books.shard()) == null;
    }

    private void record(
            Booked fact, int gateway, String transfer, boolean isSilent, LateFact.Shares shares, long nowMs) {
        lateFacts++;
        var listed = new LateFact(
                shard,
                breaks.series(),
                lateFacts,
                fact,
                nowMs,
                transfer,
                isSilent,
                shares.funding(),
                false,
                shares.legs());
        long position = store(listed.newKey(gateway, history, books.shard()), listed);
        history.append(Stored.LATE_FACT_INDEX, numberKey(lateFacts), out -> out.number(position));
    }

    private long store(String key, LateFact listed) {
        Booked fact = listed.booked();
        boolean isHeld = !listed.isSilent()
                && !fact.checkout().isEmpty()
                && books instanceof CheckoutBooks checkouts
                && checkouts
                        .shard()
                        .heldEvents()
                        .holdIfEarly(
                                listed.transfer().isEmpty()
                                        ? fact.checkout()
                                        : Saga.key(fact.checkout(), listed.transfer()),
                                fact.seller(),
                                out -> listed.write(out.text(key)));
        return history.append(Stored.LATE_FACT, key, isHeld ? listed.withEventToFollow() : listed);
    }

    /** Follows {@link pay.tessaly.money.part.Part#upgrade}. */
    public void upgrade(FeatureLevel next) {
        new EarlierFacts(history, books, lateFacts, this::positionOf).upgrade(level, next);
        if (!level.atLeast(FeatureLevel.V0_4) && next.atLeast(FeatureLevel.V0_4)) {
            // The child of a split doesn't count the late facts that it has inherited.
            needsMending = books instanceof CheckoutBooks
                    && (lateFacts > 0
                            || breaks.openCount() > 0
                            || !books.ownership().isWhole());
        }
        level = next;
    }

    /** Whether its leader has yet to look for what earlier releases booked wrongly. */
    public boolean needsMending() {
        return needsMending;
    }

    /** See {@link ReconcileCommand.Told}. */
    public int factsTold() {
        ShardHistory.Item told = history.find(TOLD_KEY);
        return told == null ? 0 : told.value().count();
    }

    private long positionOf(int lateFact) {
        return requireNonNull(history.find(numberKey(lateFact))).value().number();
    }

    /** The last that was saved for a gateway whose feed this shard reads. */
    public Position position(int gateway) {
        return positions.of(gateway);
    }

    public FeedPositions seen() {
        return seen;
    }

    /** Oldest first. */
    public List<LateFact> lateFacts(int afterNumber, int limit) {
        return lateFacts(IntStream.rangeClosed(afterNumber + 1, lateFacts), limit);
    }

    /** Newest first. */
    public List<LateFact> lateFactsBefore(int beforeNumber, int limit) {
        return lateFacts(
                IntStream.iterate(Math.min(beforeNumber - 1, lateFacts), number -> number > 0, number -> number - 1),
                limit);
    }

    private List<LateFact> lateFacts(IntStream numbers, int limit) {
        return numbers.limit(limit)
                .mapToObj(number -> LateFact.listedAs(lateFact(number), books.level()))
                .toList();
    }

    ShardHistory.Item lateFact(int number) {
        return history.read(positionOf(number));
    }

    int lateFactCount() {
        return lateFacts;
    }

    private static String numberKey(int number) {
        return "!fact:" + number;
    }

    public Books books() {
        return books;
    }

    @Override
    public Declines.Booker failures() {
        return failures;
    }

    @Override
    public Ledger.Forgotten forgottenPayouts() {
        return forgottenPayouts;
    }

    public FailureRows failureRows() {
        return new FailureRows(history, books);
    }

    @Override
    public Breaks breaks() {
        return breaks;
    }

    /** The net of the gateway's rows that are matched or booked as breaks. */
    public Sums atGateway() {
        return atGateway;
    }

    /** The net of the shard's own operations that are, with the breaks' entries. */
    public Sums inLedger() {
        return inLedger;
    }

    public long matched() {
        return matched;
    }

    /** How many {@link ReconcileCommand.Advance}s are applied. */
    public long advances() {
        return advances;
    }

    /** It counts from when this replica was loaded, and is no part of the replicated state. */
    public long commandsApplied() {
        return commandsApplied;
    }

    /** What the last {@link ReconcileCommand.Advance} saved, or nothing. */
    public Decoder progress() {
        return new Decoder(progress);
    }

    /** In a child: it goes on from where its parent had got to. */
    public void takeOver(byte[] parentsProgress) {
        progress = parentsProgress;
    }

    @Override
    public void write(Encoder out) {
        breaks.write(out);
        atGateway.write(out);
        inLedger.write(out);
        out.number(matched).number(advances).number(lateFacts).bytes(progress);
        if (level.atLeast(FeatureLevel.V0_3)) {
            positions.write(out);
        }
        if (level.atLeast(FeatureLevel.V0_4)) {
            out.flag(needsMending);
        }
        if (level.atLeast(FeatureLevel.V0_5)) {
            out.list(inheritedFailures.values(), LateFact::write);
        }
        if (level.atLeast(FeatureLevel.V0_7)) {
            seen.write(out);
        }
    }

    public void load(Decoder in) {
        breaks.load(in);
        atGateway.add(Sums.read(in));
        inLedger.add(Sums.read(in));
        matched = in.number();
        advances = in.number();
        lateFacts = in.count();
        progress = in.bytes();
        if (level.atLeast(FeatureLevel.V0_3)) {
            positions.load(in);
        }
        needsMending = level.atLeast(FeatureLevel.V0_4) && in.flag();
        takeOverFailures(in, level);
        if (level.atLeast(FeatureLevel.V0_7)) {
            seen.load(in);
        }
    }
}
