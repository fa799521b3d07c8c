package pay.tessaly.simulation.backup;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.simulation.payments.FailingOver;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The cluster is lost in the middle of failovers, and restored from a backup that knows of few of them. */
public final class RestoredFailovers extends RestoreScenario {
    private final FailingOver orders;

    public RestoredFailovers(World world) {
        super(world);
        orders = new FailingOver(world);
        world.time().afterMs(time().between(1, world.shape().faultyMs() / 2), this::startBackups);
    }

    private Timeline time() {
        return world.time();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        world.machines().forEach(Machine::kill);
        orders.heal();
        world.client().claimAllAreNew();
        orders.sendAllAgain();
        RestoreSteps steps = restoreAndPromote(copy, backup);
        steps.nameKnownGateways();
        resume(steps);
        time().passUntil(() -> orders.unfinished().isEmpty(), 60_000);
        Violation.unless(orders.unfinished().isEmpty(), "after the resume, %s", orders.unfinished());
        orders.inspect();
    }

    @Override
    public void audit() {
        orders.audit();
    }
}
