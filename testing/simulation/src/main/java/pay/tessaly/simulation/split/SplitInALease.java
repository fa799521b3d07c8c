package pay.tessaly.simulation.split;

import java.util.function.BooleanSupplier;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.simulation.check.TrueOwners;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A parent's leader is deposed early, just before its child is ready for its ids. A child waits for no lease, so the successor must keep
 * the ids until the old leader's has ended.
 */
public final class SplitInALease implements Scenario {
    private static final long PATIENCE_MS = 20_000;

    private final World world;

    public SplitInALease(World world) {
        this.world = world;
    }

    @Override
    public void inspect() {
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(2);
        // Any later, the old leader might have given the ids up itself.
        await(() -> world.placement().orElseThrow().splits().isAt(SplitAmbush.CHILD, Split.Stage.FILLING));
        Machine deposed = world.machines().stream()
                .filter(each -> each.leads(SplitAmbush.PARENT))
                .findFirst()
                .orElseGet(world::anyMachine);
        // A child that has caught up has asked for the ids. If the old leader has agreed, it calls for them no more.
        boolean isInTime = !TrueOwners.anyReplica(world, SplitAmbush.CHILD, ownership -> ownership.hasCaughtUp());
        world.time().count(isInTime ? "strikes before the child asked" : "strikes that came too late", 1);
        Runnable cure = FalseDeath.of(deposed, world);

        await(() -> TrueOwners.anyReplica(
                world, SplitAmbush.PARENT, ownership -> ownership.lastHeir() == SplitAmbush.CHILD));
        boolean isReplaced =
                world.machines().stream().anyMatch(each -> each != deposed && each.leads(SplitAmbush.PARENT));
        Violation.unless(
                !(isInTime && isReplaced && FalseDeath.holdsLease(deposed, SplitAmbush.PARENT)),
                "ids were given away within an earlier leader's lease");
        cure.run();
        splitter.await();
    }

    private void await(BooleanSupplier condition) {
        long deadlineMs = world.time().nowMs() + PATIENCE_MS;
        while (!condition.getAsBoolean()) {
            Violation.unless(world.time().nowMs() < deadlineMs, "the split stands still: %s", world);
            world.time().passMs(1);
        }
    }
}
