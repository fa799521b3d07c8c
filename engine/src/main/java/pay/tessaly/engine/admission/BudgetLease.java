package pay.tessaly.engine.admission;

import static pay.tessaly.engine.admission.CallCounts.Count.WANTED_PER_MINUTE;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A gateway's budget as its owner tells it. All nodes get the same one, and each works its share out from what it had asked for.
 * Rates are requests a second for the whole cluster, and infinite for no limit.
 *
 * @param lanes by priority
 * @param nodes how many share it
 * @param total the sum of their last reports
 * @param unconfirmed a bit for each lane, and then one for the whole, whose limit may be only that of a fault. Release 0.5 neither sends nor reads it
 */
public record BudgetLease(Limit whole, List<Limit> lanes, int nodes, CallCounts total, int unconfirmed)
        implements Encodable {
    static final int WHOLE_BIT = 1 << Priority.SERVICES.size();

    /** Each lane of polls gets no more of the whole rate. */
    private static final double POLL_SHARE = 0.25;

    /** This much is always divided evenly, so that no node has to wait for the owner. */
    private static final double EVEN_SHARE = 0.02;

    /**
     * @param perS the rate at which requests may leave
     * @param capacityPerS the rate that work is admitted by
     */
    record Limit(double perS, double capacityPerS) {
        static Limit declared(int perS) {
            double most = perS > 0 ? perS : Double.POSITIVE_INFINITY;
            return new Limit(most, most);
        }

        Limit atMost(Limit other) {
            return new Limit(Math.min(perS, other.perS), Math.min(capacityPerS, other.capacityPerS));
        }

        Limit times(double part) {
            return new Limit(part * perS, part * capacityPerS);
        }

        Limit below(Limit other) {
            return perS < other.perS ? this : declared(0);
        }

        boolean isOn() {
            return Double.isFinite(perS);
        }

        void write(Encoder out) {
            out.fixed64(Double.doubleToLongBits(perS)).fixed64(Double.doubleToLongBits(capacityPerS));
        }

        static Limit read(Decoder in) {
            return new Limit(Double.longBitsToDouble(in.fixed64()), Double.longBitsToDouble(in.fixed64()));
        }
    }

    /** What holds without an owner: the declared rates, in equal shares. A rate of 0 declares none. */
    public static BudgetLease declared(int perS, int refundsPerS, int payoutsPerS, int nodes) {
        List<Limit> lanes = Priority.SERVICES.stream()
                .map(lane -> Limit.declared(
                        lane == Priority.REFUND ? refundsPerS : lane == Priority.PAYOUT ? payoutsPerS : 0))
                .toList();
        return new BudgetLease(Limit.declared(perS), lanes, Math.max(1, nodes), new CallCounts(), 0);
    }

    /** @param part above 0 */
    BudgetLease times(double part) {
        return new BudgetLease(
                whole.times(part), lanes.stream().map(lane -> lane.times(part)).toList(), nodes, total, unconfirmed);
    }

    Limit of(Priority lane) {
        return lanes.get(lane.service().ordinal());
    }

    /** Whether the gateway has shown its limit. One that takes less than the controller's floor shows none. */
    boolean hasFoundRate() {
        return whole.isOn() && whole.capacityPerS > RateController.MIN_PER_S && !mayBeOfFault();
    }

    /** Whether the whole rate may be only what the gateway took while it failed. */
    boolean mayBeOfFault() {
        return (unconfirmed & WHOLE_BIT) != 0;
    }

    boolean limitsAny() {
        return whole.isOn() || lanes.stream().anyMatch(Limit::isOn);
    }

    /** Whether there is less than is wanted, and not a request a second for each node. An idle node then neither asks for a turn nor keeps one. */
    boolean isScarce() {
        return whole.perS < nodes && whole.perS < total.sum(WANTED_PER_MINUTE, Priority.SERVICES) / 60.0;
    }

    double perS(Priority lane) {
        return Math.min(of(lane).perS, lane.isPoll() ? POLL_SHARE * whole.perS : Double.POSITIVE_INFINITY);
    }

    /** @param own the node's part of {@link #total} */
    double shareOf(Priority lane, CallCounts own) {
        return granted(lane, own) + (perS(lane) - granted(lane, total)) / nodes;
    }

    /** Its share of the whole rate. */
    double shareOf(CallCounts own) {
        double wanted = granted(total);
        double perS = Math.min(wanted, (1 - EVEN_SHARE) * whole.perS);
        return perS * part(granted(own), wanted) + (whole.perS - perS) / nodes;
    }

    private double granted(CallCounts to) {
        return Priority.SERVICES.stream().mapToDouble(lane -> granted(lane, to)).sum();
    }

    /** What the lane's own rate allows of what was wanted. */
    private double granted(Priority lane, CallCounts to) {
        double wanted = (double) total.get(WANTED_PER_MINUTE, lane);
        return Math.min(wanted / 60, (1 - EVEN_SHARE) * perS(lane))
                * part((double) to.get(WANTED_PER_MINUTE, lane), wanted);
    }

    static double part(double own, double all) {
        return own <= 0 ? 0 : own / Math.max(own, all);
    }

    @Override
    public void write(Encoder out) {
        whole.write(out);
        total.writeCells(out.list(lanes, Limit::write).number(nodes));
        total.writeSigns(out.number(unconfirmed));
    }

    static BudgetLease read(Decoder in) {
        BudgetLease lease = new BudgetLease(
                Limit.read(in),
                in.list(Limit::read),
                in.count(),
                CallCounts.readCells(in),
                in.remaining() > 0 ? in.count() : 0);
        lease.total.readSigns(in);
        return lease;
    }
}
