package pay.tessaly.simulation.backup;

import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.payments.OtherCards;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** The cluster is lost while shoppers try other cards, and is restored from a backup that knows of few of their attempts. */
public final class RestoredAttempts extends RestoreScenario {
    private final OtherCards shoppers;

    public RestoredAttempts(World world) {
        super(world);
        world.gateways()
                .forEach(gateway -> gateway.setWeather(
                        Weather.parse("{\"latency_ms\": {\"p50\": 40, \"p99\": 300}, \"async\": 0.2}")));
        shoppers = new OtherCards(world);
        world.time().afterMs(world.time().between(1, world.shape().faultyMs() / 2), this::startBackups);
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        world.machines().forEach(Machine::kill);
        world.client().claimAllAreNew();
        shoppers.sendAllAgain();
        RestoreSteps steps = restoreAndPromote(copy, backup);
        steps.nameKnownGateways();
        resume(steps);
        world.time().passUntil(() -> shoppers.unfinished().isEmpty(), 60_000);
        Violation.unless(shoppers.unfinished().isEmpty(), "after the resume, %s", shoppers.unfinished());
        steps.finish();
        shoppers.inspect();
    }

    @Override
    public void audit() {
        shoppers.audit();
    }
}
