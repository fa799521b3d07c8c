package pay.tessaly.simulation.backup;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.carts.Carts;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Carts of which a backup has some and lacks the rest. Sent again, each must be booked once, whether or not the gateway shows it. */
public final class RestoredCarts extends RestoreScenario {
    private final Carts carts;

    public RestoredCarts(World world) {
        super(world);
        world.gateway().setWeather(Weather.INSTANT);
        carts = new Carts(world);
        IntStream.range(0, 15).forEach(_ -> carts.add(false));
        world.time().passMs(world.time().between(1, 1000));
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        IntStream.range(0, 15).forEach(_ -> carts.add(false));
        carts.await();
        Set<String> before = movements();
        world.machines().forEach(Machine::kill);

        RestoreSteps steps = restoreAndPromote(copy, backup);
        if (world.time().chance(0.3)) {
            steps.await("can_resume");
            steps.book();
        }
        carts.resend(false);
        carts.resend(false);
        steps.await("can_resume");
        steps.book();
        carts.resend(true);
        resume(steps);
        carts.resend(false);
        carts.inspect();
        Violation.unless(movements().equals(before), "the restored cluster moved money again");
    }

    private Set<String> movements() {
        return world.gateway().operations().stream()
                .filter(each -> each.type() != OperationType.VOID)
                .map(OperationRecord::id)
                .collect(Collectors.toSet());
    }
}
