package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.money.journal.Split;

/**
 * Follows the records of a leg that was charged back under release 0.2, to compare what happened with what {@link
 * Clawbacks#adopt} made of it.
 */
public final class ConvertedLeg {
    private final String checkout;
    private final String seller;
    private final List<Integer> breaks = new ArrayList<>();

    /** Release 0.2 kept one total for refunds and chargebacks. These are its last two values. */
    private Split earlier = Split.whole(0);

    private Split total = Split.whole(0);
    private Split ofChargebacks = Split.whole(0);
    private long chargedBack;
    private int unconverted;
    private @Nullable LegBalance converted;

    /** The shares of its refunds that are reserved or paid. */
    private final List<Split> shares = new ArrayList<>();

    /** The leg's total as it stands, and what keeping that within bounds has added to it since the upgrade. */
    private Split latest = Split.whole(0);

    private long boundedFee;
    private long boundedTax;

    public ConvertedLeg(String checkout, String seller) {
        this.checkout = checkout;
        this.seller = seller;
    }

    /** The key of the records that {@link #addTotals} takes. */
    public String key() {
        return Refundable.key(checkout, seller);
    }

    /** The upgrade saved the leg once for each chargeback. */
    public void addTotals(Decoder record) {
        LegBalance balance = LegBalance.read(record);
        if (balance.capture.isEmpty()) {
            earlier = total;
            total = balance.refunded;
            follow(total);
        } else if (unconverted > 0) {
            unconverted--;
            converted = balance;
        } else if (!balance.corrected) {
            follow(balance.refunded);
        }
        latest = balance.refunded;
    }

    /** A record has only the total. The share that came back is one that explains it, if possible without the bounds. */
    private void follow(Split next) {
        if (next.amount() > latest.amount()) {
            shares.add(LegBalance.boundedSum(next, -latest.amount(), -latest.fee(), -latest.tax()));
            return;
        }
        long fee = latest.fee() - next.fee();
        long tax = latest.tax() - next.tax();
        shares.stream()
                .filter(share -> share.amount() == latest.amount() - next.amount()
                        && next.equals(LegBalance.boundedSum(latest, -share.amount(), -share.fee(), -share.tax())))
                .min(Comparator.comparingLong(share -> Math.abs(share.fee() - fee) + Math.abs(share.tax() - tax)))
                .ifPresent(share -> {
                    shares.remove(share);
                    boundedFee += share.fee() - fee;
                    boundedTax += share.tax() - tax;
                });
    }

    /** @param breakNumber that of the break which took its excess, or 0 */
    public void addChargeback(long amount, long excess, int breakNumber) {
        chargedBack += amount;
        unconverted++;
        if (amount > excess) {
            ofChargebacks = ofChargebacks.plus(total.minus(earlier));
            shares.remove(total.minus(earlier));
        }
        if (breakNumber != 0) {
            breaks.add(breakNumber);
        }
    }

    public boolean isComplete() {
        return converted != null && unconverted == 0;
    }

    /** Whether later records can't change its correction. Only a total that the upgrade left wrong can meet the bounds. */
    public boolean isSettled() {
        return isComplete() && total.minus(ofChargebacks).equals(requireNonNull(converted).refunded);
    }

    /** Null if there is nothing to correct. A leg with a break always gets one, since another leg may have changed that. */
    public @Nullable Correction correction() {
        LegBalance made = requireNonNull(converted);
        Split refunds = total.minus(ofChargebacks);
        if (breaks.isEmpty()
                && made.breakNumber == 0
                && made.bySeller == chargedBack
                && refunds.equals(made.refunded)) {
            return null;
        }
        return new Correction(
                checkout,
                seller,
                chargedBack - made.chargedBack,
                ofChargebacks.amount() - made.bySeller,
                refunds.amount() - made.refunded.amount(),
                refunds.fee() - made.refunded.fee() - boundedFee,
                refunds.tax() - made.refunded.tax() - boundedTax,
                breaks);
    }
}
