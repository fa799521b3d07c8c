package pay.tessaly.money.legacy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.checkout.LegBalance;
import pay.tessaly.money.checkout.Refundable;
import pay.tessaly.money.journal.Split;

/**
 * Follows the records of a leg that was charged back under release 0.2, to compare what happened with what {@code
 * Clawbacks.adopt} made of it.
 */
final class ConvertedLeg {
    private final String checkout;
    private final String seller;
    private final String currency;
    private final List<Integer> breaks = new ArrayList<>();

    /** Release 0.2 kept one total for refunds and chargebacks. These are its last two values. */
    private Split earlier = Split.whole(0);

    private Split total = Split.whole(0);
    private Split ofChargebacks = Split.whole(0);
    private long chargedBack;
    private int unconverted;
    private LegBalance.@Nullable Totals converted;

    /** The shares of its refunds that are reserved or paid. */
    private final List<Split> shares = new ArrayList<>();

    /** The leg's total as it stands, and what keeping that within bounds has added to it since the upgrade. */
    private Split latest = Split.whole(0);

    private long boundedFee;
    private long boundedTax;

    /** Its excess as it stands, and the break that it takes for its own. */
    private long excess;

    private int breakNumber;
    private final List<Correction.Slip> slips = new ArrayList<>();

    /** @param before by currency, what the break had added to the clearing account until then */
    record ChangedBreak(int number, Map<String, Long> before) {}

    ConvertedLeg(String checkout, String seller, String currency) {
        this.checkout = checkout;
        this.seller = seller;
        this.currency = currency;
    }

    /** The key of the records that {@link #addTotals} takes. */
    String key() {
        return Refundable.key(checkout, seller);
    }

    /**
     * The upgrade saved the leg once for each chargeback.
     *
     * @param changed the break whose record comes just before this one, if any does
     */
    void addTotals(Decoder record, @Nullable ChangedBreak changed) {
        LegBalance.Totals balance = LegBalance.Totals.read(record);
        if (balance.capture().isEmpty()) {
            earlier = total;
            total = balance.refunded();
            follow(total);
        } else if (unconverted > 0) {
            unconverted--;
            converted = balance;
        } else if (!balance.corrected()) {
            follow(balance.refunded());
            if (changed != null && changed.number == breakNumber && balance.excess() != excess) {
                addSlips(changed, balance.operation());
            }
        }
        latest = balance.refunded();
        excess = balance.excess();
        breakNumber = balance.corrected() ? 0 : balance.breakNumber();
    }

    /** Release 0.3 took back what the break had, which another leg may have set, and not the leg's own excess. */
    private void addSlips(ChangedBreak changed, String operation) {
        Map<String, Long> lacking = new TreeMap<>(changed.before);
        lacking.merge(currency, excess, Long::sum);
        lacking.values().removeIf(amount -> amount == 0);
        lacking.forEach((of, amount) -> slips.add(new Correction.Slip(changed.number, operation, of, amount)));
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

    /** @param ownBreak the number of the break which took what was beyond the sale, or 0 */
    void addChargeback(long amount, long beyond, int ownBreak) {
        chargedBack += amount;
        unconverted++;
        if (amount > beyond) {
            ofChargebacks = ofChargebacks.plus(total.minus(earlier));
            shares.remove(total.minus(earlier));
        }
        if (ownBreak != 0) {
            breaks.add(ownBreak);
        }
    }

    boolean isComplete() {
        return converted != null && unconverted == 0;
    }

    /**
     * Whether later records can't change its correction. Only a total that the upgrade left wrong can meet the bounds, and only
     * a break from the upgrade can be shared.
     */
    boolean isSettled() {
        return isComplete()
                && breakNumber == 0
                && total.minus(ofChargebacks).equals(requireNonNull(converted).refunded());
    }

    /** Null if there is nothing to correct. A leg with a break always gets one, since another leg may have changed that. */
    @Nullable
    Correction correction() {
        LegBalance.Totals made = requireNonNull(converted);
        Split refunds = total.minus(ofChargebacks);
        if (breaks.isEmpty()
                && made.breakNumber() == 0
                && made.bySeller() == chargedBack
                && refunds.equals(made.refunded())) {
            return null;
        }
        return new Correction(
                checkout,
                seller,
                chargedBack - made.chargedBack(),
                ofChargebacks.amount() - made.bySeller(),
                refunds.amount() - made.refunded().amount(),
                refunds.fee() - made.refunded().fee() - boundedFee,
                refunds.tax() - made.refunded().tax() - boundedTax,
                breaks,
                slips);
    }
}
