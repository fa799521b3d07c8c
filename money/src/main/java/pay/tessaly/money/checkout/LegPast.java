package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Funding;

/**
 * What has taken a leg's card part since the last restore, and what has given it back. A refund with no card part leaves no
 * trace at the gateway, so a restore can't book it in its turn. It is judged by each state that the leg may have been in.
 *
 * @param restores the shard's count of restores, when this was begun
 * @param refunds those with a card part, oldest first
 * @param won the disputes that were won
 * @param wonUnallocated how much of that has undone no allocation
 */
record LegPast(int restores, List<Taken> refunds, long won, long wonUnallocated) implements Encodable {
    static final LegPast NONE = new LegPast(0, List.of(), 0, 0);

    /** In place of an amount: all that remained. */
    static final long ALL = -1;

    /** A search tries about half the square of this many states. Older refunds count as they stand now. */
    private static final int MAX_REFUNDS = 64;

    record Taken(long atMs, long card, Funding funding, boolean cameBack) {}

    /** What a client's refunds had taken at some time. */
    private record Refunded(long card, Funding funding) {
        boolean fitsIn(Order.Leg leg) {
            return card <= leg.card() && funding.beyond(leg.funding()).isEmpty();
        }
    }

    LegPast with(Refund refund, boolean cameBack) {
        RefundShares shares = refund.shares();
        List<Taken> all = new ArrayList<>(refunds);
        if (cameBack) {
            all.remove(new Taken(refund.createdAtMs(), shares.card(), shares.funding(), false));
        }
        all.add(new Taken(refund.createdAtMs(), shares.card(), shares.funding(), cameBack));
        all.sort(Comparator.comparingLong(Taken::atMs));
        return new LegPast(
                restores, all.subList(Math.max(0, all.size() - MAX_REFUNDS), all.size()), won, wonUnallocated);
    }

    /** All that has become refundable again. */
    long cameBack() {
        return won
                + refunds.stream()
                        .filter(Taken::cameBack)
                        .mapToLong(each -> each.card + each.funding.total())
                        .sum();
    }

    LegPast afterWin(long amount) {
        return new LegPast(restores, refunds, won + amount, wonUnallocated + amount);
    }

    LegPast afterUndoingAllocations(long amount) {
        return new LegPast(restores, refunds, won, wonUnallocated - amount);
    }

    /**
     * The sources' shares of a refund, in the latest state in which it gives the card nothing. They are empty if there was only
     * one in which nothing remained for {@link #ALL}, and null if there was none.
     */
    @Nullable
    Funding withoutCard(Order.Leg leg, LegBalance now, long amount) {
        Set<Funding> all = waysWithoutCard(leg, now, amount);
        return all.stream().filter(shares -> !shares.isEmpty()).findFirst().orElse(all.isEmpty() ? null : Funding.NONE);
    }

    /** The same in every such state, the latest first. */
    Set<Funding> waysWithoutCard(Order.Leg leg, LegBalance now, long amount) {
        Set<Funding> ways = new LinkedHashSet<>();
        if (amount == ALL && now.refundable(leg.split()) == 0) {
            ways.add(Funding.NONE);
        }
        for (Refunded then : states(leg, now)) {
            for (long disputed : new long[] {now.disputed(), Math.max(0, now.chargedBack + won)}) {
                Funding shares = withoutCard(leg, then, disputed, amount);
                if (shares != null
                        && (shares.isEmpty() || new Refunded(0, shares.plus(now.fundingRefunded)).fitsIn(leg))) {
                    ways.add(shares);
                }
            }
        }
        return ways;
    }

    private static @Nullable Funding withoutCard(Order.Leg leg, Refunded then, long disputed, long amount) {
        long paid = leg.card() - Math.clamp(leg.card() - then.card, 0, disputed);
        long left = paid - then.card + leg.funding().total() - then.funding.total();
        long asked = amount == ALL ? Math.max(0, left) : amount;
        if (asked > left) {
            return null;
        }
        Funding shares = asked == 0 ? Funding.NONE : leg.funding().next(paid, then.funding, then.card, asked);
        return shares.total() == asked ? shares : null;
    }

    /** The present one, and then those before each refund. In each, the earlier ones that have failed may still have stood. */
    private List<Refunded> states(Order.Leg leg, LegBalance now) {
        List<Refunded> states = new ArrayList<>();
        Refunded standing = new Refunded(leg.card() - now.cardUnrefunded(leg), now.fundingRefunded);
        for (int made = refunds.size(); made >= 0; made--) {
            if (made < refunds.size() && !refunds.get(made).cameBack) {
                Taken later = refunds.get(made);
                standing = new Refunded(standing.card - later.card, standing.funding.beyond(later.funding));
            }
            states.add(standing);
            for (Taken earlier : refunds.subList(0, made).reversed()) {
                Refunded last = states.getLast();
                var withIt = new Refunded(last.card + earlier.card, last.funding.plus(earlier.funding));
                if (earlier.cameBack && withIt.fitsIn(leg)) {
                    states.add(withIt);
                }
            }
        }
        return states;
    }

    @Override
    public void write(Encoder out) {
        out.number(restores)
                .list(refunds, (each, to) -> {
                    each.funding.write(to.number(each.atMs).number(each.card));
                    to.flag(each.cameBack);
                })
                .number(won)
                .number(wonUnallocated);
    }

    static LegPast read(Decoder in) {
        return new LegPast(
                in.count(),
                in.list(from -> new Taken(from.number(), from.number(), Funding.read(from), from.flag())),
                in.number(),
                in.number());
    }
}
