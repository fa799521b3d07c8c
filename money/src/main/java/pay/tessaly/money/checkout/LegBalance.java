package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.UnaryOperator;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Verdict;

/** What has left one leg since its capture. Only a leg with a refund or a late fact has one on record. */
public final class LegBalance implements Encodable {
    private static final int FUNDING_REFUNDED = 1;
    private static final int FUNDING_UNSOLD = 2;
    private static final int ALLOCATED_REFUNDS = 3;
    private static final int REALLOCATIONS = 4;
    private static final int PAST = 5;
    private static final int FEE_BESIDE_REFUNDS = 6;
    private static final int TAX_BESIDE_REFUNDS = 7;
    private static final int OPEN_DISPUTES = 8;
    private static final int DISPUTE_SHARES = 9;
    private static final int DISPUTE_STORY = 10;
    private static final int EARLY_REFUNDS = 11;
    private static final int UNSOLD_SHARE = 12;

    /** What the check of an upgrade from release 0.2 reads of a record. */
    public record Totals(
            Split refunded,
            String capture,
            String operation,
            long chargedBack,
            long bySeller,
            long excess,
            int breakNumber,
            boolean corrected) {
        public static Totals read(Decoder record) {
            LegBalance all = LegBalance.read(record);
            return new Totals(
                    all.refunded,
                    all.capture,
                    all.operation,
                    all.chargedBack,
                    all.bySeller,
                    all.excess,
                    all.breakNumber,
                    all.corrected);
        }
    }

    /** Refunds that are reserved or paid, and {@link #unsold}: all that gave back fee and tax. */
    Split refunded = Split.whole(0);

    /** The capture that the late facts name, or empty if there are none. Then nothing below is stored, unless it {@link #mayBeUneven}. */
    String capture = "";

    /** The gateway's id of the latest of them. */
    String operation = "";

    /** Chargebacks, less those that were won. It is negative while a win is ahead of its chargeback. */
    long chargedBack;

    boolean captureFailed;

    /** The refund that compensation made, if it failed after succeeding. */
    long reversalReturned;

    // Who bears what the gateway took back. These four add up to it, with the sources' part of what is unsold left out.
    long bySeller;
    long unsold;
    long held;
    long excess;

    /** The part of {@link #refunded} that is {@link #unsold}. It lacks whatever was unsold below V0_8. */
    Split unsoldShare = Split.whole(0);

    /** The break that has the excess, or 0. */
    int breakNumber;

    /** Release 0.2 opened a break for each chargeback. These share the excess with the first, until it next changes. */
    List<Integer> furtherBreaks = List.of();

    /** Whether it has had its {@link Correction}. */
    boolean corrected;

    /** Whether a refund's share has left {@link #refunded} since V0_4. The shares that remain may then be out of proportion. */
    boolean mayBeUneven;

    // What has gone back beside those shares, to even that out. Either may be negative.
    long evenedFee;
    long evenedTax;

    // What the refund of all the rest is to give back, and its amount has no room for.
    long feeBesideRefunds;
    long taxBesideRefunds;

    // The sources' parts of {@link #refunded}: that of a client's refunds, and that of {@link #unsold}.
    Funding fundingRefunded = Funding.NONE;
    Funding fundingUnsold = Funding.NONE;

    /** How many of the refunds have an {@link Allocation}. */
    int allocatedRefunds;

    Reallocations reallocations = Reallocations.NONE;
    OpenDisputes openDisputes = OpenDisputes.NONE;

    /** Of a capture that several legs share. Each of those legs lists the same disputes, the oldest first. */
    List<SharedCapture.Share> disputeShares = List.of();

    /** Only the first of those legs has it. */
    List<Long> disputeStory = List.of();

    List<SharedCapture.EarlyRefund> earlyRefunds = List.of();

    private LegPast past = LegPast.NONE;

    LegPast past(Context context) {
        return past.restores() == context.restores() ? past : new LegPast(context.restores(), List.of(), 0, 0);
    }

    void remember(UnaryOperator<LegPast> event, Context context) {
        if (context.keepsPast()) {
            past = event.apply(past(context));
        }
    }

    long refundable(Split leg) {
        return leg.amount() - refunded.amount() - bySeller;
    }

    /** What the card has paid, less a client's refunds to it. */
    long cardUnrefunded(Order.Leg leg) {
        return leg.card() - (refundedByClient() - fundingRefunded.total());
    }

    long cardUnsold() {
        return unsold - fundingUnsold.total();
    }

    /** Whether the card and each source can still get this much back. */
    boolean hasRoomFor(Order.Leg leg, long card, Funding funding) {
        return card <= cardUnrefunded(leg) - cardUnsold() - bySeller
                && funding.plus(fundingRefunded)
                        .plus(fundingUnsold)
                        .beyond(leg.funding())
                        .isEmpty();
    }

    /**
     * A lost refund's funding, with what a source has no room for moved to those that have. An earlier refund with no call was
     * worked out anew, and may have rounded otherwise.
     */
    Funding fitted(Order.Leg leg, Funding lost) {
        Funding left = leg.funding().beyond(fundingRefunded);
        Funding over = lost.beyond(left);
        if (over.isEmpty() || lost.total() > left.total()) {
            return lost;
        }
        Funding kept = lost.beyond(over);
        return kept.plus(left.beyond(kept).next(0, Funding.NONE, 0, over.total()));
    }

    /** The sources' part of the next refund. What a chargeback has taken counts as if the card hadn't paid it. */
    Funding nextFunding(Order.Leg leg, long amount) {
        return leg.funding().next(leg.card() - bySeller, fundingRefunded, leg.card() - cardUnrefunded(leg), amount);
    }

    /**
     * The usual fee and tax of the next amount that goes back. It keeps the leg's totals in proportion, unless a client has set
     * them otherwise: catching up would undo that. It is then in proportion to what is left.
     */
    Split nextSplit(Split leg, long amount) {
        return nextSplit(leg, amount, Allocation.UNSET);
    }

    /** @param statedTax if it is less than usual, it leaves the fee more room */
    Split nextSplit(Split leg, long amount, long statedTax) {
        if (!isAllocated()) {
            return ProRata.next(leg, refunded, amount);
        }
        long unrefunded = leg.amount() - refunded.amount();
        long fee = ProRata.scale(Math.max(0, leg.fee() - refunded.fee()), amount, unrefunded);
        long tax = ProRata.scale(Math.max(0, leg.tax() - refunded.tax()), amount, unrefunded);
        tax = Math.min(Math.min(tax, taxLeft(leg)), amount);
        long room = amount - (statedTax == Allocation.UNSET ? tax : Math.min(tax, statedTax));
        fee = Math.min(Math.min(fee, feeLeft(leg)), room);
        return new Split(amount, fee, Math.min(tax, amount - fee));
    }

    /** Whether a client or finance has said who bears something that still stands. */
    boolean isAllocated() {
        return allocatedRefunds > 0 || !reallocations.standing().isEmpty();
    }

    long feeLeft(Split leg) {
        return Math.max(0, leg.fee() - refunded.fee() - reallocations.total().fee());
    }

    long taxLeft(Split leg) {
        return Math.max(0, leg.tax() - refunded.tax() - reallocations.total().tax());
    }

    /** Whether this much fee and tax can still be given back. */
    Verdict admits(Split leg, long fee, long tax) {
        return fee > feeLeft(leg) ? Verdict.EXCEEDS_FEE : tax > taxLeft(leg) ? Verdict.EXCEEDS_TAX : Verdict.OK;
    }

    void take(RefundShares shares) {
        refunded = refunded.plus(shares.split());
        fundingRefunded = fundingRefunded.plus(shares.funding());
        allocatedRefunds += shares.isAllocated() ? 1 : 0;
        mayBeUneven |= shares.isAllocated();
    }

    /**
     * Must precede the taking of a refund. If that is of all the rest, it returns all fee and tax that it doesn't state.
     * Where they would fit into its amount, they give way to what it does state, as in any refund.
     *
     * @param usual see {@link #nextSplit}
     */
    void returnRest(Split leg, Split usual, Allocation asked, FeatureLevel level) {
        if (level.atLeast(FeatureLevel.V0_6) && isAllocated() && refunded.amount() + usual.amount() == leg.amount()) {
            Split own = asked.applyTo(usual);
            boolean lacksRoom = feeLeft(leg) + taxLeft(leg) > usual.amount();
            feeBesideRefunds = lacksRoom && asked.fee() == Allocation.UNSET ? feeLeft(leg) - own.fee() : 0;
            taxBesideRefunds = lacksRoom && asked.tax() == Allocation.UNSET ? taxLeft(leg) - own.tax() : 0;
        }
    }

    void giveBack(Refund refund, Context context) {
        feeBesideRefunds = 0;
        taxBesideRefunds = 0;
        RefundShares shares = refund.shares();
        remember(before -> before.with(refund, true), context);
        mayBeUneven |= context.level().atLeast(FeatureLevel.V0_4);
        addToRefunded(
                -shares.split().amount(), -shares.split().fee(), -shares.split().tax());
        fundingRefunded = fundingRefunded.beyond(shares.funding());
        allocatedRefunds -= shares.isAllocated() ? 1 : 0;
    }

    /**
     * Release 0.2 mixed chargebacks into the totals. Until its {@link Correction}, a leg's fee or tax can be a unit away from
     * the refunds' own sum, so the result is kept within bounds.
     */
    void addToRefunded(long moreAmount, long moreFee, long moreTax) {
        refunded = boundedSum(refunded, moreAmount, moreFee, moreTax);
    }

    public static Split boundedSum(Split total, long moreAmount, long moreFee, long moreTax) {
        long amount = total.amount() + moreAmount;
        long fee = Math.clamp(total.fee() + moreFee, 0, amount);
        return new Split(amount, fee, Math.clamp(total.tax() + moreTax, 0, amount - fee));
    }

    /** By a client's refunds that are reserved or paid. */
    long refundedByClient() {
        return refunded.amount() - unsold;
    }

    /** A win that is ahead of its chargeback is nobody's money yet. */
    long disputed() {
        return Math.max(0, chargedBack);
    }

    private long unallocated() {
        return Math.max(0, disputed() - reallocations.unwon());
    }

    void dispute(long amount, FeatureLevel level) {
        chargedBack += amount;
        if (level.atLeast(FeatureLevel.V0_6)) {
            openDisputes = openDisputes.plus(amount, unallocated());
        }
    }

    /** Forgets the facts of another capture with the same reference. Their break stays, for an operator. */
    void beOf(String ownCapture) {
        if (!capture.isEmpty() && !capture.equals(ownCapture)) {
            chargedBack = 0;
            excess = 0;
            breakNumber = 0;
            disputeShares = List.of();
            disputeStory = List.of();
        }
        capture = ownCapture;
    }

    /** Returns how much of it was of allocated disputes. */
    long win(long amount, FeatureLevel level) {
        long allocatedBefore = reallocations.unwon();
        long unallocatedBefore = unallocated();
        reallocations = level.atLeast(FeatureLevel.V0_6)
                ? reallocations.afterWin(amount, disputed())
                : reallocations.afterWinOfOldest(amount);
        chargedBack -= amount;
        openDisputes = openDisputes.afterWin(unallocatedBefore, unallocated());
        return Math.min(amount, allocatedBefore - reallocations.unwon());
    }

    /** Whether a win could be part of an allocated dispute, or the whole of one that isn't booked yet. */
    boolean mayMistake(long win) {
        return !reallocations.standing().isEmpty() && !reallocations.hasOneOf(win) && !openDisputes.hasOneOf(win);
    }

    /** For a chargeback that isn't allocated. */
    long unwonOf(long chargeback, FeatureLevel level) {
        return level.atLeast(FeatureLevel.V0_6) ? openDisputes.unwonOf(chargeback, unallocated()) : chargeback;
    }

    long takenBack(Order.Leg leg) {
        return disputed() + (captureFailed ? leg.card() : 0) - reversalReturned;
    }

    @Override
    public void write(Encoder out) {
        refunded.write(out);
        boolean hasFields = !fundingRefunded.isEmpty()
                || !fundingUnsold.isEmpty()
                || allocatedRefunds > 0
                || !reallocations.isEmpty()
                || !openDisputes.all().isEmpty()
                || !disputeShares.isEmpty()
                || !disputeStory.isEmpty()
                || !earlyRefunds.isEmpty()
                || unsoldShare.amount() > 0
                || past.restores() > 0;
        if (!capture.isEmpty() || mayBeUneven || hasFields) {
            out.text(capture)
                    .text(operation)
                    .number(chargedBack)
                    .flag(captureFailed)
                    .number(reversalReturned);
            out.number(bySeller).number(unsold).number(held).number(excess).number(breakNumber);
        }
        if (corrected || mayBeUneven || hasFields) {
            out.flag(corrected).list(furtherBreaks, (each, to) -> to.number(each));
            out.flag(mayBeUneven).number(evenedFee).number(evenedTax);
            TaggedFields.writeIfAny(out)
                    .nested(FUNDING_REFUNDED, fundingRefunded.orNull())
                    .nested(FUNDING_UNSOLD, fundingUnsold.orNull())
                    .number(ALLOCATED_REFUNDS, allocatedRefunds)
                    .nested(REALLOCATIONS, reallocations.isEmpty() ? null : reallocations)
                    .nested(PAST, past.restores() > 0 ? past : null)
                    .number(FEE_BESIDE_REFUNDS, feeBesideRefunds)
                    .number(TAX_BESIDE_REFUNDS, taxBesideRefunds)
                    .nested(OPEN_DISPUTES, openDisputes.all().isEmpty() ? null : openDisputes)
                    .nested(
                            DISPUTE_SHARES,
                            disputeShares.isEmpty() ? null : to -> to.list(disputeShares, SharedCapture.Share::write))
                    .nested(
                            DISPUTE_STORY,
                            disputeStory.isEmpty()
                                    ? null
                                    : to -> to.list(disputeStory, (each, list) -> list.number(each)))
                    .nested(
                            EARLY_REFUNDS,
                            earlyRefunds.isEmpty()
                                    ? null
                                    : to -> to.list(earlyRefunds, SharedCapture.EarlyRefund::write))
                    .nested(UNSOLD_SHARE, unsoldShare.amount() > 0 ? unsoldShare : null)
                    .end();
        }
    }

    /** Reads a whole record. */
    static LegBalance read(Decoder in) {
        LegBalance balance = new LegBalance();
        balance.refunded = Split.read(in);
        if (in.remaining() > 0) {
            balance.capture = in.text();
            balance.operation = in.text();
            balance.chargedBack = in.number();
            balance.captureFailed = in.flag();
            balance.reversalReturned = in.number();
            balance.bySeller = in.number();
            balance.unsold = in.number();
            balance.held = in.number();
            balance.excess = in.number();
            balance.breakNumber = in.count();
        }
        if (in.remaining() > 0) {
            balance.corrected = in.flag();
            balance.furtherBreaks = in.list(Decoder::count);
            balance.mayBeUneven = in.flag();
            balance.evenedFee = in.number();
            balance.evenedTax = in.number();
            TaggedFields fields = TaggedFields.readIfAny(in, UNSOLD_SHARE);
            balance.unsoldShare = requireNonNullElse(fields.nested(UNSOLD_SHARE, Split::read), Split.whole(0));
            balance.disputeStory =
                    requireNonNullElse(fields.nested(DISPUTE_STORY, list -> list.list(Decoder::number)), List.of());
            balance.earlyRefunds = requireNonNullElse(
                    fields.nested(EARLY_REFUNDS, list -> list.list(SharedCapture.EarlyRefund::read)), List.of());
            balance.disputeShares = requireNonNullElse(
                    fields.nested(DISPUTE_SHARES, list -> list.list(SharedCapture.Share::read)), List.of());
            balance.openDisputes =
                    requireNonNullElse(fields.nested(OPEN_DISPUTES, OpenDisputes::read), OpenDisputes.NONE);
            balance.feeBesideRefunds = fields.number(FEE_BESIDE_REFUNDS);
            balance.taxBesideRefunds = fields.number(TAX_BESIDE_REFUNDS);
            balance.past = requireNonNullElse(fields.nested(PAST, LegPast::read), LegPast.NONE);
            balance.fundingRefunded = Funding.in(fields, FUNDING_REFUNDED);
            balance.fundingUnsold = Funding.in(fields, FUNDING_UNSOLD);
            balance.allocatedRefunds = fields.count(ALLOCATED_REFUNDS);
            balance.reallocations =
                    requireNonNullElse(fields.nested(REALLOCATIONS, Reallocations::read), Reallocations.NONE);
        }
        return balance;
    }
}
