package pay.tessaly.simulation.backup;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** A story that starts once a backup is taken and the gateway is well. */
abstract class RestoreScenario implements Scenario {
    final World world;
    final Client client;
    private final Copier copier;

    RestoreScenario(World world) {
        this.world = world;
        client = world.client();
        copier = new Copier(world);
    }

    abstract void afterBackup(Copier.Copy copy, Disk backup);

    @Override
    public final String unfinished() {
        return copier.copies().isEmpty() ? "no backup is taken" : "";
    }

    @Override
    public final void inspect() {
        Copier.Copy copy = copier.copies().getFirst();
        Disk backup = copier.write(copy);
        world.gateway().setWeather(Weather.INSTANT);
        afterBackup(copy, backup);
    }
}
