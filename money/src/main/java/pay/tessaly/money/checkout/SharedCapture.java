package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.ProRata;

/**
 * Divides what the gateway says of an order's one capture among the legs that it paid for, since the gateway names no seller. Each leg then
 * takes its share by the rules of {@link Clawbacks}, as if it had a capture of its own.
 *
 * <ul>
 *   <li>A dispute is divided in proportion to what the card has paid for each leg, and hasn't got back. Any rest goes to the legs with
 *       refunds in flight, which it may stop, and then to those that were refunded, where it opens a break.
 *   <li>The shares are saved, and a win returns money in the same shares. It names no dispute, so its amount must tell whose it is.
 * </ul>
 *
 * Arrays have an amount for each of the order's legs, by position.
 */
final class SharedCapture {
    /** Further disputes aren't listed, and their wins go by what each leg has disputed. */
    private static final int MAX_LISTED = 100;

    /**
     * One leg's part in one dispute.
     *
     * @param weight what the leg had left to dispute at the time
     */
    record Share(String dispute, long weight, long amount, long unwon) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(dispute).number(weight).number(amount).number(unwon);
        }

        static Share read(Decoder in) {
            return new Share(in.text(), in.number(), in.number(), in.number());
        }
    }

    private final Checkout checkout;
    private final Clawbacks clawbacks;
    private final int[] legs;
    private final Map<Integer, LegBalance> balances = new HashMap<>();

    SharedCapture(Checkout checkout, Clawbacks clawbacks) {
        this.checkout = checkout;
        this.clawbacks = clawbacks;
        legs = checkout.steps.legsOf(NO_LEG).toArray();
    }

    LegBalance balanceOf(int leg) {
        return balances.computeIfAbsent(
                leg, _ -> clawbacks.refundable.find(checkout.key(), checkout.steps.partOf(leg)));
    }

    void save() {
        for (int leg : legs) {
            clawbacks.refundable.save(checkout.key(), checkout.steps.partOf(leg), balanceOf(leg));
        }
    }

    /** It is 0 for a dispute that isn't listed. */
    static long shareOf(String dispute, LegBalance balance) {
        return balance.disputeShares.stream()
                .filter(share -> share.dispute.equals(dispute))
                .mapToLong(Share::amount)
                .sum();
    }

    long[] divide(Clawbacks.Fact fact) {
        Arrays.stream(legs).forEach(leg -> balanceOf(leg).beOf(fact.capture()));
        return switch (fact.kind()) {
            case CHARGEBACK ->
                fill(
                        fact.amount(),
                        leg -> -balanceOf(leg).chargedBack,
                        this::undisputed,
                        leg -> undisputed(leg) + inFlight(leg),
                        leg -> checkout.soldCard(leg) - balanceOf(leg).chargedBack);
            case CHARGEBACK_REVERSAL -> {
                int dispute = disputeWonBy(fact.amount());
                yield fill(
                        fact.amount(),
                        leg -> dispute < 0 ? 0 : share(leg, dispute).unwon,
                        leg -> balanceOf(leg).disputed());
            }
            case CAPTURE_FAILURE -> byLeg(checkout::soldCard);
            case REFUND_FAILURE -> {
                long[] withheld = withheldByLeg();
                yield byLeg(leg -> checkout.soldCard(leg) - withheld[leg]);
            }
        };
    }

    long[] divideAndSave(Clawbacks.Fact fact) {
        long[] amounts = divide(fact);
        int won = disputeWonBy(fact.amount());
        boolean isListed = fact.kind() == Clawbacks.Kind.CHARGEBACK && disputeCount() < MAX_LISTED;
        for (int leg : legs) {
            LegBalance balance = balanceOf(leg);
            if (isListed) {
                long unwon = Math.max(0, amounts[leg] + Math.min(0, balance.chargedBack));
                var share = new Share(fact.operation(), undisputed(leg), amounts[leg], unwon);
                balance.disputeShares = Stream.concat(balance.disputeShares.stream(), Stream.of(share))
                        .toList();
            } else if (fact.kind() == Clawbacks.Kind.CHARGEBACK_REVERSAL) {
                balance.disputeShares = afterWin(balance.disputeShares, won, amounts[leg]);
            }
        }
        save();
        return amounts;
    }

    private long undisputed(int leg) {
        return balanceOf(leg).cardUnrefunded(checkout.sold(leg)) - balanceOf(leg).chargedBack;
    }

    private long inFlight(int leg) {
        return clawbacks.refundsInFlight(checkout, checkout.steps.partOf(leg)).stream()
                .mapToLong(refund -> refund.shares().card())
                .sum();
    }

    /** The oldest with just this much open, or else the oldest with more, or else -1. */
    private int disputeWonBy(long amount) {
        return IntStream.concat(
                        IntStream.range(0, disputeCount()).filter(dispute -> unwonOf(dispute) == amount),
                        IntStream.range(0, disputeCount()).filter(dispute -> unwonOf(dispute) > amount))
                .findFirst()
                .orElse(-1);
    }

    /** A win that is of no one dispute counts for the oldest ones. */
    private static List<Share> afterWin(List<Share> shares, int dispute, long amount) {
        List<Share> after = new ArrayList<>(shares);
        long left = amount;
        for (int each = Math.max(0, dispute); each < after.size(); each++) {
            Share share = after.get(each);
            long won = Math.min(left, share.unwon);
            after.set(each, new Share(share.dispute, share.weight, share.amount, share.unwon - won));
            left -= won;
        }
        return after;
    }

    /**
     * Divides the disputes from this one on again, since a restore has booked them ahead of a refund that came before them. One that is
     * won in part or allocated stays as it is.
     *
     * @return how much more each leg has been charged back
     */
    long[] divideWithout(int refunded, long card, int firstDispute, FeatureLevel level) {
        long[] more = new long[checkout.order().legCount()];
        for (int each = firstDispute; each < disputeCount(); each++) {
            int dispute = each;
            long[] weights = byLeg(leg -> share(leg, dispute).weight - more[leg] - (leg == refunded ? card : 0));
            if (mayMove(dispute)) {
                replace(dispute, weights, fill(unwonOf(dispute), leg -> weights[leg], checkout::soldCard), more, level);
            }
        }
        return more;
    }

    /** Null for a dispute that isn't listed. */
    long @Nullable [] sharesOf(String chargeback) {
        int dispute = numberOf(chargeback);
        return dispute < 0 ? null : byLeg(leg -> share(leg, dispute).amount);
    }

    private int numberOf(String chargeback) {
        return balanceOf(legs[0]).disputeShares.stream()
                .map(Share::dispute)
                .toList()
                .indexOf(chargeback);
    }

    /** Whether the amounts add up to the dispute, and no leg gets more than before unless it has that left to dispute. */
    boolean hasRoomFor(String chargeback, long[] amounts) {
        int dispute = numberOf(chargeback);
        long[] most = byLeg(leg -> share(leg, dispute).amount + Math.max(0, undisputed(leg)));
        return Arrays.stream(amounts).sum() == unwonOf(dispute)
                && IntStream.range(0, most.length).allMatch(leg -> amounts[leg] <= most[leg]);
    }

    /** Returns how much more each leg has been charged back. */
    long[] move(String chargeback, long[] amounts, FeatureLevel level) {
        int dispute = numberOf(chargeback);
        long[] more = new long[amounts.length];
        replace(dispute, byLeg(leg -> share(leg, dispute).weight), amounts, more, level);
        return more;
    }

    boolean mayMove(String chargeback) {
        return mayMove(numberOf(chargeback));
    }

    private boolean mayMove(int dispute) {
        return Arrays.stream(legs)
                .allMatch(leg -> share(leg, dispute).unwon == share(leg, dispute).amount
                        && clawbacks
                                        .refundable
                                        .history()
                                        .find(ChargebackAllocation.key(
                                                checkout.key(),
                                                share(leg, dispute).dispute,
                                                checkout.steps.partOf(leg)))
                                == null);
    }

    private void replace(int dispute, long[] weights, long[] amounts, long[] more, FeatureLevel level) {
        for (int leg : legs) {
            LegBalance balance = balanceOf(leg);
            Share before = share(leg, dispute);
            List<Share> shares = new ArrayList<>(balance.disputeShares);
            shares.set(dispute, new Share(before.dispute, weights[leg], amounts[leg], amounts[leg]));
            balance.disputeShares = shares;
            balance.operation = before.dispute;
            balance.replaceDispute(before.amount, amounts[leg], level);
            more[leg] += amounts[leg] - before.amount;
        }
    }

    /** What the shopper of an unsold order has got back already, and so what its reversal must leave out. */
    long takenBack() {
        return Arrays.stream(legs)
                .mapToLong(leg -> Math.min(balanceOf(leg).takenBack(checkout.sold(leg)), checkout.soldCard(leg)))
                .sum();
    }

    /** What the reversal leaves out belongs to the legs that were charged back, unless a win has since changed that. */
    long[] withheldByLeg() {
        return fill(
                checkout.steps.reversal(NO_LEG).withheld(),
                leg -> Math.min(balanceOf(leg).disputed(), checkout.soldCard(leg)),
                checkout::soldCard);
    }

    /** Fills the legs pro rata up to each limit in turn. The first leg takes whatever the last limits have no room for. */
    private long[] fill(long amount, IntToLongFunction... limits) {
        long[] shares = new long[checkout.order().legCount()];
        // An order that is sent again after a restore may list its legs otherwise, and must round alike.
        List<Integer> byName = checkout.order().legsByName().stream()
                .filter(leg -> Arrays.binarySearch(legs, leg) >= 0)
                .toList();
        long left = amount;
        for (int turn = 0; turn < limits.length && left > 0; turn++) {
            IntToLongFunction limit = limits[turn];
            long[] room = byName.stream()
                    .mapToLong(leg -> Math.max(0, limit.applyAsLong(leg) - shares[leg]))
                    .toArray();
            long taken = Math.min(left, Arrays.stream(room).sum());
            long[] parts = taken == 0 ? room : ProRata.next(room, new long[room.length], taken);
            for (int rank = 0; rank < parts.length; rank++) {
                shares[byName.get(rank)] += parts[rank];
            }
            left -= taken;
        }
        shares[byName.getFirst()] += left;
        return shares;
    }

    private long[] byLeg(IntToLongFunction amount) {
        long[] amounts = new long[checkout.order().legCount()];
        Arrays.stream(legs).forEach(leg -> amounts[leg] = amount.applyAsLong(leg));
        return amounts;
    }

    int disputeCount() {
        return balanceOf(legs[0]).disputeShares.size();
    }

    private Share share(int leg, int dispute) {
        return balanceOf(leg).disputeShares.get(dispute);
    }

    private long unwonOf(int dispute) {
        return Arrays.stream(legs).mapToLong(leg -> share(leg, dispute).unwon).sum();
    }
}
