package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;

/** What has left one leg since its capture. Only a leg with a refund or a late fact has one on record. */
public final class LegBalance implements Encodable {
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

    // Who bears what the gateway took back. These four add up to it.
    long bySeller;
    long unsold;
    long held;
    long excess;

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

    long refundable(Split leg) {
        return leg.amount() - refunded.amount() - bySeller;
    }

    void giveBack(Split share, FeatureLevel level) {
        mayBeUneven |= level.atLeast(FeatureLevel.V0_4);
        addToRefunded(-share.amount(), -share.fee(), -share.tax());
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

    long takenBack(Split leg) {
        return disputed() + (captureFailed ? leg.amount() : 0) - reversalReturned;
    }

    @Override
    public void write(Encoder out) {
        refunded.write(out);
        if (!capture.isEmpty() || mayBeUneven) {
            out.text(capture)
                    .text(operation)
                    .number(chargedBack)
                    .flag(captureFailed)
                    .number(reversalReturned);
            out.number(bySeller).number(unsold).number(held).number(excess).number(breakNumber);
        }
        if (corrected || mayBeUneven) {
            out.flag(corrected).list(furtherBreaks, (each, to) -> to.number(each));
            out.flag(mayBeUneven).number(evenedFee).number(evenedTax);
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
        }
        return balance;
    }
}
