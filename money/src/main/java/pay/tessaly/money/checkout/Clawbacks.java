package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.ProRata;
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
    private final Refundable refundable;
    private final Supplier<Suspense> suspense;

    /** How much more has been charged back than the entries so far tell. The next entry takes it, so it is 0 between commands. */
    private long untold;

    Clawbacks(Orchestrator shard, Refundable refundable, Supplier<Suspense> suspense) {
        this.suspense = suspense;
        this.shard = shard;
        this.refundable = refundable;
    }

    Suspense breaks() {
        return suspense.get();
    }

    /** Whether the fact agrees with those that its leg has already. */
    public boolean admits(Fact fact, Step capture) {
        LegBalance balance = refundable.find(fact.checkout, fact.seller);
        if (shard.level().atLeast(FeatureLevel.V0_4)) {
            return balance.capture.isEmpty()
                    || balance.capture.equals(fact.capture)
                    || capture.operation().equals(fact.capture);
        }
        return (balance.capture.isEmpty() || balance.capture.equals(fact.capture))
                && (fact.kind != Kind.CHARGEBACK_REVERSAL || fact.amount <= balance.chargedBack);
    }

    Verdict book(Checkout checkout, Fact fact, Context context) {
        LegBalance balance = refundable.find(fact.checkout, fact.seller);
        int leg = checkout.order().legOf(fact.seller);
        Step reversal = checkout.steps().reversal(leg);
        if (!balance.capture.isEmpty() && !balance.capture.equals(fact.capture)) {
            // Those facts were of another capture with the same reference. Their break stays, for an operator.
            balance.chargedBack = 0;
            balance.excess = 0;
            balance.breakNumber = 0;
        }
        balance.capture = fact.capture;
        balance.operation = fact.operation;
        Refund returned = fact.refund.isEmpty()
                ? null
                : (Refund) requireNonNull(shard.find(Saga.key(fact.checkout, fact.refund)));
        long disputedBefore = balance.chargedBack;

        switch (fact.kind) {
            case CHARGEBACK -> balance.dispute(fact.amount, context.level());
            case CHARGEBACK_REVERSAL -> {
                long undone = balance.win(fact.amount, context.level());
                balance.remember(past -> past.afterWin(fact.amount).afterUndoingAllocations(undone), context);
            }
            case CAPTURE_FAILURE -> balance.captureFailed = true;
            case REFUND_FAILURE -> {
                if (returned != null) {
                    balance.giveBack(returned, context);
                } else if (checkout.isFinal()
                        || shard.restoration().takesFactsAsLate()
                        || !context.level().atLeast(FeatureLevel.V0_4)) {
                    balance.reversalReturned += fact.amount;
                } else {
                    reverseAgain(checkout, reversal, fact, context);
                }
            }
        }
        untold = balance.chargedBack - disputedBefore;
        new Review(checkout, leg, balance, context).run(false);
        untold = 0;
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
                            OperationRef.Kind.REVERSAL, fact.checkout, fact.seller, reversal.attempt()));
        }
        return Verdict.OK;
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
        LegBalance balance = refundable.find(asked.checkout(), asked.seller());
        Split moved = asked.moved();
        long mostWon = asked.chargeback() - balance.openDisputes.unwonOf(asked.chargeback(), 0);
        long wonSince = wasLost ? Math.min(mostWon, balance.past(context).wonUnallocated()) : 0;
        long open = balance.unwonOf(asked.chargeback(), context.level());
        long most = Math.min(asked.chargeback(), open + wonSince);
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
        balance.openDisputes = balance.openDisputes.without(asked.chargeback());
        balance.remember(past -> past.afterUndoingAllocations(won), context);
        balance.mayBeUneven = true;
        new Review(checkout, leg, balance, context).run(false);
        ChargebackAllocation saved = asked.at(context.nowMs());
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
    private void reverseAgain(Checkout checkout, Step reversal, Fact fact, Context context) {
        String currency = checkout.order().currency();
        var ref = new OperationRef(OperationRef.Kind.REVERSAL, fact.checkout, fact.seller, reversal.attempt());
        shard.declines().saveToBeMatched(new Decline(ref, fact.operation, currency, fact.amount), checkout.gateway());
        reversal.waive();
        Split amount = Split.whole(fact.amount);
        context.post(
                new Entry(EntryKind.CLAWBACK_RELEASED, fact.seller, currency, amount, fact.checkout, "", fact.operation)
                        .at(checkout.gateway()),
                null);
    }

    /**
     * Makes this much of a sold leg refundable, for a refund that the gateway has made already, by taking it off what the
     * seller bears. A {@link #review} must follow the refund's reservation.
     */
    void makeRoom(Checkout checkout, int leg, long card, Funding funding, Context context) {
        LegBalance balance =
                refundable.find(checkout.key(), checkout.order().legs().get(leg).seller());
        if (!balance.hasRoomFor(checkout.sold(leg), card, funding)) {
            new Review(checkout, leg, balance, context).makeRoom(card, funding);
        }
    }

    /** After one of the leg's refunds has ended. */
    void review(String checkoutId, String seller, Context context) {
        LegBalance balance = refundable.find(checkoutId, seller);
        if (!balance.capture.isEmpty() || balance.mayBeUneven) {
            Checkout checkout = (Checkout) requireNonNull(shard.find(checkoutId));
            new Review(checkout, checkout.order().legOf(seller), balance, context).run(false);
        }
    }

    /** After a step of a leg with late facts has ended, or just before its sale is posted. */
    void review(Checkout checkout, int leg, boolean isBeingSold, Context context) {
        LegBalance balance =
                refundable.find(checkout.key(), checkout.order().legs().get(leg).seller());
        new Review(checkout, leg, balance, context).run(isBeingSold);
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
            Review review = new Review(checkout, checkout.order().legOf(correction.seller()), balance, context);
            review.reclaim(Stream.concat(correction.breaks().stream(), Stream.of(balance.breakNumber)), Renewed.OPEN);
            review.run(false);
        }
        return Verdict.OK;
    }

    /** Brings one leg's entries in line with its state. Debits of the seller go first, so that no payout slips between. */
    private final class Review {
        private final Checkout checkout;
        private final int leg;
        private final Order.Leg sold;
        private final Step capture;
        private final Step reversal;
        private final LegBalance balance;
        private final Context context;

        Review(Checkout checkout, int leg, LegBalance balance, Context context) {
            this.checkout = checkout;
            this.balance = balance;
            this.context = context;
            this.leg = leg;
            sold = checkout.sold(leg);
            capture = checkout.steps().capture(leg);
            reversal = checkout.steps().reversal(leg);
        }

        void run(boolean isBeingSold) {
            boolean isSold = isBeingSold || checkout.isSold(leg);
            // A fact may come before its capture's answer. If that names another operation, the fact isn't this leg's.
            boolean isOwn = capture.isOpen()
                    || (capture.isUnused() && !checkout.isFinal())
                    || (capture.hasSucceeded() && capture.operation().equals(balance.capture));
            long takenBack = balance.takenBack(sold);
            long held = 0;
            if (isOwn && isSold) {
                if (context.level().atLeast(FeatureLevel.V0_4)) {
                    shareWithSeller(0, Funding.NONE);
                } else {
                    chargeSeller(
                            Math.min(takenBack - balance.bySeller - balance.unsold, balance.refundable(sold.split())));
                }
                held = holdForRefunds(takenBack - balance.bySeller - balance.cardUnsold());
            } else if (isOwn && reversal.hasSucceeded()) {
                held = reversal.withheld();
            } else if (isOwn) {
                long amount = sold.card();
                held = checkout.isFinal() ? amount : Math.min(takenBack, amount);
            }
            if (!isSold && !checkout.isFinal() && !reversal.hasSucceeded()) {
                reversal.withhold(held);
            }
            post(held - balance.held, EntryKind.CLAWBACK_HELD, EntryKind.CLAWBACK_RELEASED);
            balance.held = held;
            suspend(takenBack - balance.bySeller - balance.cardUnsold() - held + Math.min(0, balance.chargedBack));
            if (balance.mayBeUneven) {
                evenOut();
            }
            refundable.save(checkout.key(), sold.seller(), balance);
        }

        /** A refund's shares are fixed when it is reserved, and are in proportion only together with all that came before.
         * Those that were chosen stand as they are, unless the sale was never paid for. */
        private void evenOut() {
            Split whole = sold.split();
            Split given = balance.refunded;
            boolean stand = balance.isAllocated() && !balance.captureFailed;
            long fee = (stand
                            ? balance.feeBesideRefunds
                            : ProRata.shortfall(whole.fee(), whole.amount(), given.fee(), given.amount()))
                    - balance.evenedFee;
            long tax = (stand
                            ? balance.taxBesideRefunds
                            : ProRata.shortfall(whole.tax(), whole.amount(), given.tax(), given.amount()))
                    - balance.evenedTax;
            if ((fee != 0 || tax != 0) && refundsInFlight().isEmpty()) {
                postRounding(EntryKind.ROUNDING_KEPT, Math.max(0, -fee), Math.max(0, -tax));
                postRounding(EntryKind.ROUNDING_RETURNED, Math.max(0, fee), Math.max(0, tax));
                balance.evenedFee += fee;
                balance.evenedTax += tax;
            }
        }

        private void postRounding(EntryKind kind, long fee, long tax) {
            postIfAny(kind, new Split(fee + tax, fee, tax));
        }

        private void postIfAny(EntryKind kind, Split split) {
            if (split.amount() > 0) {
                post(kind, split, Funding.NONE, "");
            }
        }

        void makeRoom(long card, Funding funding) {
            shareWithSeller(card, funding);
            refundable.save(checkout.key(), sold.seller(), balance);
        }

        /**
         * A seller bears a chargeback whole, unless finance has moved it. A sale that was never paid for gives its fee, tax and
         * funding back too, and leaves nothing for a chargeback to take.
         *
         * @param sparedCard with {@code spared}, what is to stay refundable
         */
        private void shareWithSeller(long sparedCard, Funding spared) {
            long card = balance.cardUnrefunded(sold);
            card = sparedCard == 0 ? card : Math.max(0, card - sparedCard);
            Funding funding =
                    balance.captureFailed ? sold.funding().beyond(balance.fundingRefunded.plus(spared)) : Funding.NONE;
            long moreCard = (balance.captureFailed ? card : 0) - balance.cardUnsold();
            long bySeller = balance.captureFailed ? 0 : Math.min(balance.disputed(), card);
            Split movedBefore = balance.reallocations.posted();
            balance.reallocations = balance.reallocations.postedUpTo(Math.max(0, bySeller));
            postIfAny(EntryKind.REALLOCATION_REVERSED, movedBefore.beyond(balance.reallocations.posted()));
            unsell(Math.max(0, moreCard), funding.beyond(balance.fundingUnsold));
            resell(Math.max(0, -moreCard), balance.fundingUnsold.beyond(funding));
            chargeBack(bySeller - balance.bySeller);
            postIfAny(
                    EntryKind.CHARGEBACK_REALLOCATED,
                    balance.reallocations.posted().beyond(movedBefore));
        }

        /** The rule of release 0.3, which left with the seller what they bore before the capture failed. */
        private void chargeSeller(long more) {
            if (balance.captureFailed && more > 0) {
                unsell(more, Funding.NONE);
            } else {
                chargeBack(more);
            }
        }

        private void unsell(long card, Funding funding) {
            if (card + funding.total() > 0) {
                Split share = balance.nextSplit(sold.split(), card + funding.total());
                balance.refunded = balance.refunded.plus(share);
                balance.unsold += share.amount();
                balance.fundingUnsold = balance.fundingUnsold.plus(funding);
                post(EntryKind.CAPTURE_FAILED, share, funding, balance.operation);
            }
        }

        private void resell(long card, Funding funding) {
            if (card + funding.total() > 0) {
                Split share = balance.refunded.share(card + funding.total());
                balance.refunded = balance.refunded.minus(share);
                balance.unsold -= share.amount();
                balance.fundingUnsold = balance.fundingUnsold.beyond(funding);
                post(EntryKind.REFUND_RETURNED, share, funding, balance.operation);
            }
        }

        private void chargeBack(long more) {
            balance.bySeller += more;
            untold -= more;
            post(more, EntryKind.CHARGEBACK, EntryKind.CHARGEBACK_REVERSED);
        }

        /** Returns how much of the rest the refunds in flight cover. While there is a rest, none of them should leave. */
        private long holdForRefunds(long rest) {
            if (rest == 0 && balance.held == 0) {
                return 0;
            }
            List<Refund> inFlight = refundsInFlight();
            if (context.level().atLeast(FeatureLevel.V0_4)) {
                for (Refund refund : inFlight) {
                    refund.step().withhold(rest > 0 ? refund.shares().card() : 0);
                    if (rest > 0) {
                        refund.forEachOpenCall(call -> context.effects().outdated(call.ref()));
                    }
                }
            }
            return Math.min(
                    rest,
                    inFlight.stream()
                            .mapToLong(refund -> refund.shares().card())
                            .sum());
        }

        private List<Refund> refundsInFlight() {
            return shard.openRefunds().stream()
                    .filter(refund -> refund.step().isOpen()
                            && refund.seller().equals(sold.seller())
                            && Saga.ownerOf(refund.key()).equals(checkout.key()))
                    .toList();
        }

        void reclaim(Stream<Integer> breakNumbers, Renewed renewed) {
            List<Integer> numbers =
                    breakNumbers.filter(number -> number != 0).distinct().toList();
            List<Integer> own = suspense.get().reclaim(numbers, excessOf(balance.excess), renewed, context.nowMs());
            balance.breakNumber = own.isEmpty() ? 0 : own.getFirst();
            balance.furtherBreaks = own.stream().skip(1).toList();
        }

        private void suspend(long excess) {
            if (excess != balance.excess) {
                if (balance.breakNumber != 0 && context.level().atLeast(FeatureLevel.V0_4)) {
                    // Until its correction, a leg may share its break with another.
                    reclaim(
                            Stream.concat(Stream.of(balance.breakNumber), balance.furtherBreaks.stream()),
                            balance.corrected ? Renewed.ALL : Renewed.NONE);
                }
                balance.furtherBreaks.forEach(number -> suspense.get().restate(number, excessOf(0), context.nowMs()));
                balance.furtherBreaks = List.of();
                int number = suspense.get().restate(balance.breakNumber, excessOf(excess), context.nowMs());
                balance.excess = excess;
                balance.breakNumber = excess == 0 ? 0 : number;
            }
        }

        private Excess excessOf(long amount) {
            Kind kind = amount > 0
                    ? (balance.captureFailed ? Kind.CAPTURE_FAILURE : Kind.CHARGEBACK)
                    : (balance.reversalReturned > 0 ? Kind.REFUND_FAILURE : Kind.CHARGEBACK_REVERSAL);
            Fact cause = new Fact(
                    kind, checkout.key(), sold.seller(), balance.capture, balance.operation, Math.abs(amount), "");
            return new Excess(cause, checkout.order().currency(), amount, checkout.gateway());
        }

        private void post(long change, EntryKind ifMore, EntryKind ifLess) {
            if (change != 0) {
                post(change > 0 ? ifMore : ifLess, Split.whole(Math.abs(change)), Funding.NONE, balance.operation);
            }
        }

        private void post(EntryKind kind, Split split, Funding funding, String operation) {
            context.post(
                    tellDisputed(new Entry(
                                    kind,
                                    sold.seller(),
                                    checkout.order().currency(),
                                    split,
                                    checkout.key(),
                                    "",
                                    operation)
                            .shared(funding, 0)
                            .at(checkout.gateway())),
                    null);
        }
    }
}
