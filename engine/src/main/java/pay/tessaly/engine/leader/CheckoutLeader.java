package pay.tessaly.engine.leader;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.gateway.EarlyCaptures;
import pay.tessaly.engine.gateway.Failovers;
import pay.tessaly.engine.gateway.ShoppersByGateway;
import pay.tessaly.engine.gateway.SpareHolds;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.engine.metrics.StepSampler;
import pay.tessaly.engine.query.Callback;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.engine.split.SplitBriefings;
import pay.tessaly.engine.split.Subjects;
import pay.tessaly.engine.trace.SpanContext;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LaterSearches;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.OwedSale;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.PaymentMethod;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.SpareOperation;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** The leader of a checkout shard. It also empties the outbox, and times checkouts out. */
public final class CheckoutLeader extends SagaLeader {
    /** It bounds what a new leader takes over. The shard's memory is bounded in bytes. */
    private static final int MAX_OPEN_CHECKOUTS = 100_000;

    private static final String LEDGER_BEHIND = "the ledger is behind";

    /** The oldest come first. Going through a whole backlog at each scrape would slow the shard that has to clear it. */
    private static final int CHECKOUTS_FOR_LAG = 1000;

    private final Orchestrator orchestrator;
    private final CheckoutScreen screen;
    private final OutboxRelay relay;
    private final OutboxRoom outboxRoom;
    private final Inspector inspector;
    private final EarlyCaptures earlyCaptures;
    private final SpareHolds spareHolds;
    private final Failovers failovers;
    private final ShoppersByGateway shoppers;
    private final CheckoutExpiry expiry;
    private final StepSampler steps;
    private final Runnable stopMeasuring;

    /** The ids of new checkouts whose submits have yet to commit. */
    private final Set<String> starting = new HashSet<>();

    public CheckoutLeader(ShardContext context, Leader leader, Orchestrator orchestrator, LaterSearches laterSearches) {
        super(context, leader, orchestrator);
        this.orchestrator = orchestrator;
        screen = new CheckoutScreen(context, orchestrator, calls);
        inspector = new Inspector(orchestrator, dispatcher, context.history());
        earlyCaptures = EarlyCaptures.attach(orchestrator, dispatcher);
        spareHolds = new SpareHolds(orchestrator, laterSearches, dispatcher);

        failovers = new Failovers(orchestrator, dispatcher);
        relay = new OutboxRelay(context, leader, orchestrator, this);
        outboxRoom = new OutboxRoom(orchestrator.outbox(), context.reactor().loop()::nowMs, memory::isHalfFull);
        shoppers = new ShoppersByGateway(orchestrator, dispatcher, memory, calls::isLookingUp);
        expiry = new CheckoutExpiry(
                context.reactor().loop(),
                leader,
                orchestrator,
                shoppers,
                calls::isLookingUp,
                this::takeSpareVoids,
                earlyCaptures,
                memory);
        steps = new StepSampler(context.meters().steps(), context.reactor().loop()::nowMs);
        stopMeasuring = context.meters().watch(this::measure);
    }

    private List<String> takeSpareVoids(List<String> holds) {
        Map<Integer, List<String>> byPlace =
                holds.stream().collect(Collectors.groupingBy(id -> gatewayOf(id).place()));
        List<String> granted = new ArrayList<>();
        byPlace.forEach((place, ids) -> granted.addAll(
                ids.subList(0, admission.takeSpare(context.gateways().at(place).budget(), ids.size()))));
        return granted;
    }

    private GatewayBudget budgetFor(Checkout checkout) {
        return context.gateways().of(checkout).budget();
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
                        .limit(CHECKOUTS_FOR_LAG)
                        .mapToLong(checkout -> wallMs - checkout.changedAtMs())
                        .reduce(0, Math::max));
    }

    @Override
    @Nullable
    String capReached(Work work) {
        // A cancel makes no entry.
        if (work != Work.CANCEL && outboxRoom.isFull()) {
            return LEDGER_BEHIND;
        }
        if (work.startsSaga() && isLedgerShortOfDisk()) {
            return "a ledger node's disk is nearly full";
        }
        return work == Work.CHECKOUT && orchestrator.openCheckoutCount() > MAX_OPEN_CHECKOUTS
                ? "too many checkouts are open"
                : null;
    }

    @Override
    @Nullable
    String capReachedFor(String id, @Nullable Order order) {
        if (!outboxRoom.isFullForSome()) {
            return null;
        }
        Order legs = order == null && orchestrator.find(id) instanceof Checkout checkout ? checkout.order() : order;
        return legs != null && outboxRoom.needsLaggingShard(id, legs) ? LEDGER_BEHIND : null;
    }

    private boolean isLedgerShortOfDisk() {
        View view = context.reactor().view();
        return view.shortDisks()
                .areNeededByAny(
                        view.newest().shards(ShardKinds.LEDGER),
                        context.reactor().loop().nowMs());
    }

    @Override
    public Decision admit(Decoder in) {
        CheckoutCommand command = CheckoutCommand.read(in);
        Answer elsewhere = redirect(Subjects.of(command));
        if (elsewhere != null) {
            return new Decision.AnswerNow(elsewhere);
        }
        takeOverIfAny(Subjects.of(command));
        if (command instanceof CheckoutCommand.Submit submit) {
            context.history().prefetch(submit.id());
        } else {
            encloseUnlessOpen(Subjects.of(command));
        }
        if (command instanceof CheckoutCommand.Settle(Outcome outcome) && Callback.isNext(in)) {
            return take(Callback.read(outcome, in));
        }
        Answer refusal = screen.refusal(command);
        if (refusal != null) {
            return new Decision.AnswerNow(refusal);
        }
        if (command instanceof CheckoutCommand.Signal || command instanceof CheckoutCommand.CancelLeg) {
            showUndoingBeforeResume(Objects.requireNonNull(Subjects.of(command)));
        }
        if (command instanceof CheckoutCommand.Attempt asked) {
            return admitAttempt(asked);
        }
        return command instanceof CheckoutCommand.Submit submit
                ? admitCheckout(submit)
                : Decision.commitUnless(admitOther(command));
    }

    private void takeOverIfAny(@Nullable String id) {
        if (id != null) {
            takeOver.now(id);
        }
    }

    /** If it ends before the command is applied, its record is still too new to be evicted. */
    private void encloseUnlessOpen(@Nullable String id) {
        if (id != null && !orchestrator.isInMemory(id)) {
            context.history().enclose(id);
        }
    }

    /** Support may search by an operation's id as soon as its callback is answered, and nothing else has saved this one's. */
    @Override
    void unclaimed(Callback callback) {
        Outcome told = callback.outcome();
        if (orchestrator.level().atLeast(FeatureLevel.V0_6)
                && orchestrator.find(told.ref().owner()) instanceof Checkout checkout
                && !SpareOperation.isOwn(told, checkout, orchestrator)
                && context.gateways().triedBy(checkout).stream().anyMatch(callback.signers()::overlaps)) {
            leader.propose(LaterSearches.found(new SpareOperation(checkout.key(), told.operation())));
        }
    }

    private void showUndoingBeforeResume(String id) {
        if (screen.isReplaying() && orchestrator.find(id) instanceof Checkout checkout && checkout.hidesUndoing()) {
            leader.propose(new CheckoutCommand.Signal(id, CheckoutCommand.Action.SHOW_UNDOING));
        }
    }

    private @Nullable Answer redirect(@Nullable String key) {
        return Redirect.ifNeeded(orchestrator.ownership(), context.shard().id(), key);
    }

    /** The leader searches for the id, so that the other replicas needn't. */
    private Decision admitCheckout(CheckoutCommand.Submit submit) {
        if (orchestrator.find(submit.id()) != null) {
            context.history().enclose(submit.id());
            return Decision.COMMIT;
        }
        OrderPlacement.Choice choice = place(submit.id(), submit.order());
        if (choice.refusal() != null) {
            return new Decision.AnswerNow(choice.refusal());
        }
        boolean isUsual = submit.order().paymentMethods().isEmpty()
                && choice.place()
                        == context.gateways().roster().placeOf(submit.origin().gateway(), submit.id());
        CheckoutCommand.Submit placed = isUsual ? submit : submit.at(GatewayNumber.of(choice.place() + 1));
        if (placement.hasOneCapture(submit.order(), choice.place())) {
            placed = placed.withOneCapture();
        }
        if (!starting.add(submit.id())) {
            return new Decision.CommitInstead(placed);
        }
        steps.admitted(submit.id());
        tracer().checkoutAdmitted(context.shard().id(), submit.id());
        return new Decision.CommitInstead(placed.asProvedNew(orchestrator.level()));
    }

    private OrderPlacement.Choice place(String id, Order order) {
        OrderPlacement.Choice choice = placement.admit(id, order, orchestrator.level());
        if (choice.refusal() != null) {
            return choice;
        }
        int newest = choice.place();
        for (PaymentMethod method : order.paymentMethods()) {
            newest = Math.max(newest, method.place());
        }
        Answer tooNew = screen.refusalIfUnarchived(newest);
        return tooNew == null ? choice : new OrderPlacement.Choice(choice.place(), tooNew);
    }

    /** It is placed like a new order. One that isn't next now has no gateway, so it commits with none and can't start. */
    private Decision admitAttempt(CheckoutCommand.Attempt asked) {
        GatewayNumber gateway = GatewayNumber.BY_HASH;
        boolean oneCapture = false;
        if (orchestrator.find(asked.id()) instanceof Checkout checkout && PaymentAttempts.isNext(checkout, asked)) {
            OrderPlacement.Choice choice = place(asked.id(), checkout.order().paidWith(asked.tender()));
            if (choice.refusal() != null) {
                return new Decision.AnswerNow(choice.refusal());
            }
            gateway = GatewayNumber.of(choice.place() + 1);
            oneCapture = placement.hasOneCapture(checkout.order(), choice.place());
        }
        return new Decision.CommitInstead(
                new CheckoutCommand.Attempt(asked.id(), asked.number(), asked.tender(), gateway, oneCapture));
    }

    /** Takes room for the command's work, and prepares for it. Gives the answer if it is not to be committed. */
    private @Nullable Answer admitOther(CheckoutCommand command) {
        return switch (command) {
            case CheckoutCommand.OfRestore(RestorationCommand.Resubmit resent) ->
                orchestrator.find(resent.subject()) != null
                        ? null
                        : admission.checkout(
                                resent.subject(),
                                resent.order(),
                                false,
                                context.gateways()
                                        .of(resent.origin().gateway(), resent.subject())
                                        .budget());
            case CheckoutCommand.AskRefund refund -> admitTransfer(CheckoutScreen.keyOf(refund));
            case CheckoutCommand.TryRefund(CheckoutCommand.AskRefund refund) ->
                screen.isReplaying() ? null : admitTransfer(CheckoutScreen.keyOf(refund));
            case CheckoutCommand.RefundAll asked -> screen.startsRefunds(asked) ? admitFullRefund(asked) : null;
            case CheckoutCommand.Settle(Outcome outcome) -> dispatcher.gather(outcome) ? OK : null;
            case CheckoutCommand.Signal(String id, CheckoutCommand.Action action) -> admitSignal(id, action);
            case CheckoutCommand.CaptureLeg leg -> admitLeg(leg.id(), leg.seller(), true);
            case CheckoutCommand.CancelLeg leg -> admitLeg(leg.id(), leg.seller(), false);
            case CheckoutCommand.Resume(String id) -> {
                shoppers.shopperReturned(id);
                yield null;
            }
            default -> null;
        };
    }

    private @Nullable Answer admitFullRefund(CheckoutCommand.RefundAll asked) {
        int legs = asked.seller().isEmpty() && orchestrator.find(asked.checkout()) instanceof Checkout checkout
                ? checkout.order().legCount()
                : 1;
        return admission.refunds(
                asked.checkout(),
                gatewayOf(asked.checkout()).budget(),
                legs,
                asked.note().toBytes().length);
    }

    /** A hold asks nothing of the gateway until it is captured or canceled, so either is new work. */
    private @Nullable Answer admitSignal(String id, CheckoutCommand.Action action) {
        if (action == CheckoutCommand.Action.CANCEL) {
            earlyCaptures.beforeGivingUp(id);
        }
        if (!(orchestrator.find(id) instanceof Checkout checkout)) {
            return null;
        }
        if (action == CheckoutCommand.Action.CANCEL && checkout.isIdle() && !checkout.awaitsMethod()) {
            return admission.cancel(checkout, budgetFor(checkout));
        }
        if (!checkout.awaitsCaptureRequest() || checkout.perLeg() != null) {
            return null;
        }
        if (action == CheckoutCommand.Action.CAPTURE) {
            return expireIfAdmitted(id, admission.capture(checkout, budgetFor(checkout)));
        }
        return checkout.phase() == Checkout.Phase.HELD ? admission.cancel(checkout, budgetFor(checkout)) : null;
    }

    /** A repeat gets through. */
    private @Nullable Answer admitLeg(String id, String seller, boolean captures) {
        if (!(orchestrator.find(id) instanceof Checkout checkout && checkout.awaitsCallOn(seller))) {
            return null;
        }
        if (captures) {
            return expireIfAdmitted(id, admission.captureLeg(checkout, budgetFor(checkout)));
        }
        return checkout.waitingLegs().size() == 1
                ? admission.cancel(checkout, budgetFor(checkout))
                : admission.cancelOneOfSeveralLegs(checkout, budgetFor(checkout));
    }

    /** A hold that has expired comes into memory for its void, in the room that was taken for its capture. */
    private @Nullable Answer expireIfAdmitted(String id, @Nullable Answer refusal) {
        if (refusal == null) {
            expiry.beforeCapture(id);
        }
        return refusal;
    }

    @Override
    void read(Query query, Consumer<Answer> reply) {
        Answer elsewhere = redirect(Subjects.of(query));
        if (elsewhere != null) {
            reply.accept(elsewhere);
        } else {
            super.read(query, reply);
        }
    }

    @Override
    void follow(Instruction instruction, Consumer<Answer> reply) {
        Answer elsewhere = redirect(Subjects.of(instruction));
        if (elsewhere != null) {
            reply.accept(elsewhere);
        } else if (instruction instanceof Instruction.Cut cut
                && cut.query().leavesOut(orchestrator.ownership().lastHeir())) {
            reply.accept(Answer.unavailable("a shard was split while the backup began"));
        } else if (instruction instanceof Instruction.Brief(Briefing briefing)) {
            var briefings = new SplitBriefings(context.reactor().router(), leader, orchestrator.ownership());
            if (briefings.isEarly(briefing)) {
                reply.accept(new Answer.Moved(context.shard().id()));
            } else {
                briefings.passOn(briefing);
                super.follow(instruction, reply);
            }
        } else {
            super.follow(instruction, reply);
        }
    }

    @Override
    void inspect(InspectionQuery query, Consumer<Answer> reply) {
        if (!(query instanceof InspectionQuery.Waiting asked)) {
            super.inspect(query, reply);
            return;
        }
        WaitingList list = inspector.waiting(asked, context.reactor().loop().wallMs());
        if (list.isOfRestless()) {
            surveys.add(list, reply);
        } else {
            reply.accept(Answer.ok(list.result()::writeReply));
        }
    }

    @Override
    void writePending(OperationRef ref, Encoder out) {
        out.text(ref.owner());
    }

    @Override
    Reply answer(Query query) {
        if (query instanceof Query.Inspect inspect) {
            takeOverIfAny(Subjects.of(query));
            return inspector.answer(inspect.query());
        }
        if (query instanceof Query.OwedSales(String id) && orchestrator.find(id) instanceof Checkout checkout) {
            List<OwedSale> owed = OwedSale.mayExistFor(checkout)
                    ? orchestrator.outbox().salesOf(id, context.shard().index())
                    : List.of();
            return Reply.of(out -> checkout.write(out.list(owed, OwedSale::write)));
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
            earlyCaptures.changed(checkout);
            if (checkout.hidesUndoing()) {
                showUndoingBeforeResume(checkout.key());
            }
            steps.changed(checkout);
            SpanContext traced = tracer().checkoutChanged(checkout);
            if (traced != null && checkout.phase() == Checkout.Phase.POSTING) {
                relay.traces.queued(checkout.key(), traced);
            }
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
            case MAY_BE_USED -> checkout.forEachOpenCall(this::resumed);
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
        if (RecoveryStage.of(context.reactor().view().placement()).hasResumed()) {
            failovers.tick();
        }
        relay.dropPosted();
        relay.pushSoon();
        outboxRoom.tick();

        expiry.tick();
    }

    @Override
    public void end() {
        super.end();
        relay.end();
        tracer().leaderEnded(context.shard().id());
        shoppers.end();

        stopMeasuring.run();
    }
}
