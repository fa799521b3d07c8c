package pay.tessaly.simulation.fault;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.View;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Destroys stored data, but only on a minority of a shard's machines until all of those are whole again: more are beyond repair. */
final class Damage {
    private static final long BACKUP_EVERY_MS = 3000;

    private final World world;
    private final Timeline time;
    private final Map<Machine, MemoryDisk> backups = new HashMap<>();
    private final Set<Machine> damaged = new HashSet<>();

    private boolean isReserved;

    Damage(World world) {
        this.world = world;
        time = world.time();
        time.repeat(BACKUP_EVERY_MS, world::isFaulty, () -> {
            Machine machine = world.anyMachine();
            backups.put(machine, machine.disk().copy());
        });
    }

    void wipe(Machine victim) {
        if (claim(victim, "wiped disks")) {
            victim.wipe();
        }
    }

    void rollBack(Machine victim) {
        MemoryDisk backup = backups.getOrDefault(victim, null);
        if (backup != null && claim(victim, "old disks")) {
            victim.replaceDisk(backup.copy());
        }
    }

    void flipBit(Machine victim) {
        if (claim(victim, "flipped bits")) {
            String file = victim.disk().flipBit();
            time.trace(() -> "a bit flips in " + file);
            if (time.chance(0.6)) {
                victim.kill();
            }
        }
    }

    /** Counts this machine as damaged for the rest of the run, since a namesake's disk may take its place at any time. */
    boolean reserve(Machine victim) {
        isReserved = claim(victim, "namesakes");
        return isReserved;
    }

    private boolean claim(Machine victim, String what) {
        boolean moving = world.placement()
                .map(placement -> placement.shards().stream().anyMatch(shard -> shard.move() != null))
                .orElse(true);
        if (moving) {
            return false;
        }
        if (!isReserved && damaged.stream().allMatch(Damage::isRepaired)) {
            damaged.clear();
        }
        if (!damaged.contains(victim)
                && damaged.size() >= Shard.minorityOf(world.shape().replicas())) {
            return false;
        }
        time.trace(() -> "DAMAGE to " + victim);
        time.count(what, 1);
        if (damaged.add(victim) && damaged.size() > 1) {
            time.count("second disks damaged", 1);
        }
        return true;
    }

    private static boolean isRepaired(Machine machine) {
        if (!machine.isUp() || !machine.node().isFounded() || machine.disk().isDamaged() || !machine.isDiskIdle()) {
            return machine.isRetired();
        }
        View view = machine.node().view();
        return view.placement().shards().stream()
                .filter(shard -> shard.replicaIdOf(machine.name()) != Shard.NO_REPLICA_ID)
                .map(shard -> view.replicas().get(shard.id()))
                .allMatch(status -> status != null && status.state() == ReplicaStatus.State.CURRENT);
    }
}
