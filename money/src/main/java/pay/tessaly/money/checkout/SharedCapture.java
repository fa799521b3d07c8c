package pay.tessaly.money.checkout;

import static pay.tessaly.money.checkout.CheckoutSteps.NO_LEG;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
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
    /** Of disputes and wins together. Further disputes aren't listed, and their wins go by what each leg has disputed. */
    private static final int MAX_LISTED = 100;

    /**
     * One leg's part in one dispute.
     *
     * @param unrefunded what the card had paid for the leg at the time, and hadn't been refunded
     * @param isMoved finance has set the shares
     */
    record Share(String dispute, long unrefunded, long amount, long unwon, boolean isMoved) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(dispute).number(unrefunded).number(amount).number(unwon).flag(isMoved);
        }

        static Share read(Decoder in) {
            return new Share(in.text(), in.number(), in.number(), in.number(), in.flag());
        }
    }

    /** A refund that a restore has booked ahead of disputes which came before it, of which there were so many. */
    record EarlyRefund(int disputes, long card) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(disputes).number(card);
        }

        static EarlyRefund read(Decoder in) {
            return new EarlyRefund(in.count(), in.number());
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
            case CHARGEBACK -> divideDispute(fact.amount(), this::unrefunded, this::inFlight);
            case CHARGEBACK_REVERSAL -> divideWin(fact.amount());
            case CAPTURE_FAILURE -> byLeg(checkout::soldCard);
            case REFUND_FAILURE -> {
                long[] withheld = withheldByLeg();
                yield byLeg(leg -> checkout.soldCard(leg) - withheld[leg]);
            }
        };
    }

    private long[] divideDispute(long amount, IntToLongFunction unrefunded, IntToLongFunction inFlight) {
        IntToLongFunction left = leg -> unrefunded.applyAsLong(leg) - balanceOf(leg).chargedBack;
        return fill(
                amount,
                leg -> -balanceOf(leg).chargedBack,
                left,
                leg -> left.applyAsLong(leg) + inFlight.applyAsLong(leg),
                leg -> checkout.soldCard(leg) - balanceOf(leg).chargedBack);
    }

    private long[] divideWin(long amount) {
        int dispute = disputeWonBy(amount);
        return fill(
                amount,
                leg -> dispute < 0 ? 0 : share(leg, dispute).unwon,
                leg -> balanceOf(leg).disputed(),
                // The rest is ahead of its chargeback.
                leg -> placesEarlyWins() ? unrefunded(leg) : 0,
                leg -> placesEarlyWins() ? checkout.soldCard(leg) : 0);
    }

    private boolean placesEarlyWins() {
        return clawbacks.shard.level().atLeast(FeatureLevel.V0_8);
    }

    long[] divideAndSave(Clawbacks.Fact fact) {
        long[] amounts = divide(fact);
        if (fact.kind() == Clawbacks.Kind.CHARGEBACK_REVERSAL) {
            noteWin(fact.amount(), amounts);
        } else if (fact.kind() == Clawbacks.Kind.CHARGEBACK && story().size() < MAX_LISTED) {
            noteDispute(fact.operation(), fact.amount(), amounts, byLeg(this::unrefunded), false);
        }
        save();
        return amounts;
    }

    /** Each dispute's amount, and each win's as a negative one, in the order in which they were booked. */
    private List<Long> story() {
        return balanceOf(legs[0]).disputeStory;
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }

    private void noteDispute(String dispute, long whole, long[] amounts, long[] unrefunded, boolean isMoved) {
        balanceOf(legs[0]).disputeStory = plus(story(), whole);
        for (int leg : legs) {
            LegBalance balance = balanceOf(leg);
            long unwon = Math.max(0, amounts[leg] + Math.min(0, balance.chargedBack));
            balance.disputeShares =
                    plus(balance.disputeShares, new Share(dispute, unrefunded[leg], amounts[leg], unwon, isMoved));
        }
    }

    private void noteWin(long whole, long[] amounts) {
        int won = disputeWonBy(whole);
        if (story().size() < MAX_LISTED) {
            balanceOf(legs[0]).disputeStory = plus(story(), -whole);
        }
        for (int leg : legs) {
            balanceOf(leg).disputeShares = afterWin(balanceOf(leg).disputeShares, won, amounts[leg]);
        }
    }

    /** As the next dispute finds it. */
    private long unrefunded(int leg) {
        long notYet = balanceOf(leg).earlyRefunds.stream()
                .filter(refund -> refund.disputes > disputeCount())
                .mapToLong(EarlyRefund::card)
                .sum();
        return Math.min(checkout.soldCard(leg), balanceOf(leg).cardUnrefunded(checkout.sold(leg)) + notYet);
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

    /** Whether a win could be part of an open dispute, or the whole of one that isn't booked yet. */
    boolean mayMistakeWin(long amount) {
        long[] open = IntStream.range(0, disputeCount())
                .mapToLong(this::unwonOf)
                .filter(each -> each > 0)
                .toArray();
        return open.length > 0 && Arrays.stream(open).noneMatch(each -> each == amount);
    }

    /** Whether a new dispute of this amount would be taken for the owner of a win that is part of an open one, and isn't booked yet. */
    boolean mayTakeAnothersWin(long amount) {
        return IntStream.range(0, disputeCount()).anyMatch(dispute -> unwonOf(dispute) > amount);
    }

    /** A win that is of no one dispute counts for the oldest ones. */
    private static List<Share> afterWin(List<Share> shares, int dispute, long amount) {
        List<Share> after = new ArrayList<>(shares);
        long left = amount;
        for (int each = Math.max(0, dispute); each < after.size(); each++) {
            Share share = after.get(each);
            long won = Math.min(left, share.unwon);
            after.set(each, new Share(share.dispute, share.unrefunded, share.amount, share.unwon - won, share.isMoved));
            left -= won;
        }
        return after;
    }

    /**
     * Puts a refund that a restore has found in its place, after so many disputes. Later ones that are booked already are divided again
     * without it, and so are their wins. One that finance has moved or allocated keeps its shares.
     *
     * @return how much more each leg has been charged back
     */
    long[] insertRefund(int refunded, long card, int disputes, Context context) {
        if (disputes > disputeCount()) {
            balanceOf(refunded).earlyRefunds = plus(balanceOf(refunded).earlyRefunds, new EarlyRefund(disputes, card));
        }
        if (disputes >= disputeCount() || story().size() == MAX_LISTED) {
            return byLeg(_ -> 0);
        }
        return divideAgain(dispute -> byLeg(leg -> leg == refunded && dispute >= disputes ? card : 0), context);
    }

    /** Whether a win was booked ahead of the latest dispute and belongs after it, so that it may have passed for another's. */
    boolean wasOvertaken() {
        return disputeCount() > 1
                && story().size() < MAX_LISTED
                && eventsInOrder().getLast() != story().size() - 1;
    }

    private List<Integer> eventsInOrder() {
        return placesEarlyWins()
                ? EarlyWins.sorted(story())
                : IntStream.range(0, story().size()).boxed().toList();
    }

    /** Returns how much more each leg has been charged back. */
    long[] divideAgain(Context context) {
        return divideAgain(_ -> byLeg(_ -> 0), context);
    }

    /** @param refunded by a dispute's number, how much more had been refunded before it than was known */
    private long[] divideAgain(IntFunction<long[]> refunded, Context context) {
        long[] chargedBefore = byLeg(leg -> balanceOf(leg).chargedBack);
        long[] sharedBefore = byLeg(this::sumOfShares);
        List<Runnable> events = new ArrayList<>();
        List<Integer> order = eventsInOrder();
        int dispute = 0;
        for (long amount : story()) {
            if (amount < 0) {
                events.add(() -> winAgain(-amount));
            } else {
                events.add(
                        disputeAgain(dispute, amount, refunded.apply(dispute), followedItsWin(events.size(), order)));
                dispute++;
            }
        }
        List<Long> story = story();
        List<String> booked = disputes();
        for (int leg : legs) {
            balanceOf(leg).chargedBack = 0;
            balanceOf(leg).disputeShares = List.of();
            balanceOf(leg).disputeStory = List.of();
        }
        order.forEach(event -> events.get(event).run());
        balanceOf(legs[0]).disputeStory = story;
        long[] more = byLeg(leg -> balanceOf(leg).chargedBack - chargedBefore[leg]);
        for (int leg : legs) {
            balanceOf(leg).disputeShares = balanceOf(leg).disputeShares.stream()
                    .sorted(Comparator.comparingInt(share -> booked.indexOf(share.dispute)))
                    .toList();
            long moreWon = sumOfShares(leg) - sharedBefore[leg] - more[leg];
            balanceOf(leg).remember(past -> past.afterWin(moreWon), context);
            listOpenDisputes(leg, disputeCount() - 1);
        }
        return more;
    }

    /** Such a dispute was booked in its win's shares. The two cancel out, so it keeps those. */
    private boolean followedItsWin(int event, List<Integer> order) {
        int next = order.indexOf(event) + 1;
        return next < order.size() && order.get(next) < event && story().get(order.get(next)) == -story().get(event);
    }

    private Runnable disputeAgain(int dispute, long amount, long[] refunded, boolean keepsShares) {
        Share any = share(legs[0], dispute);
        long[] unrefunded = byLeg(leg -> share(leg, dispute).unrefunded - refunded[leg]);
        long[] before = byLeg(leg -> share(leg, dispute).amount);
        boolean isFixed =
                keepsShares || any.isMoved || Arrays.stream(legs).anyMatch(leg -> isAllocated(leg, any.dispute));
        return () -> {
            long[] amounts = isFixed ? before : divideDispute(amount, leg -> unrefunded[leg], _ -> 0);
            noteDispute(any.dispute, amount, amounts, unrefunded, any.isMoved);
            Arrays.stream(legs).forEach(leg -> balanceOf(leg).chargedBack += amounts[leg]);
        };
    }

    private void winAgain(long amount) {
        long[] amounts = divideWin(amount);
        noteWin(amount, amounts);
        Arrays.stream(legs).forEach(leg -> balanceOf(leg).chargedBack -= amounts[leg]);
    }

    private long sumOfShares(int leg) {
        return balanceOf(leg).disputeShares.stream().mapToLong(Share::amount).sum();
    }

    /** After the shares of this dispute, among others, have changed. */
    private void listOpenDisputes(int leg, int dispute) {
        LegBalance balance = balanceOf(leg);
        balance.operation = share(leg, dispute).dispute;
        balance.openDisputes = new OpenDisputes(balance.disputeShares.stream()
                .filter(share -> share.unwon > 0 && !isAllocated(leg, share.dispute))
                .map(share -> new OpenDisputes.Dispute(share.amount, share.unwon))
                .toList());
    }

    /** Null for a dispute that isn't listed. */
    long @Nullable [] sharesOf(String chargeback) {
        int dispute = numberOf(chargeback);
        return dispute < 0 ? null : byLeg(leg -> share(leg, dispute).amount);
    }

    private int numberOf(String chargeback) {
        return disputes().indexOf(chargeback);
    }

    private List<String> disputes() {
        return balanceOf(legs[0]).disputeShares.stream().map(Share::dispute).toList();
    }

    /** Whether the amounts add up to the dispute, and no leg gets more than before unless it has that left to dispute. */
    boolean hasRoomFor(String chargeback, long[] amounts) {
        int dispute = numberOf(chargeback);
        long[] most = byLeg(leg -> share(leg, dispute).amount + Math.max(0, undisputed(leg)));
        return Arrays.stream(amounts).sum() == unwonOf(dispute)
                && IntStream.range(0, most.length).allMatch(leg -> amounts[leg] <= most[leg]);
    }

    /** Returns how much more each leg has been charged back. */
    long[] move(String chargeback, long[] amounts) {
        int dispute = numberOf(chargeback);
        long[] more = byLeg(leg -> amounts[leg] - share(leg, dispute).amount);
        for (int leg : legs) {
            LegBalance balance = balanceOf(leg);
            List<Share> shares = new ArrayList<>(balance.disputeShares);
            shares.set(
                    dispute, new Share(chargeback, share(leg, dispute).unrefunded, amounts[leg], amounts[leg], true));
            balance.disputeShares = shares;
            balance.chargedBack += more[leg];
            listOpenDisputes(leg, dispute);
        }
        return more;
    }

    boolean mayMove(String chargeback) {
        int dispute = numberOf(chargeback);
        return Arrays.stream(legs)
                .allMatch(leg ->
                        share(leg, dispute).unwon == share(leg, dispute).amount && !isAllocated(leg, chargeback));
    }

    private boolean isAllocated(int leg, String chargeback) {
        String key = ChargebackAllocation.key(checkout.key(), chargeback, checkout.steps.partOf(leg));
        return clawbacks.refundable.history().find(key) != null;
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
