package pay.tessaly.simulation.backup;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.World;

/** A restore for a scenario that has checks of its own. */
public final class QuickRestore {
    private QuickRestore() {}

    /** Takes a backup, stops the cluster, and starts and promotes a new one from that. */
    public static void play(World world) {
        Copier copier = new Copier(world);
        Copier.Copy copy = copier.takeOne();
        Disk backup = copier.write(copy);
        world.machines().forEach(Machine::kill);
        new RestoreSteps(world).startAndPromote(copy, backup);
    }
}
