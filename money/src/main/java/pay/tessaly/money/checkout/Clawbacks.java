package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * Decides who bears what the gateway takes back of a capture, by a chargeback or because the capture failed after all.
 * It reaches the clearing account at once, whatever else is under way, and goes to these in turn:
 *
 * <ol>
 *   <li>The seller, up to what the card paid and wasn't refunded. That much can't be refunded any more.
 *   <li>Refunds due, up to the refunds in flight; or all of it, if the leg isn't sold.
 *   <li>A break: the shopper got back more than they paid. It is negative if an undone checkout's shopper got less,
 *       or while a won dispute is ahead of its chargeback.
 * </ol>
 *
 * The shares depend only on the leg's present state, and not on the order of events. After each event they are worked
 * out again, and the differences are posted, so a refund that is declined or a dispute that is won needs no rule of its own.
 */
public final class Clawbacks {
    public enum Kind {
        CHARGEBACK,
        CHARGEBACK_REVERSAL,
        CAPTURE_FAILURE,
        REFUND_FAILURE
    }

    /**
     * @param seller empty if the fact concerns all the legs of a {@link SharedCapture}
     * @param capture the gateway's id of the leg's capture
     * @param operation that of the fact
     * @param refund the id of a client's refund that failed, otherwise empty
     */
    public record Fact(
            Kind kind, String checkout, String seller, String capture, String operation, long amount, String refund) {}

    /** @param amount what the shopper got back beyond their due. If it is negative, they are owed money */
    public record Excess(Fact cause, String currency, long amount, GatewayNumber gateway) {}

    /**
     * A break's id leads to the shard that opened it. If the break is from release 0.2, that shard's copy may be another leg's by now.
     * So a child gives it a new id, if it is open or is about to change.
     */
    public enum Renewed {
        NONE,
        OPEN,
        ALL
    }

    /** Where an excess is kept until someone decides whose it is. */
    public interface Suspense {
        /** Replaces the amount of a break, or with number 0 opens one. Returns its number. */
        int restate(int breakNumber, Excess excess, long nowMs);

        /**
         * Finds the breaks that hold an excess which is posted already. If those of these numbers that are the leg's don't add
         * up to it, or partly cancel out, a new one takes their place.
         *
         * @param renewed the shard's inherited breaks that it replaces in any case
         */
        List<Integer> reclaim(List<Integer> breakNumbers, Excess excess, Renewed renewed, long nowMs);

        /** Posts what the leg's change of a shared break should have. */
        void makeGood(Correction.Slip slip, String checkout, String seller, long nowMs);

        /** Whether both operations' rows have been breaks, and the first came first in the feed. */
        boolean cameInOrder(String checkout, String first, String second);
    }

    final Orchestrator shard;
    final Refundable refundable;
    private final Supplier<Suspense> suspense;

    /** How much more has been charged back than the entries so far tell. The next entry takes it, so it is 0 between commands. */
    long untold;

    Clawbacks(Orchestrator shard, Refundable refundable, Supplier<Suspense> suspense) {
        this.suspense = suspense;
        this.shard = shard;
        this.refundable = refundable;
    }

    Suspense breaks() {
        return suspense.get();
    }

    /** Whether the fact agrees with those that its leg has already. Legs that share a capture all have the same ones. */
    public boolean admits(Checkout checkout, Fact fact) {
        int leg = legsOf(checkout, fact)[0];
        LegBalance balance = refundable.find(fact.checkout, checkout.steps.partOf(leg));
        if (shard.level().atLeast(FeatureLevel.V0_4)) {
            return balance.capture.isEmpty()
                    || balance.capture.equals(fact.capture)
                    || checkout.steps.capture(leg).operation().equals(fact.capture);
        }
        return (balance.capture.isEmpty() || balance.capture.equals(fact.capture))
                && (fact.kind != Kind.CHARGEBACK_REVERSAL || fact.amount <= balance.chargedBack);
    }

    private static int[] legsOf(Checkout checkout, Fact fact) {
        return checkout.steps.legsOf(checkout.order().legOf(fact.seller)).toArray();
    }

    SharedCapture shared(Checkout checkout) {
        return new SharedCapture(checkout, this);
    }

    /** Whether the shares of a win may depend on which facts came before this dispute or win. */
    public boolean dependsOnOrder(Checkout checkout, boolean isWin, long amount) {
        return isWin ? shared(checkout).mayMistakeWin(amount) : shared(checkout).mayTakeAnothersWin(amount);
    }

    /** What each leg would bear of a fact about several, were it booked now. Legs that bear nothing are left out. */
    public List<LegShare> sharesOf(Checkout checkout, Fact fact) {
        return LegShare.allOf(shared(checkout).divide(fact), checkout);
    }

    /** How much of each leg, by its position, the latest attempt at a charge's reversal leaves out. */
    long[] withheldByLeg(Checkout checkout, int charge) {
        if (charge == CheckoutSteps.NO_LEG) {
            return shared(checkout).withheldByLeg();
        }
        long[] withheld = new long[checkout.order().legCount()];
        withheld[charge] = checkout.steps.reversal(charge).withheld();
        return withheld;
    }

    /** All legs take the fact before any is reviewed, since the reversal that they may share goes by their sum. */
    Verdict book(Checkout checkout, Fact fact, Context context) {
        int[] legs = legsOf(checkout, fact);
        int charge = checkout.steps.chargeOfLeg(legs[0]);
        Step reversal = checkout.steps.reversal(charge);
        Refund returned = fact.refund.isEmpty()
                ? null
                : (Refund) requireNonNull(shard.find(Saga.key(fact.checkout, fact.refund)));
        long[] amounts = new long[checkout.order().legCount()];
        if (fact.seller.isEmpty()) {
            amounts = shared(checkout).divideAndSave(fact);
        } else {
            amounts[legs[0]] = fact.amount;
        }
        boolean isLate = checkout.isFinal()
                || shard.restoration().takesFactsAsLate()
                || !context.level().atLeast(FeatureLevel.V0_4);
        if (fact.kind == Kind.REFUND_FAILURE && returned == null && !isLate) {
            reverseAgain(checkout, charge, fact, amounts, context);
            amounts = new long[amounts.length];
        }
        List<Runnable> reviews = new ArrayList<>();
        for (int leg : legs) {
            LegBalance balance = refundable.find(fact.checkout, checkout.steps.partOf(leg));
            balance.beOf(fact.capture);
            balance.operation = fact.operation;
            long disputedBefore = balance.chargedBack;
            take(fact.kind, amounts[leg], returned, balance, context);
            reviews.add(prepareReview(checkout, leg, balance, balance.chargedBack - disputedBefore, context));
        }
        reviews.forEach(Runnable::run);
        if (fact.kind == Kind.CHARGEBACK
                && fact.seller.isEmpty()
                && shared(checkout).wasOvertaken()) {
            SharedCapture capture = shared(checkout);
            reviewMoved(checkout, capture, capture.divideAgain(context), context);
        }
        if (returned != null) {
            String currency = checkout.order().currency();
            context.post(
                    new Entry(
                                    EntryKind.REFUND_RETURNED,
                                    fact.seller,
                                    currency,
                                    returned.split(),
                                    fact.checkout,
                                    fact.refund,
                                    fact.operation)
                            .shared(
                                    returned.shares().funding(),
                                    returned.shares().platformShare())
                            .at(checkout.gateway()),
                    null);
        }
        StepOutcomes.clawedBack(checkout, fact.kind == Kind.CAPTURE_FAILURE, context);
        if (reversal.isOutdated()) {
            context.effects()
                    .outdated(new OperationRef(
                            OperationRef.Kind.REVERSAL,
                            fact.checkout,
                            checkout.steps.partOf(charge),
                            reversal.attempt()));
        }
        return Verdict.OK;
    }

    private static void take(Kind kind, long amount, @Nullable Refund returned, LegBalance balance, Context context) {
        switch (kind) {
            case CHARGEBACK -> balance.dispute(amount, context.level());
            case CHARGEBACK_REVERSAL -> {
                if (amount > 0) {
                    long undone = balance.win(amount, context.level());
                    balance.remember(past -> past.afterWin(amount).afterUndoingAllocations(undone), context);
                }
            }
            case CAPTURE_FAILURE -> balance.captureFailed = true;
            case REFUND_FAILURE -> {
                if (returned != null) {
                    balance.giveBack(returned, context);
                } else {
                    balance.reversalReturned += amount;
                }
            }
        }
    }

    /** @param disputed how much more the leg has been charged back since its last review */
    private Runnable prepareReview(Checkout checkout, int leg, LegBalance balance, long disputed, Context context) {
        if (checkout.steps.oneCapture) {
            refundable.save(checkout.key(), checkout.steps.partOf(leg), balance);
        }
        return () -> {
            untold = disputed;
            new LegReview(this, checkout, leg, balance, context).run(false);
            untold = 0;
        };
    }

    /** See {@link SharedCapture#insertRefund}. */
    void insertRefund(Checkout checkout, int leg, long card, int disputes, Context context) {
        SharedCapture capture = shared(checkout);
        if (disputes != capture.disputeCount()) {
            reviewMoved(checkout, capture, capture.insertRefund(leg, card, disputes, context), context);
        }
    }

    /** The legs that bear more go first, so that no payout slips between. */
    void reviewMoved(Checkout checkout, SharedCapture capture, long[] more, Context context) {
        capture.save();
        checkout.steps
                .legsOf(CheckoutSteps.NO_LEG)
                .filter(leg -> more[leg] != 0)
                .boxed()
                .sorted(Comparator.comparingLong(leg -> -more[leg]))
                .forEach(leg -> prepareReview(checkout, leg, capture.balanceOf(leg), more[leg], context)
                        .run());
    }

    List<Refund> refundsInFlight(Checkout checkout, String seller) {
        return shard.openRefunds().stream()
                .filter(refund -> refund.step().isOpen()
                        && refund.seller().equals(seller)
                        && Saga.ownerOf(refund.key()).equals(checkout.key()))
                .toList();
    }

    /** Each entry of a review, and of its breaks, passes through here. */
    Entry tellDisputed(Entry entry) {
        long amount = untold;
        untold = 0;
        return shard.level().atLeast(FeatureLevel.V0_6) ? entry.disputing(amount) : entry;
    }

    Reply allocate(ChargebackAllocation asked, Context context) {
        return allocate(asked, false, 0, context);
    }

    /**
     * A chargeback is allocated once. Only what its seller still bears can be moved.
     *
     * @param wasLost a restore has lost it, so it came before any failure that has been booked since
     * @param disputed see {@link RestorationCommand.Reallocate}. Below V0_6 a lost one came before every such win
     */
    Reply allocate(ChargebackAllocation asked, boolean wasLost, long disputed, Context context) {
        ShardHistory.Item known = refundable.history().find(asked.key());
        if (known != null) {
            ChargebackAllocation first = ChargebackAllocation.read(known.value());
            return first.moved().equals(asked.moved()) ? Reply.of(first) : Verdict.ALREADY_ALLOCATED;
        }
        if (!(shard.find(asked.checkout()) instanceof Checkout checkout)
                || checkout.order().legOf(asked.seller()) < 0) {
            return Verdict.NOT_FOUND;
        }
        int leg = checkout.order().legOf(asked.seller());
        LegBalance balance = refundable.find(asked.checkout(), checkout.steps.partOf(leg));
        Split moved = asked.moved();
        long chargeback = asked.isOfShare() ? SharedCapture.shareOf(asked.operation(), balance) : asked.chargeback();
        long mostWon = chargeback - balance.openDisputes.unwonOf(chargeback, 0);
        long wonSince = wasLost ? Math.min(mostWon, balance.past(context).wonUnallocated()) : 0;
        long open = balance.unwonOf(chargeback, context.level());
        long most = Math.min(chargeback, open + wonSince);
        if (wonSince > 0 && disputed == 0 && context.level().atLeast(FeatureLevel.V0_6)) {
            return Verdict.ORDER_UNKNOWN;
        }
        long whole = disputed == 0 ? most : Math.clamp(disputed, most - wonSince, most);
        long won = whole - (most - wonSince);
        var standing = new Reallocations.Standing(moved, whole, balance.captureFailed ? 0 : whole - won);
        long borne = wasLost
                ? whole
                : Math.min(
                        whole, balance.bySeller - balance.reallocations.posted().amount());
        Verdict verdict = moved.amount() < 1 || moved.amount() > borne
                ? Verdict.EXCEEDS_CHARGEBACK
                : balance.admits(
                        checkout.sold(leg).split(),
                        standing.now().fee(),
                        standing.now().tax());
        if (verdict != Verdict.OK) {
            return verdict;
        }
        balance.reallocations = balance.reallocations.plus(standing);
        balance.openDisputes = balance.openDisputes.without(chargeback);
        balance.remember(past -> past.afterUndoingAllocations(won), context);
        balance.mayBeUneven = true;
        new LegReview(this, checkout, leg, balance, context).run(false);
        ChargebackAllocation saved = asked.at(checkout.steps.partOf(leg), context.nowMs());
        refundable.history().append(Stored.CHARGEBACK_ALLOCATION, saved.key(), saved);
        context.effects()
                .accepted(new Act(
                        "chargeback.allocated",
                        saved.checkout(),
                        saved.seller(),
                        saved.operation(),
                        saved.currency(),
                        moved.amount(),
                        saved.requester()));
        return Reply.of(saved);
    }

    /** Gives the allocation, and then whether entries of its leg's allocations have yet to reach the ledger. */
    Reply showAllocation(String key) {
        ShardHistory.Item item = refundable.history().find(key);
        if (item == null) {
            return Verdict.NOT_FOUND;
        }
        ChargebackAllocation saved = ChargebackAllocation.read(item.value());
        boolean isPosting = shard.outbox()
                .holds(entry -> entry.kind().cause() == EntryKind.Cause.ALLOCATION
                        && entry.checkout().equals(saved.checkout())
                        && entry.seller().equals(saved.seller()));
        return Reply.of(out -> {
            saved.write(out);
            out.flag(isPosting);
        });
    }

    /** The money is due to the shopper again. {@link Compensation} opens the next attempt. */
    private void reverseAgain(Checkout checkout, int charge, Fact fact, long[] amounts, Context context) {
        String currency = checkout.order().currency();
        Step reversal = checkout.steps.reversal(charge);
        var ref = new OperationRef(
                OperationRef.Kind.REVERSAL, fact.checkout, checkout.steps.partOf(charge), reversal.attempt());
        shard.declines().saveToBeMatched(new Decline(ref, fact.operation, currency, fact.amount), checkout.gateway());
        reversal.waive();
        checkout.steps
                .legsOf(charge)
                .filter(leg -> amounts[leg] > 0)
                .forEach(leg -> context.post(
                        new Entry(
                                        EntryKind.CLAWBACK_RELEASED,
                                        checkout.steps.partOf(leg),
                                        currency,
                                        Split.whole(amounts[leg]),
                                        fact.checkout,
                                        "",
                                        fact.operation)
                                .at(checkout.gateway()),
                        null));
    }

    /**
     * Makes this much of a sold leg refundable, for a refund that the gateway has made already, by taking it off what the
     * seller bears. A {@link #review} must follow the refund's reservation.
     */
    void makeRoom(Checkout checkout, int leg, long card, Funding funding, Context context) {
        LegBalance balance =
                refundable.find(checkout.key(), checkout.order().legs().get(leg).seller());
        if (!balance.hasRoomFor(checkout.sold(leg), card, funding)) {
            new LegReview(this, checkout, leg, balance, context).makeRoom(card, funding);
        }
    }

    /** After one of the leg's refunds has ended. */
    void review(String checkoutId, String seller, Context context) {
        LegBalance balance = refundable.find(checkoutId, seller);
        if (!balance.capture.isEmpty() || balance.mayBeUneven) {
            Checkout checkout = (Checkout) requireNonNull(shard.find(checkoutId));
            new LegReview(this, checkout, checkout.order().legOf(seller), balance, context).run(false);
        }
    }

    /** After a step of a charge with late facts has ended. */
    void reviewCharge(Checkout checkout, int charge, Context context) {
        checkout.steps.legsOf(charge).forEach(leg -> review(checkout, leg, false, context));
    }

    /** For a leg with late facts, as just before its sale is posted. */
    void review(Checkout checkout, int leg, boolean isBeingSold, Context context) {
        LegBalance balance =
                refundable.find(checkout.key(), checkout.order().legs().get(leg).seller());
        new LegReview(this, checkout, leg, balance, context).run(isBeingSold);
    }

    /** Takes over a chargeback that release 0.2 booked, which counted the seller's part of it as refunded. */
    public void adopt(Fact chargeback, long excess, int breakNumber) {
        LegBalance balance = refundable.find(chargeback.checkout, chargeback.seller);
        long bySeller = chargeback.amount - excess;
        balance.capture = chargeback.capture;
        balance.operation = chargeback.operation;
        if (bySeller > 0) {
            balance.refunded = balance.refunded.minus(balance.refunded.share(bySeller));
        }
        balance.bySeller += bySeller;
        balance.chargedBack += bySeller;
        // Any further break is left to the leg's correction.
        if (excess > 0 && balance.breakNumber == 0) {
            balance.chargedBack += excess;
            balance.excess = excess;
            balance.breakNumber = breakNumber;
        }
        refundable.save(chargeback.checkout, chargeback.seller, balance);
    }

    Verdict correct(Checkout checkout, Correction correction, Context context) {
        LegBalance balance = refundable.find(correction.checkout(), correction.seller());
        if (!balance.corrected) {
            balance.corrected = true;
            balance.mayBeUneven = true;
            balance.chargedBack += correction.chargedBack();
            balance.bySeller += correction.bySeller();
            balance.excess += correction.chargedBack() - correction.bySeller();
            balance.addToRefunded(correction.refunded(), correction.refundedFee(), correction.refundedTax());
            correction
                    .slips()
                    .forEach(slip ->
                            suspense.get().makeGood(slip, correction.checkout(), correction.seller(), context.nowMs()));
            LegReview review =
                    new LegReview(this, checkout, checkout.order().legOf(correction.seller()), balance, context);
            review.reclaim(Stream.concat(correction.breaks().stream(), Stream.of(balance.breakNumber)), Renewed.OPEN);
            review.run(false);
        }
        return Verdict.OK;
    }
}
