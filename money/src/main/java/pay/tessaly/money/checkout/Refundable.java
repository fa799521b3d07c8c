package pay.tessaly.money.checkout;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** How much of each leg can still be refunded. A refund counts from its reservation, so racing ones can't overshoot. */
public record Refundable(ShardHistory history) {
    public long left(String checkout, Order.Leg leg) {
        return find(checkout, leg.seller()).refundable(leg.split());
    }

    /** What has gone back to a leg's sources, or is reserved to. */
    public Funding returnedToSources(String checkout, String seller) {
        LegBalance balance = find(checkout, seller);
        return balance.fundingRefunded.plus(balance.fundingUnsold);
    }

    /** Whether its seller bears a chargeback of a capture that failed, as release 0.3 could leave it. */
    public boolean chargesFailedSale(String checkout, String seller) {
        LegBalance balance = find(checkout, seller);
        return balance.captureFailed && balance.bySeller != 0 && !balance.corrected;
    }

    /** See {@link LegBalance#mayMistake}. */
    public boolean mayMistakeWin(String checkout, String seller, long amount) {
        return find(checkout, seller).mayMistake(amount);
    }

    /** See {@link PerLeg#emptiedBefore}. */
    long emptied(Checkout checkout) {
        return IntStream.range(0, checkout.order().legCount())
                .filter(checkout::isSold)
                .mapToObj(checkout::sold)
                .filter(leg -> !leg.funding().isEmpty() && left(checkout.key(), leg) <= 0)
                .mapToLong(leg -> FullRefund.bitOf(leg.seller(), checkout.order()))
                .sum();
    }

    /**
     * Whether the leg still has the fee and the tax that are asked for. An amount that isn't left fails in any case.
     *
     * @param wasLost only for replaying a log of V0_7, which bounded a lost refund of a failed sale by the whole leg
     */
    Verdict admits(String checkout, Order.Leg leg, long amount, Allocation asked, boolean wasLost) {
        LegBalance found = find(checkout, leg.seller());
        LegBalance balance = wasLost && found.captureFailed ? new LegBalance() : found;
        return amount > balance.refundable(leg.split())
                ? Verdict.OK
                : balance.admits(leg.split(), asked.fee(), asked.tax());
    }

    /** Gives the amount's shares, or null if that much isn't left. */
    public @Nullable RefundShares take(
            String checkout, Order.Leg leg, long amount, Allocation asked, FeatureLevel level) {
        LegBalance balance = find(checkout, leg.seller());
        if (amount > balance.refundable(leg.split())) {
            return null;
        }
        Split usual = level.atLeast(FeatureLevel.V0_3)
                ? balance.nextSplit(
                        leg.split(), amount, level.atLeast(FeatureLevel.V0_6) ? asked.tax() : Allocation.UNSET)
                : leg.split().minus(balance.refunded).share(amount);
        balance.returnRest(leg.split(), usual, asked, level);
        return take(checkout, leg, balance, RefundShares.allocate(usual, balance.nextFunding(leg, amount), asked));
    }

    /** The same, for a lost refund that went to these sources alone. They have room for it. */
    RefundShares takeFromSources(
            String checkout, Order.Leg leg, Funding sources, Allocation asked, FeatureLevel level) {
        LegBalance balance = find(checkout, leg.seller());
        Split usual = balance.nextSplit(leg.split(), sources.total());
        balance.returnRest(leg.split(), usual, asked, level);
        return take(checkout, leg, balance, RefundShares.allocate(usual, sources, asked));
    }

    /**
     * The same, for a refund that a lost cluster made. Its fee and tax stand if the leg still has them or a client chose them,
     * and the totals are evened out later.
     *
     * @param lost null if the gateway has no terms for it. All of it went to the card then
     */
    @Nullable
    RefundShares takeAgain(
            String checkout, Order.Leg leg, long amount, @Nullable RefundShares lost, FeatureLevel level) {
        LegBalance balance = find(checkout, leg.seller());
        Funding funding = lost == null ? Funding.NONE : balance.fitted(leg, lost.funding());
        if (!balance.hasRoomFor(leg, amount - funding.total(), funding)) {
            return null;
        }
        var shares = new RefundShares(balance.nextSplit(leg.split(), amount), funding, 0, null);
        balance.returnRest(leg.split(), shares.split(), lost == null ? Allocation.USUAL : lost.asked(), level);
        if (lost != null
                && !lost.equals(shares)
                && (lost.isAllocated()
                        || balance.isAllocated()
                        || fitsIn(leg.split(), balance.refunded.plus(lost.split())))) {
            shares = new RefundShares(lost.split(), funding, lost.platformShare(), lost.usual());
            balance.mayBeUneven = true;
        }
        return take(checkout, leg, balance, shares);
    }

    private RefundShares take(String checkout, Order.Leg leg, LegBalance balance, RefundShares shares) {
        balance.take(shares);
        save(checkout, leg.seller(), balance);
        return shares;
    }

    private static boolean fitsIn(Split whole, Split part) {
        return part.beyond(whole).amount() == 0;
    }

    void giveBack(String checkout, String seller, Refund refund, Context context) {
        LegBalance balance = find(checkout, seller);
        balance.giveBack(refund, context);
        save(checkout, seller, balance);
    }

    void remember(String checkout, String seller, Refund refund, Context context) {
        LegBalance balance = find(checkout, seller);
        balance.remember(past -> past.with(refund, false), context);
        save(checkout, seller, balance);
    }

    LegBalance find(String checkout, String seller) {
        ShardHistory.Item item = history.find(key(checkout, seller));
        return item == null ? new LegBalance() : LegBalance.read(item.value());
    }

    void save(String checkout, String seller, LegBalance balance) {
        history.append(Stored.REFUNDABLE, key(checkout, seller), balance);
    }

    public static String key(String checkout, String seller) {
        return checkout + '#' + seller;
    }
}
