package pay.tessaly.engine.leader;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.gateway.EarlyCaptures;
import pay.tessaly.engine.gateway.SpareHolds;
import pay.tessaly.engine.gateway.WaitingShoppers;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.metrics.StepSampler;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.engine.split.SplitBriefings;
import pay.tessaly.engine.split.Subjects;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.FullRefund;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** The leader of a checkout shard. It also empties the outbox, and times checkouts out. */
public final class CheckoutLeader extends SagaLeader {
    /** These two bound the shard's memory. */
    private static final int MAX_OPEN_CHECKOUTS = 100_000;

    private static final int MAX_OUTBOX_ENTRIES = 20_000;

    private final Orchestrator orchestrator;

    private final OutboxRelay relay;
    private final Inspector inspector;
    private final EarlyCaptures earlyCaptures;
    private final SpareHolds spareHolds;
    private final WaitingShoppers shoppers;
    private final CheckoutExpiry expiry;
    private final StepSampler steps;
    private final Runnable stopMeasuring;

    /** The ids of new checkouts whose submits have yet to commit. */
    private final Set<String> starting = new HashSet<>();

    public CheckoutLeader(ShardContext context, Leader leader, Orchestrator orchestrator) {
        super(context, leader, orchestrator);
        this.orchestrator = orchestrator;
        inspector = new Inspector(orchestrator, dispatcher, recovery, context.history());
        earlyCaptures = EarlyCaptures.attach(orchestrator, dispatcher);
        spareHolds = new SpareHolds(orchestrator, dispatcher);

        relay = new OutboxRelay(context, leader, orchestrator.outbox(), this);
        shoppers = WaitingShoppers.attach(orchestrator, dispatcher, this::isBeingLookedUp);
        expiry = new CheckoutExpiry(
                context.reactor().loop(), leader, orchestrator, shoppers, this::isBeingLookedUp, admission::takeSpare);
        steps = new StepSampler(
                context.scheduler().meters().steps(), context.reactor().loop()::nowMs);
        stopMeasuring = context.scheduler().meters().watch(this::measure);
    }

    private void measure(Readings readings) {
        long wallMs = context.reactor().loop().wallMs();
        readings.add(Metric.OPEN_CHECKOUTS, orchestrator.openCheckoutCount());
        readings.add(Metric.PARKED_HOLDS, orchestrator.parkedHolds().count());
        readings.add(Metric.OUTBOX_ENTRIES, orchestrator.outbox().size());
        readings.add(
                Metric.OUTBOX_LAG,
                orchestrator
                        .postingCheckouts()
                        .mapToLong(checkout -> wallMs - checkout.changedAtMs())
                        .reduce(0, Math::max));
    }

    @Override
    @Nullable
    String capReached(boolean forNewSaga) {
        if (orchestrator.outbox().size() > MAX_OUTBOX_ENTRIES) {
            return "the ledger is behind";
        }
        if (forNewSaga && isLedgerShortOfDisk()) {
            return "a ledger node's disk is nearly full";
        }
        return forNewSaga && orchestrator.openCheckoutCount() > MAX_OPEN_CHECKOUTS
                ? "too many checkouts are open"
                : null;
    }

    private boolean isLedgerShortOfDisk() {
        View view = context.reactor().view();
        return view.shortDisks()
                .areNeededByAny(
                        view.newest().shards(ShardKinds.LEDGER),
                        context.reactor().loop().nowMs());
    }

    @Override
    public @Nullable Answer screen(Decoder in, Encoder logged) {
        CheckoutCommand command = CheckoutCommand.read(in);
        Answer elsewhere = redirect(Subjects.of(command));
        if (elsewhere != null) {
            return elsewhere;
        }
        if (command instanceof CheckoutCommand.Settle(Outcome outcome) && in.remaining() > 0) {
            return calledBack(outcome, in);
        }
        Answer tooNew = refusalByLevel(command);
        return tooNew != null ? tooNew : screen(command, logged);
    }

    private @Nullable Answer redirect(@Nullable String key) {
        return Redirect.ifNeeded(orchestrator.ownership(), context.shard().id(), key);
    }

    private @Nullable Answer screen(CheckoutCommand command, Encoder logged) {
        Answer waiting = recovery == null ? null : recovery.refusal(command);
        if (waiting != null) {
            return waiting;
        }
        return switch (command) {
            case CheckoutCommand.Submit submit -> screenSubmit(submit.id(), submit.order(), logged);
            case CheckoutCommand.AskRefund refund -> screenRefund(refund);
            case CheckoutCommand.OfRestore(RestorationCommand.Resubmit(String id, Order order, Origin _)) ->
                orchestrator.find(id) != null ? screenSubmit(id, order, logged) : admission.checkout(id, order);
            case CheckoutCommand.RefundAll asked -> screenFullRefund(asked);
            case CheckoutCommand.TryRefund(CheckoutCommand.AskRefund refund) ->
                isReplaying() ? null : refusal(Saga.key(refund.checkout(), refund.id()));
            case CheckoutCommand.Settle(Outcome outcome) ->
                dispatcher.gather(outcome) ? Answer.ok(Verdict.OK::writeReply) : null;
            case CheckoutCommand.Signal(String id, CheckoutCommand.Action action) -> screenSignal(id, action);
            case CheckoutCommand.CaptureLeg leg -> screenLeg(leg.id(), leg.seller(), true);
            case CheckoutCommand.Resume(String id) -> {
                shoppers.shopperReturned(id);
                yield null;
            }
            case CheckoutCommand.CancelLeg leg -> screenLeg(leg.id(), leg.seller(), false);
            default -> null;
        };
    }

    /** A leg that is being captured can no longer be canceled, so its refund mustn't be saved as failed. */
    private @Nullable Answer screenRefund(CheckoutCommand.AskRefund asked) {
        String key = Saga.key(asked.checkout(), asked.id());
        if (orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && isBeingCaptured(checkout, asked.seller())
                && orchestrator.find(key) == null) {
            return untilCaptured(checkout);
        }
        return refusal(key);
    }

    /** A shopper's challenge may take an hour, which is too long to be told to try again at once. */
    private static Answer untilCaptured(Checkout checkout) {
        return checkout.steps().authorization().hasSucceeded()
                ? Answer.unavailable("the gateway has yet to answer a leg's capture; send the refund again")
                : Answer.ok(Verdict.NOT_COMPLETED::writeReply);
    }

    private static boolean isBeingCaptured(Checkout checkout, String seller) {
        PerLeg legs = checkout.perLeg();
        int leg = checkout.order().legOf(seller);
        return legs != null && leg >= 0 && legs.state(leg) == PerLeg.State.CAPTURING;
    }

    /** Restored books may lack refunds that the gateway made, so they can't say what remains. Nor is that known while a leg is being captured. A repeat gets through. */
    private @Nullable Answer screenFullRefund(CheckoutCommand.RefundAll asked) {
        if (orchestrator.show(FullRefund.key(asked.checkout(), asked.id())) != Verdict.NOT_FOUND) {
            return null;
        }
        if (RecoveryStage.of(context.reactor().view().placement()) != RecoveryStage.LIVE) {
            return startsNoPart(asked)
                    ? null
                    : Answer.unavailable("the cluster was restored, and can't yet tell what remains; refund an amount");
        }
        if (orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && checkout.order().legs().stream()
                        .map(Order.Leg::seller)
                        .filter(seller ->
                                asked.seller().isEmpty() || asked.seller().equals(seller))
                        .anyMatch(seller -> isBeingCaptured(checkout, seller))) {
            return untilCaptured(checkout);
        }
        Answer paused = refusalIfPaused(Saga.key(asked.checkout(), asked.id()));
        int legs = asked.seller().isEmpty() && orchestrator.find(asked.checkout()) instanceof Checkout checkout
                ? checkout.order().legCount()
                : 1;
        return paused != null ? paused : admission.refunds(asked.checkout(), legs);
    }

    /** One that has a part already is only put on record, or refused. */
    private boolean startsNoPart(CheckoutCommand.RefundAll asked) {
        return orchestrator.find(asked.checkout()) instanceof Checkout checkout
                && FullRefund.partIds(asked, checkout.order()).values().stream()
                        .anyMatch(id -> orchestrator.find(Saga.key(asked.checkout(), id)) != null);
    }

    /** A hold asks nothing of the gateway until it is captured or canceled, so either is new work. */
    private @Nullable Answer screenSignal(String id, CheckoutCommand.Action action) {
        if (!(orchestrator.find(id) instanceof Checkout checkout
                && checkout.awaitsCaptureRequest()
                && checkout.perLeg() == null)) {
            return null;
        }
        if (action == CheckoutCommand.Action.CAPTURE) {
            expiry.beforeCapture(id);
            return admission.capture(checkout);
        }
        return checkout.phase() == Checkout.Phase.HELD ? admission.cancel(id) : null;
    }

    /** A repeat gets through, and so does a cancel that leaves the hold in place. */
    private @Nullable Answer screenLeg(String id, String seller, boolean captures) {
        if (!(orchestrator.find(id) instanceof Checkout checkout && checkout.awaitsCallOn(seller))) {
            return null;
        }
        if (captures) {
            expiry.beforeCapture(id);
            return admission.captureLeg(checkout);
        }
        return checkout.waitingLegs().size() == 1 ? admission.cancel(id) : null;
    }

    /** The leader searches for the id, so that the other replicas needn't. */
    private @Nullable Answer screenSubmit(String id, Order order, Encoder logged) {
        if (orchestrator.find(id) != null) {
            return null;
        }
        Answer paused = refusalIfPaused(id);
        Answer refusal = paused != null ? paused : admission.checkout(id, order);
        if (refusal == null && starting.add(id)) {
            CheckoutCommand.Submit.markProvedNew(logged);
            steps.admitted(id);
        }
        return refusal;
    }

    @Override
    void read(Query query, Consumer<Answer> reply) {
        Answer elsewhere = redirect(Subjects.of(query));
        if (elsewhere != null) {
            reply.accept(elsewhere);
        } else if (query instanceof Query.Cut cut
                && cut.query().leavesOut(orchestrator.ownership().lastHeir())) {
            reply.accept(Answer.unavailable("a shard was split while the backup began"));
        } else if (query instanceof Query.Brief(Briefing briefing)) {
            var briefings = new SplitBriefings(context.reactor().router(), leader, orchestrator.ownership());
            if (briefings.isEarly(briefing)) {
                reply.accept(new Answer.Moved(context.shard().id()));
            } else {
                briefings.passOn(briefing);
                super.read(query, reply);
            }
        } else {
            super.read(query, reply);
        }
    }

    @Override
    Reply answer(Query query) {
        if (query instanceof Query.Inspect inspect) {
            return inspector.answer(inspect.query(), context.reactor().loop().wallMs());
        }
        return Verdict.NOT_FOUND;
    }

    @Override
    void changed(Saga saga) {
        super.changed(saga);
        if (saga.version() == 1) {
            starting.remove(saga.key());
        }
        if (saga instanceof Checkout checkout) {
            expiry.changed(checkout);
            steps.changed(checkout);
            if (checkout.isFinal()) {
                inspector.finished(checkout);
            }
        }
    }

    @Override
    void capturesOpened(Saga checkout) {
        switch (earlyCaptures.opened((Checkout) checkout)) {
            case UNDER_WAY -> {}
            case UNUSED -> checkout.forEachOpenCall(this::opened);
            case MAY_BE_USED -> checkout.forEachOpenCall(recovery == null ? dispatcher::resume : recovery::inherit);
        }
    }

    @Override
    void afterCut() {
        relay.dropPosted();
    }

    @Override
    void queued() {
        relay.pushSoon();
    }

    @Override
    public void tick() {
        super.tick();
        spareHolds.tick();
        relay.dropPosted();
        relay.pushSoon();

        expiry.tick();
    }

    private boolean isBeingLookedUp(String id) {
        return recovery != null && recovery.isLookingUp(id);
    }

    @Override
    public void end() {
        super.end();
        relay.end();
        shoppers.end();

        stopMeasuring.run();
    }
}
