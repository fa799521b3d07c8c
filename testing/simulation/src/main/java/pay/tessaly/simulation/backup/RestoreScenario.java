package pay.tessaly.simulation.backup;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** A story that starts once a backup is taken. */
abstract class RestoreScenario implements Scenario {
    final World world;
    final Client client;
    private final Copier copier;

    RestoreScenario(World world) {
        this.world = world;
        client = world.client();
        copier = new Copier(world);
    }

    /** A constructor calls this once all that the backup must hold is saved. */
    final void startBackups() {
        copier.start();
    }

    abstract void afterBackup(Copier.Copy copy, Disk backup);

    @Override
    public final String unfinished() {
        return copier.copies().isEmpty() ? "no backup is taken" : "";
    }

    @Override
    public final void inspect() {
        Copier.Copy copy = copier.copies().getFirst();
        afterBackup(copy, copier.write(copy));
    }
}
