package pay.tessaly.money.checkout;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Clawbacks.Excess;
import pay.tessaly.money.checkout.Clawbacks.Fact;
import pay.tessaly.money.checkout.Clawbacks.Kind;
import pay.tessaly.money.checkout.Clawbacks.Renewed;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Step;

/** Brings one leg's entries in line with its state, by the rules of {@link Clawbacks}. Debits of the seller go first, so that no payout slips between. */
final class LegReview {
    private final Clawbacks clawbacks;
    private final Checkout checkout;
    private final int leg;
    private final Order.Leg sold;
    private final Step capture;
    private final Step reversal;
    private final LegBalance balance;
    private final Context context;

    LegReview(Clawbacks clawbacks, Checkout checkout, int leg, LegBalance balance, Context context) {
        this.clawbacks = clawbacks;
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
                chargeSeller(Math.min(takenBack - balance.bySeller - balance.unsold, balance.refundable(sold.split())));
            }
            held = holdForRefunds(takenBack - balance.bySeller - balance.cardUnsold());
        } else if (isOwn && reversal.hasSucceeded()) {
            held = clawbacks.withheldByLeg(checkout, checkout.steps.chargeOfLeg(leg))[leg];
        } else if (isOwn) {
            long amount = sold.card();
            held = checkout.isFinal() ? amount : Math.min(takenBack, amount);
        }
        if (!isSold && !checkout.isFinal() && !reversal.hasSucceeded()) {
            reversal.withhold(
                    isOwn && checkout.steps.oneCapture
                            ? clawbacks.shared(checkout).takenBack()
                            : held);
        }
        post(held - balance.held, EntryKind.CLAWBACK_HELD, EntryKind.CLAWBACK_RELEASED);
        balance.held = held;
        suspend(takenBack - balance.bySeller - balance.cardUnsold() - held + Math.min(0, balance.chargedBack));
        if (balance.mayBeUneven) {
            evenOut();
        }
        clawbacks.refundable.save(checkout.key(), sold.seller(), balance);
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
        clawbacks.refundable.save(checkout.key(), sold.seller(), balance);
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
                EntryKind.CHARGEBACK_REALLOCATED, balance.reallocations.posted().beyond(movedBefore));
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
            if (context.level().atLeast(FeatureLevel.V0_8)) {
                balance.unsoldShare = balance.unsoldShare.plus(share);
            }
            balance.fundingUnsold = balance.fundingUnsold.plus(funding);
            post(EntryKind.CAPTURE_FAILED, share, funding, balance.operation);
        }
    }

    private void resell(long card, Funding funding) {
        if (card + funding.total() > 0) {
            boolean isStored = balance.unsoldShare.amount() == balance.unsold;
            Split share = (isStored ? balance.unsoldShare : balance.refunded).share(card + funding.total());
            balance.unsoldShare = isStored ? balance.unsoldShare.minus(share) : Split.whole(0);
            balance.refunded = balance.refunded.minus(share);
            balance.unsold -= share.amount();
            balance.fundingUnsold = balance.fundingUnsold.beyond(funding);
            post(EntryKind.REFUND_RETURNED, share, funding, balance.operation);
        }
    }

    private void chargeBack(long more) {
        balance.bySeller += more;
        clawbacks.untold -= more;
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
                inFlight.stream().mapToLong(refund -> refund.shares().card()).sum());
    }

    private List<Refund> refundsInFlight() {
        return clawbacks.refundsInFlight(checkout, sold.seller());
    }

    void reclaim(Stream<Integer> breakNumbers, Renewed renewed) {
        List<Integer> numbers =
                breakNumbers.filter(number -> number != 0).distinct().toList();
        List<Integer> own = clawbacks.breaks().reclaim(numbers, excessOf(balance.excess), renewed, context.nowMs());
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
            balance.furtherBreaks.forEach(number -> clawbacks.breaks().restate(number, excessOf(0), context.nowMs()));
            balance.furtherBreaks = List.of();
            int number = clawbacks.breaks().restate(balance.breakNumber, excessOf(excess), context.nowMs());
            balance.excess = excess;
            balance.breakNumber = excess == 0 ? 0 : number;
        }
    }

    private Excess excessOf(long amount) {
        Kind kind = amount > 0
                ? (balance.captureFailed ? Kind.CAPTURE_FAILURE : Kind.CHARGEBACK)
                : (balance.reversalReturned > 0 ? Kind.REFUND_FAILURE : Kind.CHARGEBACK_REVERSAL);
        Fact cause =
                new Fact(kind, checkout.key(), sold.seller(), balance.capture, balance.operation, Math.abs(amount), "");
        return new Excess(cause, checkout.order().currency(), amount, checkout.gateway());
    }

    private void post(long change, EntryKind ifMore, EntryKind ifLess) {
        if (change != 0) {
            post(change > 0 ? ifMore : ifLess, Split.whole(Math.abs(change)), Funding.NONE, balance.operation);
        }
    }

    private void post(EntryKind kind, Split split, Funding funding, String operation) {
        context.post(
                clawbacks.tellDisputed(new Entry(
                                kind, sold.seller(), checkout.order().currency(), split, checkout.key(), "", operation)
                        .shared(funding, 0)
                        .at(checkout.gateway())),
                null);
    }
}
