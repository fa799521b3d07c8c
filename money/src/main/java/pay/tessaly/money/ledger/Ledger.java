package pay.tessaly.money.ledger;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.Payer;
import pay.tessaly.money.finance.Reserves;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.PendingFunds;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Sagas;
import pay.tessaly.money.saga.SpoiledKeys;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** One ledger shard: the journal, balances and payouts of a range of sellers. It sums to zero on its own. */
public final class Ledger implements SagaStateMachine, Part, Payer {
    private final ShardHistory history;
    private final Journal journal;
    private final Sagas<Payout> payouts;
    private final Finance finance;
    private final PendingFunds pending;
    private final Declines declines;
    private final SpoiledKeys spoiledKeys = new SpoiledKeys();
    private FeatureLevel level = FeatureLevel.V0_2;

    /** For each checkout shard, the number of the last outbox entry that is posted. */
    private final Map<Integer, Long> postedUpTo = new TreeMap<>();

    private final Supplier<? extends Reconciler> reconciler;
    private final OldPayouts.Returns oldReturns;

    /** See {@link OldPayouts#areIndexed}. Since V0_7. */
    boolean hasIndexedOldPayouts;

    /** Knows the payouts that the gateway has paid and this shard lacks. */
    public interface Forgotten {
        /** The id of the break that shows it paid. However that was resolved, the money has left. */
        @Nullable
        String breakOf(String payoutKey);

        /** Books the payout as the gateway has it, if it is one of these. */
        @Nullable
        Reply adopt(LedgerCommand.PayOut asked, long nowMs, Effects effects);
    }

    /** What the payouts need of the shard's reconciliation. */
    public interface Reconciler {
        Declines.Booker failures();

        Forgotten forgottenPayouts();
    }

    /** @param reconciler is asked only once the shard runs, since it is made after the ledger */
    public Ledger(
            ShardHistory history,
            int accountsInMemory,
            Supplier<? extends Reconciler> reconciler,
            OldPayouts.Returns oldReturns) {
        this.oldReturns = oldReturns;
        this.reconciler = reconciler;
        this.history = history;
        journal = new Journal(history, accountsInMemory);
        payouts = new Sagas<>(history, Stored.PAYOUT, Payout::read);
        finance = new Finance(history, this::level, journal, this);
        pending = new PendingFunds(history, journal, reserves()::noteRelease);
        declines = new Declines(history, this::level, () -> reconciler.get().failures());
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        return switch (LedgerCommand.read(command)) {
            case LedgerCommand.Post post -> post(post, nowMs);
            case LedgerCommand.OfFinance asked -> finance.apply(asked.command(), nowMs, effects);
            case LedgerCommand.PayOut payOut -> payOut(payOut, true, nowMs, effects);
            case LedgerCommand.BookPayOut(LedgerCommand.PayOut asked, String paidAs) ->
                lostPayouts().book(asked, paidAs, nowMs, effects);
            case LedgerCommand.TryPayOut(LedgerCommand.PayOut asked) -> payOut(asked, false, nowMs, effects);
            case LedgerCommand.KeySpoiled(OperationRef ref, long leftMs) -> spoiledKeys.add(ref, leftMs, nowMs);
            case LedgerCommand.Settle(Outcome outcome) -> settle(outcome, nowMs, effects);
            case LedgerCommand.WithBank(OperationRef ref) -> {
                Payout payout = payouts.findOpen(Saga.key(ref.owner(), ref.part()));
                if (payout != null) {
                    payout.markWithBank();
                    finance.sweeps().noteIfWithBank(payout);
                }
                yield Verdict.OK;
            }
            case LedgerCommand.SetDestination asked -> destinations().set(asked, nowMs, effects);
            case LedgerCommand.Close(long beforeMs) -> {
                journal.closeBefore(Math.min(beforeMs, nowMs));
                yield Verdict.OK;
            }
            case LedgerCommand.Release(String checkout, String seller, long placedAtMs) -> {
                Reply funds = pending.release(new LegId(checkout, seller), placedAtMs, nowMs, effects);
                reserves().holdReleased(nowMs);
                yield funds;
            }
            case LedgerCommand.IndexOldPayouts() -> {
                oldPayouts().step();
                yield Verdict.OK;
            }
            case LedgerCommand.ReleaseDue(int limit) -> {
                pending.releaseDue(nowMs, limit);
                reserves().holdReleased(nowMs);
                yield Verdict.OK;
            }
        };
    }

    /** The number of the last entry that it has from the checkout shard with this index. */
    public long postedUpTo(int source) {
        return postedUpTo.getOrDefault(source, 0L);
    }

    public LedgerMark mark() {
        return new LedgerMark(history.end(), new TreeMap<>(postedUpTo));
    }

    /** Entries arrive at least once. The mark moves in the same commit as their postings, which makes that once. */
    private Reply post(LedgerCommand.Post post, long nowMs) {
        // What a source knows to be posted is past the mark only if a loss of data was accepted.
        long mark = Math.max(postedUpTo.getOrDefault(post.source(), 0L), post.posted());
        long number = post.after();
        journal.balances().prefetch(post.entries());
        for (Entry entry : post.entries()) {
            number++;
            if (number == mark + 1) {
                if (reserves().concern(entry)) {
                    reserves().post(entry, pending, nowMs, () -> post(entry, nowMs));
                } else {
                    post(entry, nowMs);
                }
                mark = number;
            }
        }
        postedUpTo.put(post.source(), mark);
        long upTo = mark;
        List<Funds> released = pending.untoldBefore(post.entries());
        return Reply.of(out -> {
            out.number(upTo);
            if (!released.isEmpty()) {
                out.list(released, Funds::write);
            }
        });
    }

    private void post(Entry entry, long nowMs) {
        pending.post(journal.gatewayFunds().named(entry.placedAt(0)), entry.placedAtMs(), nowMs);
    }

    Reserves reserves() {
        return finance.risk().reserves();
    }

    Reply payOut(LedgerCommand.PayOut asked, boolean mayFail, long nowMs, Effects effects) {
        Payout known = payouts.find(Saga.key(asked.seller(), asked.id()));
        if (known != null) {
            GatewayNumber wanted = asked.origin().gateway();
            boolean isElsewhere =
                    wanted.isRecorded() && known.gateway().isRecorded() && !wanted.equals(known.gateway());
            return known.amount() == asked.amount() && known.currency().equals(asked.currency()) && !isElsewhere
                    ? known
                    : Verdict.ID_REUSED;
        }
        Reply adopted =
                !mayFail && level.atLeast(FeatureLevel.V0_3) ? forgotten().adopt(asked, nowMs, effects) : null;
        if (adopted != null) {
            return adopted;
        }
        Payout payout = begin(asked, nowMs, effects);
        // A refusal or a failure would be a lie if it was paid before a restore.
        String breakId =
                payout == null || payout.isFinal() ? forgotten().breakOf(Saga.key(asked.seller(), asked.id())) : null;
        if (breakId != null) {
            return out -> out.choice(Verdict.ALREADY_PAID).text(breakId);
        }
        if (payout == null) {
            return mayFail ? Verdict.SPREAD_OVER_GATEWAYS : Verdict.WOULD_FAIL;
        }
        if (!payout.isFinal()) {
            finance.sweeps().follow(payout);
        }
        return payout.isFinal() && !mayFail ? Verdict.WOULD_FAIL : save(asked, payout, effects);
    }

    /** Whether a {@link LedgerCommand.TryPayOut} would book this payout from its row, and send nothing. */
    public boolean hasForgotten(String payoutKey) {
        return level.atLeast(FeatureLevel.V0_3) && forgotten().breakOf(payoutKey) != null;
    }

    Forgotten forgotten() {
        return reconciler.get().forgottenPayouts();
    }

    public LostPayouts lostPayouts() {
        return new LostPayouts(this, payouts);
    }

    @Override
    public boolean isUsed(String payoutKey) {
        return payouts.find(payoutKey) != null;
    }

    @Override
    public Payout start(String seller, String id, String currency, Draw draw, long nowMs, Effects effects) {
        var asked = new LedgerCommand.PayOut(
                seller, id, currency, draw.amount(), Origin.UNKNOWN.at(draw.gateway()), Holdings.NONE);
        return save(asked, requireNonNull(begin(asked, nowMs, effects)), effects);
    }

    /** Null if only several gateways together have the amount, or the shard's allowance lacks it. */
    private @Nullable Payout begin(LedgerCommand.PayOut asked, long nowMs, Effects effects) {
        Payout payout = create(asked, nowMs);
        Holdings elsewhere = finance.knowsGateways() ? fundsBeside(asked) : Holdings.NONE;
        boolean onHold = finance.holds().stop(asked.seller());
        if (!onHold
                && elsewhere.gateways() > 0
                && !level.atLeast(FeatureLevel.V0_6)
                && finance.sweeps().needsLaterParts(asked.seller(), asked.currency(), asked.amount())) {
            return null;
        }
        SellerTerms terms = finance.risk().termsOf(asked.seller());
        if (!onHold && finance.risk().isBlocked(asked.seller(), terms)) {
            payout.failInDebt();
            return payout;
        }
        return payout.start(journal, onHold, terms.keepIn(asked.currency()), elsewhere, effects) ? payout : null;
    }

    /** What a run has set aside for the same seller is this payout's to take. */
    private Holdings fundsBeside(LedgerCommand.PayOut asked) {
        Holdings funds = asked.elsewhere();
        if (funds.gateways() > 0 && level.atLeast(FeatureLevel.V0_7)) {
            return funds.freeing(finance.sweeps().partsOf(asked.seller(), asked.currency()));
        }
        if (funds.gateways() > 0 && level.atLeast(FeatureLevel.V0_6)) {
            for (Draw part : finance.sweeps().partsOf(asked.seller(), asked.currency())) {
                funds = funds.plus(part.place(), part.amount());
            }
        }
        return funds;
    }

    /** The gateway that this payout would go to now. */
    public GatewayNumber gatewayFor(LedgerCommand.PayOut asked) {
        return asked.elsewhere().gateways() == 0
                        || journal.sellerTotals(asked.seller(), asked.currency())
                                        .balance(Account.PAYABLE)
                                        .signum()
                                <= 0
                ? asked.origin().gateway()
                : journal.gatewaysFor(asked.seller(), asked.currency(), asked.amount(), fundsBeside(asked))
                        .fewestDraws()
                        .getFirst()
                        .gateway();
    }

    Payout create(LedgerCommand.PayOut asked, long nowMs) {
        var payout = new Payout(
                asked.seller(),
                asked.id(),
                asked.currency(),
                asked.amount(),
                asked.origin().readableAt(level),
                nowMs);
        payout.sendTo(destinations().accountOf(asked.seller()));
        return payout;
    }

    Payout save(LedgerCommand.PayOut asked, Payout payout, Effects effects) {
        payouts.add(payout, effects);
        payoutsOf(asked.seller()).add(out -> out.text(asked.id()));
        return payout;
    }

    private Reply settle(Outcome outcome, long nowMs, Effects effects) {
        Payout payout =
                payouts.findOpen(Saga.key(outcome.ref().owner(), outcome.ref().part()));
        if (payout != null) {
            settle(payout, judge(outcome, payout, nowMs), nowMs, effects);
        }
        return Verdict.OK;
    }

    void settle(Payout payout, Outcome outcome, long nowMs, Effects effects) {
        reserves().noteCredit(outcome.ref().owner(), payout.currency(), nowMs);
        if (payout.settle(outcome, journal, nowMs, effects)) {
            markIfFinished(payout, nowMs);
            effects.settled(outcome.ref());
            payouts.changed(payout, effects);
            finance.sweeps().settled(payout, nowMs, effects);
            reserves().catchUp(outcome.ref().owner(), payout.currency(), nowMs);
        }
    }

    private Outcome judge(Outcome outcome, Payout payout, long nowMs) {
        return level.atLeast(FeatureLevel.V0_4)
                ? declines.judge(outcome, payout.step(), payout.currency(), payout.amount(), nowMs)
                : outcome;
    }

    public Declines declines() {
        return declines;
    }

    void markIfFinished(Payout payout, long nowMs) {
        if (payout.isFinal() && level.atLeast(FeatureLevel.V0_3)) {
            payout.markFinished(nowMs);
            index(payout.step().operation(), payout.key());
        }
    }

    /** Lets the payout be found by the gateway's id of it, or of a return of it. */
    public void index(String operation, String payoutKey) {
        if (!operation.isEmpty() && level.atLeast(FeatureLevel.V0_5)) {
            payoutsWith(operation).add(out -> out.text(payoutKey));
        }
    }

    /** Their keys. Two gateways may give the same id. */
    public Trail payoutsWith(String operation) {
        return Trail.named(history, "op:" + operation);
    }

    public Destinations destinations() {
        // The backup's open payouts had ended by the time of a change that a restore has lost.
        return new Destinations(
                history,
                seller -> !finance.restore().isBeforeResume()
                        && payouts.open().stream()
                                .anyMatch(each -> Saga.ownerOf(each.key()).equals(seller)));
    }

    public OldPayouts oldPayouts() {
        return new OldPayouts(history, this, oldReturns);
    }

    public RunReturns runReturns() {
        return new RunReturns(history, this);
    }

    /** One that names a key was a client's, and only took the id. */
    public boolean isMadeByRun(String payoutKey) {
        return !Run.ofPayout(Saga.idOf(payoutKey)).isEmpty()
                && find(payoutKey) instanceof Payout payout
                && payout.act().requester().key().isEmpty()
                && !finance.sweeps().tookItsId(payoutKey);
    }

    /** The ids of a seller's payouts. */
    public Trail payoutsOf(String seller) {
        return Trail.named(history, "p:" + seller);
    }

    public PendingFunds pending() {
        return pending;
    }

    public Finance finance() {
        return finance;
    }

    /** For a return that release 0.2 booked. Its amount goes beside the payout, whose new record would be a second event. */
    public void noteFirstReturn(String payoutOperation, long amount) {
        history.append(Stored.LATE_FACT_INDEX, returnKey(payoutOperation), out -> out.number(amount));
    }

    /** The payout, with all that has come back of it. */
    public @Nullable Payout findWithReturns(String key) {
        Payout payout = payouts.find(key);
        if (payout != null && payout.lacksReturnedAmount()) {
            ShardHistory.Item noted = history.find(returnKey(payout.step().operation()));
            if (noted != null) {
                payout.setFirstReturn(noted.value().number());
            }
        }
        return payout;
    }

    private static String returnKey(String payoutOperation) {
        return "!returned:" + payoutOperation;
    }

    public void markReturned(String key, long amount, long nowMs) {
        Payout payout = requireNonNull(findWithReturns(key));
        if (level.atLeast(FeatureLevel.V0_7)) {
            runReturns().add(payout, amount, payout.returnedAmount() == 0);
        }
        if (level.atLeast(FeatureLevel.V0_3)) {
            payout.addReturn(amount, nowMs);
        } else {
            payout.markReturned();
        }
        payouts.changed(payout, Effects.NONE);
    }

    @Override
    public List<Payout> openPayouts() {
        return payouts.open();
    }

    public boolean isOpen(String key) {
        return payouts.isOpen(key);
    }

    public Journal journal() {
        return journal;
    }

    @Override
    public SagaBytes bytesOfTransfers() {
        return payouts.bytes();
    }

    @Override
    public SpoiledKeys spoiledKeys() {
        return spoiledKeys;
    }

    @Override
    public FeatureLevel level() {
        return level;
    }

    @Override
    public void upgrade(FeatureLevel next) {
        level = next;
        journal.upgrade(next);
        pending.upgrade(next);
    }

    @Override
    public @Nullable Saga find(String key) {
        return payouts.find(key);
    }

    @Override
    public Reply show(String key) {
        return payouts.show(key);
    }

    @Override
    public List<String> openKeys() {
        return payouts.due(Long.MAX_VALUE);
    }

    @Override
    public void forEachOpenSaga(Consumer<Saga> action) {
        payouts.open().forEach(action);
    }

    @Override
    public PartTag tag() {
        return PartTag.SAGAS;
    }

    @Override
    public Splitting splitting() {
        return Splitting.NEVER;
    }

    @Override
    public void write(Encoder out) {
        // First, where a JournalCheck looks for it.
        journal.write(out);
        finance.write(out);
        payouts.write(out);
        out.list(postedUpTo.entrySet(), (mark, to) -> to.number(mark.getKey()).number(mark.getValue()));
        if (level.atLeast(FeatureLevel.V0_3)) {
            pending.write(out.number(journal.closedBeforeMs()));
            spoiledKeys.write(out);
        }
        if (level.atLeast(FeatureLevel.V0_7)) {
            out.flag(hasIndexedOldPayouts);
        }
        if (level.atLeast(FeatureLevel.V0_5)) {
            journal.quarterHours().write(out);
        }
    }

    @Override
    public void load(Decoder in) {
        journal.load(in);
        finance.load(in);
        payouts.load(in);
        payouts.open().forEach(finance.sweeps()::noteIfWithBank);
        for (int left = in.count(); left > 0; left--) {
            postedUpTo.put(in.count(), in.number());
        }
        if (level.atLeast(FeatureLevel.V0_3)) {
            journal.closeBefore(in.number());
            pending.load(in);
            spoiledKeys.load(in);
        }
        hasIndexedOldPayouts = level.atLeast(FeatureLevel.V0_7) && in.flag();
        if (level.atLeast(FeatureLevel.V0_5)) {
            journal.quarterHours().load(in);
        }
    }
}
