package pay.tessaly.cluster.health;

import java.util.List;
import java.util.function.Supplier;
import pay.tessaly.cluster.host.CpuTimes;

/**
 * Fails while the host of a virtual machine keeps its CPUs from it for far longer than the peers' hosts do, if they have room for its leaders. {@link CpuCheck} takes such a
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

    /** Peers with less are overloaded by one more leader, and then refuse more than the slow machine did: see journal/starved-machines.md. */
    private static final long LEAST_SPARE_PER_MILLE = 167;

    private static final int IDLE_SMOOTHING = 4;

    private final DelayCheck check;
    private Supplier<CpuTimes> meter = () -> CpuTimes.ZERO;
    private CpuTimes last = CpuTimes.ZERO;
    private long idlePerMille;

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
        long totalUs = Math.max(1, spent.totalUs());
        idlePerMille += (1000 * Math.max(0, spent.idleUs()) / totalUs - idlePerMille) / IDLE_SMOOTHING;
        List<Delays.Machine> others =
                peers.stream().flatMap(peer -> peer.machine().stream()).toList();
        long busyUs = Math.max(spent.busyUs(), totalUs / LEAST_BUSY_PART);
        check.update(
                1000 * Math.max(0, spent.stolenUs()) / Math.max(1, busyUs),
                others.stream().mapToLong(Delays.Machine::stolenMs),
                check.isFailing() || haveRoom(others, 1000 * spent.busyUs() / totalUs));
    }

    /** Whether the usual peer could take an equal share of this machine's work, and still have time to spare. */
    private static boolean haveRoom(List<Delays.Machine> peers, long busyPerMille) {
        long[] idle =
                peers.stream().mapToLong(Delays.Machine::idlePerMille).sorted().toArray();
        return idle.length > 0 && idle[(idle.length - 1) / 2] - busyPerMille / idle.length >= LEAST_SPARE_PER_MILLE;
    }

    Delays.Machine report() {
        return new Delays.Machine(check.delayMs(), idlePerMille);
    }
}
