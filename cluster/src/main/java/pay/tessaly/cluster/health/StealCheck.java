package pay.tessaly.cluster.health;

import java.util.List;
import java.util.function.Supplier;
import pay.tessaly.cluster.host.CpuTimes;

/**
 * Fails while the host of a virtual machine keeps its CPUs from it for far longer than the peers' hosts do. {@link CpuCheck} takes such a
 * node for overloaded, since it uses as much CPU as its peers. But all its work takes twice as long, and most checkouts need one of its leaders.
 */
final class StealCheck {
    /** Below this, its leaders would cost the other nodes more than they lose here. */
    private static final long MARGIN_MS = 400;

    private static final int TIMES_THE_PEERS = 2;

    /** A neighbour's short burst is over before the leaders could move. */
    private static final int GRACE_UPDATES = 3;

    /** A machine counts as working for at least this part of its time, or a few ticks would condemn an idle one. */
    private static final int LEAST_BUSY_PART = 4;

    private final DelayCheck check;
    private Supplier<CpuTimes> meter = () -> CpuTimes.ZERO;
    private CpuTimes last = CpuTimes.ZERO;

    StealCheck(NodeHealth health) {
        check = new DelayCheck(
                health,
                SlownessChecks.HOST,
                MARGIN_MS,
                TIMES_THE_PEERS,
                GRACE_UPDATES,
                "this node's host is slow: it withholds the CPUs for %d ms in each second of work, and its peers' hosts for %d");
    }

    void meterBy(Supplier<CpuTimes> machine) {
        meter = machine;
        last = machine.get();
    }

    void update(List<Delays> peers) {
        CpuTimes now = meter.get();
        CpuTimes spent = now.since(last);
        last = now;
        long busyUs = Math.max(spent.busyUs(), spent.totalUs() / LEAST_BUSY_PART);
        check.update(
                1000 * Math.max(0, spent.stolenUs()) / Math.max(1, busyUs),
                peers.stream().flatMapToLong(peer -> peer.stolenMs().stream()));
    }

    long delayMs() {
        return check.delayMs();
    }
}
