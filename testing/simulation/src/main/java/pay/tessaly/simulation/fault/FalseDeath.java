package pay.tessaly.simulation.fault;

import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** A node's peers see its connections close, and hear no more of it. They elect at once, while it runs on with its leases. */
public final class FalseDeath {
    private FalseDeath() {}

    public static boolean holdsLease(Machine machine, int shard) {
        Inspection replica = machine.inspect(shard);
        return replica != null && replica.leasedForNewWork();
    }

    /** Returns what ends it. */
    public static Runnable of(Machine victim, World world) {
        Set<Machine> all = Set.copyOf(world.machines());
        List<Runnable> cuts = List.of(
                world.wires().add(new Wires.Trouble(all, Set.of(victim), 1, 0, false)),
                world.wires().add(new Wires.Trouble(Set.of(victim), all, 1, 0, false)));
        world.machines().stream()
                .filter(peer -> peer != victim && peer.isUp())
                .forEach(peer -> peer.node().onConnectionClosed(victim.member().address()));
        return () -> cuts.forEach(Runnable::run);
    }
}
