package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.ParkedSagas;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaBytes;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Sagas;
import pay.tessaly.money.saga.SpoiledKeys;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.money.saga.WakeQueue;

/** One checkout shard: it hands each command to the saga that it concerns. */
public final class Orchestrator implements SagaStateMachine, Part {
    private final Sagas<Checkout> checkouts;
    private final Sagas<Refund> refunds;
    private final Refundable refundable;
    private final Refunds refunding;
    private final Challenges challenges;
    private final Outbox outbox;
    private final Set<String> watchedHolds = new LinkedHashSet<>();
    private final Clawbacks clawbacks;
    private final Declines declines;
    private final Ownership ownership;
    private final Handover handover;
    private final HeldEvents heldEvents;
    private final Restoration restoration = new Restoration(this);
    private final SpoiledKeys spoiledKeys = new SpoiledKeys();
    private FeatureLevel level = FeatureLevel.V0_2;

    /** Where the records of release 0.2 end. Its checkouts don't hold their {@link Returns}. */
    private long firstLevelEnd;

    /** What the sagas need of the shard's reconciliation. */
    public interface Reconciler {
        Declines.Booker failures();

        Clawbacks.Suspense breaks();
    }

    /**
     * @param stream the shard's index, by which the ledger knows its outbox
     * @param reconciler is asked only within commands, since it is made after the sagas
     */
    public Orchestrator(
            ShardHistory history,
            int ledgerShards,
            Ownership ownership,
            int stream,
            Supplier<? extends Reconciler> reconciler) {
        handover = new Handover(this, stream);
        this.ownership = ownership;
        heldEvents = new HeldEvents(this, history);
        checkouts = new Sagas<>(history, Stored.CHECKOUT, Checkout::read);
        refunds = new Sagas<>(history, Stored.REFUND, Refund::read);
        refundable = new Refundable(history);
        declines = new Declines(history, this::level, () -> reconciler.get().failures());
        refunding = new Refunds(history, checkouts, refunds, refundable, declines);
        challenges = new Challenges(this, history);
        outbox = new Outbox(ledgerShards);
        clawbacks = new Clawbacks(this, refundable, () -> reconciler.get().breaks());
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        Reply reply = apply(CheckoutCommand.readCommitted(command), context(nowMs, effects));
        return reply instanceof Checkout checkout ? shown(checkout) : reply;
    }

    @Override
    public void prefetch(Decoder commands, int most) {
        checkouts.prefetch(commands.fork(), most, CheckoutCommand::usualSubjectOf);
    }

    private Reply apply(CheckoutCommand command, Context context) {
        long nowMs = context.nowMs();
        return switch (command) {
            case CheckoutCommand.Submit asked -> submit(asked, false, context);
            case CheckoutCommand.KeySpoiled(OperationRef ref, long leftMs) -> spoiledKeys.add(ref, leftMs, nowMs);
            case CheckoutCommand.Settle(Outcome outcome) -> settle(outcome, context);
            case CheckoutCommand.Posted(int ledgerShard, long upTo) -> {
                // A completion is shown before this commits, so its time must stay that of the decision.
                Context forSales = level.atLeast(FeatureLevel.V0_3) ? context.timeless() : context;
                outbox.acknowledge(
                        ledgerShard, upTo, owed -> posted(owed, completedBy(owed) != null ? forSales : context));
                yield Verdict.OK;
            }
            case CheckoutCommand.Captured legs -> settle(legs, context);
            case CheckoutCommand.Signal signal ->
                decide(signal.id(), checkout -> signal(checkout, signal.action(), context), context);
            case CheckoutCommand.CaptureLeg(String id, String seller, LegTerms terms) ->
                decide(
                        id,
                        checkout -> PerLeg.capture(checkout, seller, terms, refundable.emptied(checkout), context),
                        context);
            case CheckoutCommand.CancelLeg(String id, String seller) ->
                decide(id, checkout -> PerLeg.cancel(checkout, seller, context), context);
            case CheckoutCommand.Challenged asked -> challenges.begin(asked, context);
            case CheckoutCommand.FailOver asked -> GatewayMoves.apply(asked, this, context);
            case CheckoutCommand.Attempt asked ->
                change(asked.id(), checkout -> PaymentAttempts.start(checkout, asked, context), context);
            case CheckoutCommand.Resume(String id) -> change(id, _ -> Verdict.OK, context);
            case CheckoutCommand.PassedInTime passed -> challenges.passedInTime(passed, context);
            case CheckoutCommand.Undo(String id, Checkout.Reason reason) ->
                change(id, checkout -> CheckoutSignals.cancel(checkout, reason, context), context);
            case CheckoutCommand.WakeDue(Waking(WakeQueue queue, int limit, SagaBytes.Limits room)) -> {
                checkouts.wakeDue(queue, nowMs, limit, room, ownership::owns, context.effects());
                yield Verdict.OK;
            }
            case CheckoutCommand.Park(List<String> ids) -> {
                ids.forEach(checkouts::parkIfIdle);
                yield Verdict.OK;
            }
            case CheckoutCommand.WatchHold(String id) -> {
                watchedHolds.add(id);
                yield Verdict.OK;
            }
            case CheckoutCommand.EndHoldWatch(String id) -> {
                watchedHolds.remove(id);
                yield Verdict.OK;
            }
            case CheckoutCommand.AskRefund asked -> refunding.ask(asked, true, context);
            case CheckoutCommand.TryRefund(CheckoutCommand.AskRefund asked) -> refunding.ask(asked, false, context);
            case CheckoutCommand.OfRestore(RestorationCommand asked) -> restoration.apply(asked, context);
            case CheckoutCommand.RefundAll asked -> refunding.askAll(asked, true, context);
            case CheckoutCommand.Divide asked -> new DisputeShares(this).divide(asked, context);
            case CheckoutCommand.Allocate(ChargebackAllocation asked) -> clawbacks.allocate(asked, context);
        };
    }

    Context context(long nowMs, Effects effects) {
        return new Context(nowMs, outbox, effects, clawbacks, level, restoration.count());
    }

    Reply submit(CheckoutCommand.Submit asked, boolean resent, Context context) {
        Checkout known = asked.provedNew() ? null : checkouts.find(asked.id());
        if (known != null) {
            return known.order().meansSameAs(asked.order()) ? known : Verdict.ID_REUSED;
        }
        Checkout checkout = Checkout.start(asked.id(), asked.order(), asked.origin(), asked.oneCapture(), context);
        checkout.restores = restoration.count();
        checkout.resent = resent;
        checkouts.add(checkout, context.effects());
        return checkout;
    }

    private Reply settle(Outcome outcome, Context context) {
        OperationRef ref = outcome.ref();
        if (ref.kind() == OperationRef.Kind.REFUND) {
            refunding.settle(outcome, context);
        } else {
            settle(ref.owner(), List.of(outcome), context);
        }
        return Verdict.OK;
    }

    /** The ids go from the command's bytes to the checkout's, unless an outcome must first be judged. */
    private Reply settle(CheckoutCommand.Captured legs, Context context) {
        Checkout checkout = checkouts.findOpen(legs.id());
        if (checkout == null || checkout.awaitsShopper() || checkout.heardDecline) {
            return settle(legs.id(), legs.outcomes(), context);
        }
        if (legs.visit((seller, attempt, operation) -> {
            boolean isNews = StepOutcomes.captured(checkout, seller, attempt, operation, context);
            if (isNews && context.effects().areWanted()) {
                context.effects().settled(legs.ref(seller, attempt));
            }
            return isNews;
        })) {
            changed(checkout, context);
        }
        return Verdict.OK;
    }

    private Reply settle(String id, List<Outcome> outcomes, Context context) {
        Checkout checkout = checkouts.findOpen(id);
        if (checkout == null || checkout.awaitsShopper()) {
            return challenges.end(id, outcomes.getFirst(), context);
        }
        OperationRef first = outcomes.getFirst().ref();
        if (first.kind() == OperationRef.Kind.AUTHORIZATION && !first.part().equals(checkout.steps.attemptPart())) {
            return Verdict.OK;
        }
        boolean changed = false;
        for (Outcome told : outcomes) {
            Outcome outcome = judge(told, checkout, context.nowMs());
            if (StepOutcomes.settle(checkout, outcome, context)) {
                context.effects().settled(outcome.ref());
                SpareOperation.keepIfReplaced(outcome, refundable.history(), level);
                changed = true;
                if (outcome.operation().isEmpty()
                        && outcome.ref().kind() == OperationRef.Kind.AUTHORIZATION
                        && level.atLeast(FeatureLevel.V0_3)) {
                    watchedHolds.add(id);
                }
            }
        }
        if (changed) {
            challenges.noteIfDeclined(checkout);
            changed(checkout, context);
        }
        return Verdict.OK;
    }

    private Outcome judge(Outcome outcome, Checkout checkout, long nowMs) {
        OperationRef.Kind kind = outcome.ref().kind();
        boolean mayMeetDecline = kind == OperationRef.Kind.REVERSAL
                || (kind == OperationRef.Kind.CAPTURE
                        && (checkout.heardDecline || outcome.result() == Outcome.Result.DECLINED));
        int charge = checkout.steps.chargeOf(outcome.ref().part());
        if (!mayMeetDecline || !checkout.steps.isCharge(charge) || !level.atLeast(FeatureLevel.V0_4)) {
            return outcome;
        }
        return declines.judge(
                outcome,
                requireNonNull(checkout.steps().find(kind, charge)),
                checkout.order().currency(),
                checkout.soldCard(charge),
                nowMs);
    }

    /** Must follow the saving of a decline that didn't come as a step's outcome. */
    public void heardDecline(OperationRef ref) {
        Checkout checkout = ref.kind() == OperationRef.Kind.CAPTURE ? checkouts.findOpen(ref.owner()) : null;
        if (checkout != null && !checkout.heardDecline) {
            checkout.heardDecline = true;
            checkouts.changed(checkout, Effects.NONE);
        }
    }

    /** One that waits for the ledger is never packed, so there is one object for it, and its count needs no saving. */
    private void posted(Checkout checkout, Outbox.Owed owed, Context context) {
        if (CheckoutEntries.posted(checkout, owed, context)) {
            changed(checkout, context);
        }
    }

    void changed(Checkout checkout, Context context) {
        challenges.noteIfBusyNewHold(checkout);
        PerLeg legs = checkout.perLeg();
        if (legs != null) {
            legs.recordEnded(checkout, refundable.history());
        }
        checkouts.changed(checkout, context.effects());
        heldEvents.release(checkout);
    }

    private void posted(Outbox.Owed owed, Context context) {
        if (!isOwn(owed)) {
            return;
        }
        if (owed.waiting() != null) {
            posted(owed.waiting(), owed, context);
            return;
        }
        if (owed.kind().cause() == EntryKind.Cause.CHECKOUT) {
            posted(requireNonNull(checkouts.findOpen(owed.checkout())), owed, context);
        } else if (owed.kind().cause() == EntryKind.Cause.REFUND) {
            Entry entry = owed.entry();
            Refund refund = requireNonNull(refunds.findOpen(Saga.key(entry.checkout(), entry.transfer())));
            if (refund.posted(context.nowMs(), level)) {
                refunds.changed(refund, context.effects());
                heldEvents.release(refund);
            }
        }
    }

    /** After a split both shards have the entries that were owed then, and only one has the saga that waits. */
    private boolean isOwn(Outbox.Owed owed) {
        return ownership.owns(owed.checkout());
    }

    /** The checkout of a sale, if its sales are all that it waits for. One whose legs end alone may wait for more. */
    private @Nullable Checkout completedBy(Outbox.Owed owed) {
        if (owed.kind() != EntryKind.SALE || !isOwn(owed)) {
            return null;
        }
        Checkout checkout =
                owed.waiting() != null ? owed.waiting() : requireNonNull(checkouts.findOpen(owed.checkout()));
        return checkout.phase() == Checkout.Phase.POSTING ? checkout : null;
    }

    private static Verdict signal(Checkout checkout, CheckoutCommand.Action action, Context context) {
        if (checkout.perLeg() != null
                && (action == CheckoutCommand.Action.CANCEL || action == CheckoutCommand.Action.CAPTURE)) {
            boolean agrees = action == CheckoutCommand.Action.CANCEL && checkout.reason() != Checkout.Reason.NONE;
            return agrees ? Verdict.OK : Verdict.CAPTURED_PER_LEG;
        }
        return switch (action) {
            case CANCEL -> CheckoutSignals.cancel(checkout, Checkout.Reason.CANCELED, context);
            case CAPTURE -> CheckoutSignals.capture(checkout, context);
            case EXPIRE -> CheckoutSignals.expire(checkout, context);
            case LOOK_LATER -> CheckoutSignals.lookLater(checkout, context);
            case SHOW_UNDOING -> HiddenUndoing.showAtOnce(checkout, context);
            case DOUBT_CAPTURES -> HiddenUndoing.doubtCaptures(checkout, context);
        };
    }

    /** A leader may admit a client's request just before a restore's doubt begins. */
    private Reply decide(String id, Function<Checkout, Verdict> request, Context context) {
        return restoration.doubts(id) && context.level().atLeast(FeatureLevel.V0_8)
                ? Verdict.WOULD_FAIL
                : change(id, request, context);
    }

    private Reply change(String id, Function<Checkout, Verdict> event, Context context) {
        Checkout checkout = checkouts.find(id);
        if (checkout == null) {
            return Verdict.NOT_FOUND;
        }
        int versionBefore = checkout.version();
        long dueBeforeMs = checkout.dueMs();
        Verdict verdict = event.apply(checkout);
        if (checkout.version() != versionBefore || checkout.dueMs() != dueBeforeMs) {
            changed(checkout, context);
        }
        return verdict == Verdict.OK ? checkout : HiddenUndoing.shownRefusal(checkout, verdict);
    }

    public boolean isInMemory(String key) {
        return holderOf(key).isInMemory(key);
    }

    /** Of those in memory, as {@link #undecidedCheckouts} and {@link #openCheckoutCount} are. */
    public List<String> overdueCheckouts(long nowMs) {
        return checkouts.due(nowMs);
    }

    public List<String> undecidedCheckouts() {
        return checkouts.due(Long.MAX_VALUE - 1);
    }

    /** A shard that was split still has the parked records of the ids that it gave away. */
    public @Nullable Checkout findIdle(String id) {
        return ownership.owns(id) ? checkouts.findIdle(id) : null;
    }

    public ParkedSagas parkedHolds() {
        return checkouts.parked();
    }

    /** The checkouts that wait only for the ledger. */
    public Stream<Checkout> postingCheckouts() {
        return checkouts.active().filter(checkout -> checkout.phase() == Checkout.Phase.POSTING);
    }

    public int openCheckoutCount() {
        return checkouts.openCount();
    }

    @Override
    public SagaBytes bytesOfCheckouts() {
        return checkouts.bytes();
    }

    @Override
    public SagaBytes bytesOfTransfers() {
        return refunds.bytes();
    }

    public Collection<Refund> openRefunds() {
        return refunds.open();
    }

    public boolean isOpen(String key) {
        return holderOf(key).isOpen(key);
    }

    public Refundable refundable() {
        return refundable;
    }

    public Declines declines() {
        return declines;
    }

    public HeldEvents heldEvents() {
        return heldEvents;
    }

    public Clawbacks clawbacks() {
        return clawbacks;
    }

    /** Books what the gateway says of a checkout that this shard has. */
    public void book(Clawbacks.Fact fact, long nowMs, Effects effects) {
        Context context = context(nowMs, effects);
        changeReturns(fact.checkout(), checkout -> clawbacks.book(checkout, fact, context), context);
    }

    /** It counts once for each leg. */
    public void correct(Correction correction, long nowMs, Effects effects) {
        Context context = context(nowMs, effects);
        if (ownership.owns(correction.checkout())) {
            changeReturns(correction.checkout(), checkout -> clawbacks.correct(checkout, correction, context), context);
        }
    }

    private void changeReturns(String id, Function<Checkout, Verdict> event, Context context) {
        Returns before = returnsOf(id);
        change(id, event, context);
        // An order of release 0.2 would get a new version even if nothing that it shows had changed.
        if (!level.atLeast(FeatureLevel.V0_4) || !before.equals(returnsOf(id))) {
            refunding.restate(id, context);
        }
    }

    private Returns returnsOf(String id) {
        return Returns.of(requireNonNull(checkouts.find(id)), refundable);
    }

    /** Queues an entry that no saga waits for. */
    public void post(Entry entry) {
        EntryKind.Cause cause = entry.kind().cause();
        Invariant.check(
                cause != EntryKind.Cause.CHECKOUT && cause != EntryKind.Cause.REFUND,
                "only a saga posts what it waits for");
        outbox.add(clawbacks.tellDisputed(entry), null);
    }

    /** The checkouts that have lately given up an authorization's key, which a broken gateway may yet act on. */
    public Set<String> watchedHolds() {
        return watchedHolds;
    }

    public Ownership ownership() {
        return ownership;
    }

    Sagas<Checkout> checkouts() {
        return checkouts;
    }

    public Restoration restoration() {
        return restoration;
    }

    Refunds refunding() {
        return refunding;
    }

    Sagas<Refund> refunds() {
        return refunds;
    }

    public long firstLevelEnd() {
        return firstLevelEnd;
    }

    public Outbox outbox() {
        return outbox;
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
        if (next.atLeast(FeatureLevel.V0_3) && !level.atLeast(FeatureLevel.V0_3)) {
            checkouts.startParking();
            endFirstLevelAt(refunding.history().end());
        }
        if (next.atLeast(FeatureLevel.V0_4)) {
            checkouts.parked().keepUrgentApart();
        }
        if (next.atLeast(FeatureLevel.V0_8)) {
            checkouts.parked().keepGatewaysApart();
        }
        level = next;
    }

    void endFirstLevelAt(long position) {
        firstLevelEnd = position;
        checkouts.completeWhenRead(position, old -> old.fillInReturns(Returns.of(old, refundable)));
    }

    @Override
    public @Nullable Saga find(String key) {
        return holderOf(key).find(key);
    }

    @Override
    public Reply show(String key) {
        if (DisputeShares.isKey(key)) {
            return new DisputeShares(this).show(key);
        }
        if (ChargebackAllocation.isKey(key)) {
            return clawbacks.showAllocation(key);
        }
        if (FullRefund.isKey(key)) {
            return refunding.showFull(key);
        }
        return restoration.count() > 0 && isOpen(key) && find(key) instanceof Checkout hold
                ? shown(hold)
                : holderOf(key).show(key);
    }

    @Override
    public Saga shown(Saga saga) {
        return restoration.shown(saga);
    }

    private Sagas<?> holderOf(String key) {
        return Saga.hasOwner(key) ? refunds : checkouts;
    }

    @Override
    public List<String> openKeys() {
        return Stream.concat(checkouts.due(Long.MAX_VALUE).stream(), refunds.due(Long.MAX_VALUE).stream())
                .toList();
    }

    @Override
    public void forEachOpenSaga(Consumer<Saga> action) {
        checkouts.open().forEach(action);
        refunds.open().forEach(action);
    }

    @Override
    public PartTag tag() {
        return PartTag.SAGAS;
    }

    @Override
    public Handover splitting() {
        return handover;
    }

    @Override
    public void write(Encoder out) {
        restoration.write(out);
        checkouts.write(out);
        refunds.write(out);
        outbox.write(out);
        if (level.atLeast(FeatureLevel.V0_3)) {
            out.list(watchedHolds, (id, to) -> to.text(id)).number(firstLevelEnd);
            spoiledKeys.write(out);
        }
        heldEvents.write(_ -> true, out);
    }

    @Override
    public void load(Decoder in) {
        restoration.load(in);
        checkouts.load(in);
        refunds.load(in);
        outbox.load(in);
        if (level.atLeast(FeatureLevel.V0_3)) {
            watchedHolds.addAll(in.list(Decoder::text));
            endFirstLevelAt(in.number());
            spoiledKeys.load(in);
        }
        if (level.atLeast(FeatureLevel.V0_6)) {
            heldEvents.load(in);
        }
    }
}
