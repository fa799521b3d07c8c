package pay.tessaly.engine.admission;

import static pay.tessaly.engine.admission.CallCounts.Count.REFUSAL_MS;
import static pay.tessaly.engine.admission.CallCounts.Count.REFUSED;
import static pay.tessaly.engine.admission.CallCounts.Count.SENT;

import java.util.List;
import pay.tessaly.engine.admission.BudgetLease.Limit;

/**
 * Turns the sum of the nodes' reports into the next lease. Only the refusals of authorizations and captures limit the whole gateway.
 * Each other lane has a limit of its own, so a service in trouble takes nothing from the rest.
 */
final class Ratekeeper {
    /** A lane that a cut hasn't cured gets no less. It may be a slow service that allows no bursts, and would lose turns. */
    private static final double SMALL_LANE_PER_S = 50;

    /** A few sudden refusals are too little to slow calls for, but enough not to promise a crowd at 3-D Secure many more. */
    private static final class Bursts {
        final DecayingRate taken = new DecayingRate(1000);
        final DecayingRate refused = new DecayingRate(1000);
        final DecayingRate usuallyRefused = new DecayingRate(20_000);
        double takenPerS;
        long forMs;

        double capacityPerS(long nowTaken, long nowRefused, long elapsedMs) {
            List.of(taken, refused, usuallyRefused).forEach(each -> each.pass(elapsedMs));
            taken.add((double) nowTaken);
            refused.add((double) nowRefused);
            boolean isBurst = refused.perS() > 2.5 + 3 * usuallyRefused.perS();
            usuallyRefused.add((double) nowRefused);
            takenPerS = isBurst ? Math.max(SMALL_LANE_PER_S, taken.perS()) : takenPerS;
            forMs = isBurst ? RateController.LIFT_MS : forMs - elapsedMs;
            return forMs > 0 ? takenPerS : Double.POSITIVE_INFINITY;
        }
    }

    private final Bursts bursts = new Bursts();
    private final RateController whole;
    private final List<RateController> lanes;

    /** It goes on from an earlier owner's lease, except where that only had a declared rate, which may change. */
    Ratekeeper(BudgetLease last, BudgetLease declared) {
        Limit learned = last.whole().below(declared.whole());
        whole = new RateController(
                learned.perS(),
                learned.capacityPerS(),
                (last.unconfirmed() & BudgetLease.WHOLE_BIT) != 0,
                RateController.MIN_PER_S);
        lanes = Priority.SERVICES.stream()
                .map(lane -> {
                    double perS = last.of(lane).below(declared.of(lane)).perS();
                    return new RateController(
                            perS, perS, (last.unconfirmed() >> lane.ordinal() & 1) != 0, SMALL_LANE_PER_S);
                })
                .toList();
    }

    /** @param isOfMost whether so many nodes took part that the rest can't be the cause of lasting refusals */
    BudgetLease next(CallCounts total, int nodes, boolean isOfMost, long elapsedMs, BudgetLease declared) {
        long refused = total.sum(REFUSED, Priority.SERVICES);
        long lagMs = total.sum(REFUSAL_MS, Priority.SERVICES) / Math.max(1, refused);
        long sales = total.sum(SENT, Priority.SALES);
        long refusedSales = total.sum(REFUSED, Priority.SALES);
        long taken = total.sum(SENT, Priority.SERVICES) - refused;
        whole.observe(new RateController.Round(elapsedMs, taken, sales, refusedSales, lagMs, isOfMost));
        Limit[] limits = new Limit[lanes.size()];
        int unconfirmed = whole.isUnconfirmed() ? BudgetLease.WHOLE_BIT : 0;
        for (Priority each : Priority.SERVICES) {
            RateController lane = lanes.get(each.ordinal());
            if (!each.isOfSale()) {
                // A full gateway refuses reads along with sales. A limit of their own would then have them skipped.
                boolean counts = each != Priority.SHOPPER_READ || refusedSales == 0;
                long sent = counts ? total.get(SENT, each) : 0;
                long own = counts ? total.get(REFUSED, each) : 0;
                lane.observe(new RateController.Round(elapsedMs, sent - own, sent, own, lagMs, isOfMost));
            }
            double capacityPerS = each == Priority.SHOPPER_READ
                    ? bursts.capacityPerS(taken, refusedSales, elapsedMs)
                    : Math.max(SMALL_LANE_PER_S, lane.capacityPerS());
            unconfirmed |= lane.isUnconfirmed() ? 1 << each.ordinal() : 0;
            limits[each.ordinal()] = new Limit(lane.perS(), capacityPerS).atMost(declared.of(each));
        }
        return new BudgetLease(
                new Limit(whole.perS(), whole.capacityPerS()).atMost(declared.whole()),
                List.of(limits),
                nodes,
                total,
                unconfirmed);
    }
}
