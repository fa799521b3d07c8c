package pay.tessaly.simulation.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import pay.tessaly.cluster.host.Network;

/** The network between nodes. */
public final class Wires {
    /**
     * Something wrong with the packets from some machines to some others.
     *
     * @param delayMs a packet that isn't lost takes up to this much longer
     * @param holds packets wait until the trouble ends, as TCP makes them do
     */
    public record Trouble(Set<Machine> from, Set<Machine> to, double lossShare, long delayMs, boolean holds) {}

    /** Hears of every packet that is sent. */
    public interface Watcher {
        void onPacket(Machine from, Machine to, int bytes);
    }

    /** Gives what is left of a packet. */
    public interface Censor {
        byte[] cut(Machine from, Machine to, byte[] packet);
    }

    private record Active(Trouble trouble, List<Runnable> held) {}

    private static final long STEADY_LATENCY_US = 100;

    private final Timeline time;
    private final long latencyUs;
    private final List<Active> troubles = new ArrayList<>();
    private Watcher watcher = (_, _, _) -> {};
    private Censor censor = (_, _, packet) -> packet;
    private ToLongBiFunction<Machine, Machine> distanceMs = (_, _) -> 0;
    private boolean steady;
    private long quietAtUs;
    private UnaryOperator<byte[]> forger = _ -> new byte[0];

    Wires(Timeline time) {
        this.time = time;
        latencyUs = time.between(100, 5000);
    }

    public void watch(Watcher next) {
        watcher = next;
    }

    /** From now on, each packet from one machine to another takes this much longer. */
    public void setDistance(ToLongBiFunction<Machine, Machine> oneWayMs) {
        distanceMs = oneWayMs;
    }

    /** From now on the network itself is quick and steady, so that packets keep their order unless they meet trouble. */
    public void keepOrder() {
        steady = true;
    }

    public void censorWith(Censor next) {
        censor = next;
    }

    /** Returns what ends the trouble. */
    public Runnable add(Trouble trouble) {
        Active active = new Active(trouble, new ArrayList<>());
        troubles.add(active);
        return () -> {
            troubles.removeIf(each -> each == active);
            active.held.forEach(arrival -> arriveLate(100, arrival));
        };
    }

    /** For each packet, the forger may give another, which arrives just before it. */
    public void forgeWith(UnaryOperator<byte[]> newForger) {
        forger = newForger;
    }

    /** Whether every packet that was held up has arrived. */
    public boolean isQuiet() {
        return troubles.isEmpty() && time.nowUs() > quietAtUs;
    }

    void send(Machine from, Machine to, byte[] whole) {
        Violation.unless(whole.length <= Network.MAX_PACKET_BYTES, "%s sends a packet of %d bytes", from, whole.length);
        byte[] packet = censor.cut(from, to, whole);
        time.witness(Arrays.hashCode(packet));
        watcher.onPacket(from, to, packet.length);
        byte[] forged = forger.apply(packet);
        if (forged.length > 0) {
            time.afterUs(1, () -> to.receive(from, forged));
        }
        carry(from, to, () -> to.receive(from, packet));
    }

    /** Their connection is closed from this side, by its kernel or by a proxy. That news travels like a packet. */
    public void reset(Machine from, Machine to) {
        carry(from, to, () -> to.noticeReset(from));
    }

    private void carry(Machine from, Machine to, Runnable arrival) {
        long delayMs = 0;
        for (Active active : troubles) {
            Trouble trouble = active.trouble;
            if (trouble.from.contains(from) && trouble.to.contains(to)) {
                if (time.chance(trouble.lossShare)) {
                    return;
                } else if (trouble.holds) {
                    active.held.add(arrival);
                    return;
                }
                delayMs += trouble.delayMs;
            }
        }
        if (delayMs > 0) {
            arriveLate(delayMs, arrival);
        } else {
            time.afterUs(latencyUs() + 1000 * distanceMs.applyAsLong(from, to), arrival);
        }
    }

    long latencyUs() {
        return steady ? STEADY_LATENCY_US : time.random().nextLong(latencyUs / 2, 2 * latencyUs);
    }

    private void arriveLate(long mostMs, Runnable arrival) {
        long delayUs = latencyUs() + time.between(1000, mostMs * 1000);
        quietAtUs = Math.max(quietAtUs, time.nowUs() + delayUs);
        time.afterUs(delayUs, arrival);
    }
}
