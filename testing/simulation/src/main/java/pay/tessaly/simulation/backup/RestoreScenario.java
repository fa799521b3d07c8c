package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** A story that starts once a backup is taken. */
abstract class RestoreScenario implements Scenario {
    final World world;
    final Client client;
    private final Copier copier;
    private boolean mayWrite = true;

    RestoreScenario(World world) {
        this.world = world;
        client = world.client();
        copier = new Copier(world);
        world.gateway().onCall((caller, request) -> {
            if (!mayWrite && !request.method().equals("GET")) {
                world.time().fail(caller + " wrote before the resume: " + new String(request.body(), UTF_8), null);
            }
        });
    }

    /** A constructor calls this once all that the backup must hold is saved. */
    final void startBackups() {
        copier.start();
    }

    /** From now until {@link #resume}, no write may reach the gateway. */
    final RestoreSteps restoreAndPromote(Copier.Copy copy, Disk backup) {
        mayWrite = false;
        RestoreSteps steps = new RestoreSteps(world);
        steps.startAndPromote(copy, backup);
        return steps;
    }

    final void resume(RestoreSteps steps) {
        steps.await("can_resume");
        mayWrite = true;
        steps.resume("{}");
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
