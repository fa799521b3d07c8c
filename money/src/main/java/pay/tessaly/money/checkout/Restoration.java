package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Verdict;

/**
 * What a checkout shard knows of its restores. The lost cluster may have taken any checkout further that was open in the
 * backup, or is sent again. Such a one is <b>in doubt</b> until {@link #reinstate} gives it the outcome that the gateway
 * shows. Meanwhile it makes no call, and takes no request, timeout or late fact.
 */
public final class Restoration implements Encodable {
    private static final int ENDED = -1;

    private final Orchestrator shard;
    private long cluster;
    private boolean hasEnded;

    /** How many restores the shard has been through. Each checkout has the count at which it was last known. */
    private int count;

    /** Only within one command. */
    private boolean takesFactsAsLate;

    Restoration(Orchestrator shard) {
        this.shard = shard;
    }

    public boolean hasBegunIn(long clusterId) {
        return cluster == clusterId;
    }

    public int count() {
        return count;
    }

    /** Whether a late fact that is booked now may have been booked by the lost cluster too. */
    public boolean isUnderWay() {
        return count > 0 && !hasEnded;
    }

    public boolean doubts(Checkout checkout) {
        return (checkout.resent || checkout.restores != count) && isUnsettled(checkout);
    }

    /** A leg that was sold alone stays so, whatever became of the others. */
    public boolean doubts(Checkout checkout, int leg) {
        return doubts(checkout) && !checkout.isSold(leg);
    }

    /** Whether it has a call open, or may yet open one. */
    public static boolean isUnsettled(Checkout checkout) {
        return !checkout.isFinal()
                && checkout.phase() != Checkout.Phase.POSTING
                && checkout.order().needsCard();
    }

    /** It looks nothing up on a shard that was never restored. */
    public boolean doubts(String sagaKey) {
        return count > 0 && shard.find(sagaKey) instanceof Checkout checkout && doubts(checkout);
    }

    public boolean mayHaveLostCancel(Checkout checkout) {
        return mayHaveLostCancel(checkout, count);
    }

    /** The same for a reader, who has a checkout from {@link #shown} or from an event, and not its shard. */
    public static boolean isHoldInDoubt(Checkout checkout) {
        return mayHaveLostCancel(checkout, checkout.restores);
    }

    /** A hold from the backup isn't written again until something happens to it. So readers get a copy that knows of the restore. */
    public Saga shown(Saga saga) {
        if (!(saga instanceof Checkout checkout && checkout.restores != count && mayHaveLostCancel(checkout))) {
            return saga;
        }
        Encoder bytes = new Encoder();
        checkout.write(bytes);
        Checkout copy = Checkout.read(checkout.key(), new Decoder(bytes.toBytes()));
        copy.restores = count;
        copy.vouchedFor = false;
        return copy;
    }

    /**
     * Whether the lost cluster may have confirmed a cancel that the gateway doesn't show, so that a capture could
     * charge for a canceled order. The cancel of one leg among several makes no call, and nor does that of an order
     * with no card. A cancel that comes before the authorization's outcome is confirmed before any void is made.
     */
    private static boolean mayHaveLostCancel(Checkout checkout, int restores) {
        return restores > 0
                && (!checkout.vouchedFor || checkout.resent || checkout.restores != restores)
                && checkout.awaitsCaptureRequest()
                && (checkout.order().legCount() > 1 || !checkout.order().needsCard() || checkout.lostItsWait);
    }

    private Reply confirm(String id, Context context) {
        if (!(shard.find(id) instanceof Checkout checkout)) {
            return Verdict.NOT_FOUND;
        }
        if (doubts(checkout)) {
            return Verdict.WOULD_FAIL;
        }
        if (mayHaveLostCancel(checkout)) {
            checkout.resent = false;
            checkout.restores = count;
            checkout.vouchedFor = true;
            checkout.lostItsWait = false;
            checkout.hasReleasedForm = false;
            shard.changed(checkout, context);
            context.effects().accepted(Act.of("checkout.confirmed", "").about(id, ""));
        }
        return checkout;
    }

    /** Whether the lost cluster may have made a capture of this hold that its record didn't show. */
    public static boolean mayHaveHiddenCapture(Checkout checkout) {
        return checkout.vouchedFor;
    }

    /** A checkout in doubt may have no call under way. Such a one is left to {@link #mayHaveHiddenCapture}. */
    private Reply doubtAgain(String id, String part, Context context) {
        if (count > 0
                && shard.isOpen(id)
                && shard.find(id) instanceof Checkout checkout
                && checkout.awaitsCaptureRequest()
                && hasNoCapture(checkout, part)
                && !doubts(checkout)) {
            List<GatewayCall> open = new ArrayList<>();
            checkout.forEachOpenCall(open::add);
            if (open.isEmpty()) {
                checkout.restores = count - 1;
                checkout.hasReleasedForm = false;
                shard.changed(checkout, context);
            }
        }
        return Verdict.OK;
    }

    private static boolean hasNoCapture(Checkout checkout, String part) {
        Step capture = checkout.steps.find(OperationRef.Kind.CAPTURE, checkout.steps.chargeOf(part));
        return capture != null && capture.isUnused();
    }

    /** Whether the fact that is being booked counts as having come after its checkout's end. */
    boolean takesFactsAsLate() {
        return takesFactsAsLate;
    }

    Reply apply(RestorationCommand command, Context context) {
        return switch (command) {
            case RestorationCommand.Begin(long clusterId) -> {
                if (!hasBegunIn(clusterId)) {
                    count++;
                    cluster = clusterId;
                    hasEnded = false;
                }
                yield Verdict.OK;
            }
            case RestorationCommand.End() -> {
                hasEnded = count > 0;
                yield Verdict.OK;
            }
            case RestorationCommand.Resubmit(String id, Order order, Origin origin) ->
                shard.submit(new CheckoutCommand.Submit(id, order, origin, false), true, context);
            case RestorationCommand.Relocate found -> GatewayMoves.relocate(found, shard, context);
            case RestorationCommand.AdoptAttempt found -> PaymentAttempts.adopt(found, shard, context);
            case RestorationCommand.Reallocate(ChargebackAllocation asked, long disputed) ->
                shard.clawbacks().allocate(asked, true, disputed, context);
            case RestorationCommand.ReadAgain(String id, String part) -> doubtAgain(id, part, context);
            case RestorationCommand.Confirm(String id) -> confirm(id, context);
            case RestorationCommand.BookRefund refund -> book(refund, context);
            case RestorationCommand.RefundToSources refund -> shard.refunding().askWithoutCard(refund.asked(), context);
            case RestorationCommand.RefundAllToSources refund ->
                shard.refunding().askAll(refund.asked(), false, context);
        };
    }

    /**
     * The steps are set first and the late facts booked after, so a fact that came after the checkout's end can't change it.
     * The record doesn't say when a fact came. One that would make a refund due again may have come after the end, and been
     * made good by an operator, so it becomes a break unless the gateway shows that refund.
     *
     * @param shown with each leg's reversals in the order of their attempts
     * @param lateFacts books those that the feed has of the checkout. It is told whether to leave won disputes to their breaks
     */
    public void reinstate(
            String id,
            List<Trace> shown,
            List<RestorationCommand.BookRefund> refunds,
            Consumer<Boolean> lateFacts,
            long nowMs,
            Effects effects) {
        if (!shard.ownership().owns(id) || !(shard.find(id) instanceof Checkout found && doubts(found))) {
            return;
        }
        Context context = shard.context(nowMs, effects);
        String currency = found.order().currency();
        List<Trace> traces = shown.stream()
                .map(each -> failedLate(each, currency, nowMs) ? each.asMade() : each)
                .toList();
        Consumer<Consumer<Reinstatement>> take = step -> {
            if (shard.find(id) instanceof Checkout checkout && !checkout.isFinal()) {
                checkout.resent = false;
                checkout.vouchedFor = false;
                if (checkout.phase == Checkout.Phase.AUTHORIZING
                        && checkout.awaitsCaptureRequest()
                        && context.level().atLeast(FeatureLevel.V0_6)) {
                    checkout.lostItsWait = true;
                    checkout.hasReleasedForm = false;
                }
                checkout.restores = count;
                if (!checkout.awaitsMethod()) {
                    step.accept(new Reinstatement(checkout, traces, context));
                }
                // A cancel during the wait leaves no sign at the gateway, so a stale tab could pay for a canceled
                // order.
                PaymentAttempts.endWait(checkout, context);
                shard.changed(checkout, context);
            }
        };
        take.accept(Reinstatement::begin);
        for (Trace trace : traces) {
            boolean failed = trace.wasMade() && isDeclined(trace, currency);
            if (trace.ref().kind() == OperationRef.Kind.REVERSAL) {
                take.accept(steps -> steps.reverse(trace, trace.wasMade() && !failed));
                takesFactsAsLate = traces.stream().noneMatch(other -> follows(other.ref(), trace.ref()));
                bookFailure(failed, trace, currency, nowMs);
                takesFactsAsLate = false;
            }
        }
        refunds.forEach(refund -> book(refund, context));
        for (Trace trace : traces) {
            boolean isCapture = trace.ref().kind() == OperationRef.Kind.CAPTURE;
            bookFailure(isCapture && trace.wasMade() && isDeclined(trace, currency), trace, currency, nowMs);
        }
        lateFacts.accept(shard.find(id) instanceof Checkout undone && undone.reason() != Checkout.Reason.NONE);
        if (shard.find(id) instanceof Checkout checkout && !checkout.isIdle()) {
            take.accept(Reinstatement::end);
        }
    }

    private static boolean follows(OperationRef later, OperationRef earlier) {
        return later.kind() == earlier.kind()
                && later.part().equals(earlier.part())
                && later.attempt() > earlier.attempt();
    }

    /** Whether an operation that is shown as declined has a row in the feed. Reconciliation compares the two. */
    private boolean failedLate(Trace trace, String currency, long nowMs) {
        OperationRef.Kind kind = trace.ref().kind();
        boolean isCompared = trace.status() == Trace.Status.DECLINED
                && kind != OperationRef.Kind.AUTHORIZATION
                && kind != OperationRef.Kind.VOID;
        bookFailure(isCompared, trace, currency, nowMs);
        Declines.Saved saved = shard.declines().find(declineOf(trace, currency));
        return isCompared && saved != null && saved.row() != Declines.Row.NOT_TAKEN;
    }

    private boolean isDeclined(Trace trace, String currency) {
        return shard.declines().find(declineOf(trace, currency)) != null;
    }

    private static Decline declineOf(Trace trace, String currency) {
        return new Decline(trace.ref(), trace.operation(), currency, trace.amount());
    }

    private void bookFailure(boolean hasFailed, Trace trace, String currency, long nowMs) {
        if (hasFailed) {
            shard.declines().failed(trace.ref(), trace.operation(), currency, trace.amount(), nowMs);
        }
    }

    /** The gateway took the refund, so a chargeback or failure that came after it, and was booked first, makes room. */
    private Reply book(RestorationCommand.BookRefund shown, Context context) {
        CheckoutCommand.AskRefund asked = shown.asked();
        if (!shard.ownership().owns(asked.checkout()) || !(shard.find(asked.checkout()) instanceof Checkout checkout)) {
            return Verdict.NOT_FOUND;
        }
        int leg = legOf(shown, checkout);
        if (leg < 0 || !checkout.isSold(leg)) {
            return Verdict.WOULD_FAIL;
        }
        Order.Leg sold = checkout.sold(leg);
        if (!asked.seller().isEmpty() && !Party.isCalled(sold.seller(), asked.seller())) {
            return Verdict.ID_REUSED;
        }
        Saga known = shard.find(Saga.key(asked.checkout(), asked.id()));
        Funding funding = fundingOf(shown, sold);
        long card = asked.amount() - funding.total();
        var named = asked.of(sold.seller(), asked.amount());
        String currency = checkout.order().currency();
        var trace = new Trace(asked.firstAttempt(), shown.operation(), shown.status(), card, "", "");
        if (known instanceof Refund refund && refund.shares().card() == card) {
            if (refund.step().isOpen() && trace.wasMade() && isDeclined(trace, currency)) {
                settleAsMade(refund, trace, context);
                return refund;
            }
            if (asked.seller().isEmpty() && refund.seller().equals(sold.seller())) {
                // It comes from a row of the feed, which has nothing to add to the refund that is saved.
                return refund;
            }
        }
        Lack lack = lackOfRoom(shown, checkout, leg);
        long lacking = lack.amount();
        boolean hasFailed = known == null && failedLate(trace, currency, context.nowMs());
        if (known != null
                || (lacking > 0 && !hasFailed)
                || asked.amount() > sold.split().amount()) {
            return shard.refunding().ask(named, new Refund.Lost.Shown(shown.terms()), false, context);
        }
        Split replacements = setAside(checkout, leg, lack);
        RefundTerms.Place place = RefundTerms.placeIn(shown.terms());
        if (place != null && shown.status() != Trace.Status.DECLINED) {
            shard.clawbacks().insertRefund(checkout, leg, card, place.disputes(), context);
        }
        // A failure has taken the leg's whole fee and tax, and a share of those might not cover the refund's own.
        boolean needsAll = context.level().atLeast(FeatureLevel.V0_6)
                && shard.refundable().find(checkout.key(), sold.seller()).captureFailed;
        shard.clawbacks()
                .makeRoom(checkout, leg, needsAll ? sold.card() : card, needsAll ? sold.funding() : funding, context);
        Reply started = shard.refunding().ask(named, new Refund.Lost.Shown(shown.terms()), false, context);
        boolean wasMade = trace.wasMade() || hasFailed;
        if (wasMade && started instanceof Refund refund) {
            settleAsMade(refund, trace, context);
        }
        if (lacking > 0) {
            changeBalance(checkout, leg, balance -> {
                balance.refunded = balance.refunded.plus(replacements);
                balance.fundingRefunded = balance.fundingRefunded.plus(lack.funding);
            });
            shard.refunding().restate(checkout.key(), context);
        }
        if (lacking > 0 || !wasMade || !(started instanceof Refund)) {
            shard.clawbacks().review(checkout.key(), sold.seller(), context);
        }
        return started;
    }

    /** Whether the refunds that are booked leave too little for this one, which isn't. Only its row can then show that it was made. */
    public boolean lacksRoomFor(RestorationCommand.BookRefund shown) {
        CheckoutCommand.AskRefund asked = shown.asked();
        return shard.find(asked.checkout()) instanceof Checkout checkout
                && shard.find(Saga.key(asked.checkout(), asked.id())) == null
                && legOf(shown, checkout) >= 0
                && lackOfRoom(shown, checkout, legOf(shown, checkout)).amount() > 0;
    }

    /** Whether a resent refund would be refused only because its leg's card part isn't used up. */
    public boolean mayFollowChargeback(String id, CheckoutCommand asked) {
        return shard.find(id) instanceof Checkout checkout
                && shard.refunding().mayFollowChargeback(checkout, asked, shard.context(0, Effects.NONE));
    }

    /** A capture that legs share doesn't say whose its refund is. Its terms do, or else the refund that is saved or sent again. */
    private int sharedLegOf(RestorationCommand.BookRefund shown, Checkout checkout) {
        RefundTerms.Place place = RefundTerms.placeIn(shown.terms());
        if (place != null) {
            return place.leg() < checkout.order().legCount()
                    ? checkout.order().legsByName().get(place.leg())
                    : -1;
        }
        CheckoutCommand.AskRefund asked = shown.asked();
        return checkout.order()
                .legOf(
                        shard.find(Saga.key(asked.checkout(), asked.id())) instanceof Refund known
                                ? known.seller()
                                : asked.seller());
    }

    private int legOf(RestorationCommand.BookRefund shown, Checkout checkout) {
        if (checkout.steps.oneCapture) {
            int named = sharedLegOf(shown, checkout);
            return named >= 0 && checkout.steps.capture(named).operation().equals(shown.capture()) ? named : -1;
        }
        int leg = checkout.order().legCount() - 1;
        while (leg >= 0 && !checkout.steps.capture(leg).operation().equals(shown.capture())) {
            leg--;
        }
        return leg;
    }

    /** By how much a refund exceeds what the others leave for the card and for each source. */
    private record Lack(long card, Funding funding) {
        long amount() {
            return card + funding.total();
        }
    }

    private Lack lackOfRoom(RestorationCommand.BookRefund shown, Checkout checkout, int leg) {
        Order.Leg sold = checkout.sold(leg);
        LegBalance balance = shard.refundable().find(checkout.key(), sold.seller());
        Funding funding = fundingOf(shown, sold);
        return new Lack(
                Math.max(0, shown.asked().amount() - funding.total() - balance.cardUnrefunded(sold)),
                funding.plus(balance.fundingRefunded).beyond(sold.funding()));
    }

    private Funding fundingOf(RestorationCommand.BookRefund shown, Order.Leg sold) {
        RefundTerms terms = RefundTerms.parse(shown.terms(), shown.asked().amount(), sold.funding());
        return terms == null
                ? Funding.NONE
                : shard.refundable()
                        .find(shown.subject(), sold.seller())
                        .fitted(sold, terms.shares().funding());
    }

    /**
     * Makes room to book a refund that failed late. Later refunds have used its amount again, so their share is taken
     * out of the leg's balance, and the same command puts it back.
     */
    private Split setAside(Checkout checkout, int leg, Lack lack) {
        long amount = lack.amount();
        if (amount == 0) {
            return Split.whole(0);
        }
        Split share = shard.refundable()
                .find(checkout.key(), checkout.sold(leg).seller())
                .refunded
                .share(amount);
        changeBalance(checkout, leg, balance -> {
            balance.refunded = balance.refunded.minus(share);
            balance.fundingRefunded = balance.fundingRefunded.beyond(lack.funding);
        });
        return share;
    }

    private void changeBalance(Checkout checkout, int leg, Consumer<LegBalance> change) {
        String seller = checkout.sold(leg).seller();
        LegBalance balance = shard.refundable().find(checkout.key(), seller);
        change.accept(balance);
        shard.refundable().save(checkout.key(), seller, balance);
    }

    /** A decline that is saved already came after the success, and is booked as its failure. */
    private void settleAsMade(Refund refund, Trace trace, Context context) {
        Outcome made = trace.asMade().outcome(refund.step().attempt());
        refund.settle(made, shard.refundable(), context);
        context.effects().settled(made.ref());
        shard.refunds().changed(refund, context.effects());
        bookFailure(isDeclined(trace, refund.currency()), trace, refund.currency(), context.nowMs());
    }

    /** Nothing is written for a shard that was never restored. What follows it never starts with a negative number. */
    @Override
    public void write(Encoder out) {
        if (count > 0) {
            out.number(-count).number(cluster);
        }
        if (hasEnded) {
            out.number(ENDED);
        }
    }

    void load(Decoder in) {
        if (in.fork().number() < 0) {
            count = (int) -in.number();
            cluster = in.number();
            hasEnded = in.fork().number() == ENDED;
            if (hasEnded) {
                in.number();
            }
        }
    }
}
