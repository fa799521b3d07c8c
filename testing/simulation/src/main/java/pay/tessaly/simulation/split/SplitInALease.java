package pay.tessaly.simulation.split;

import static java.util.Objects.requireNonNull;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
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
    private static final long LOOK_EVERY_US = 10;

    private final World world;
    private @Nullable Machine deposed;
    private Runnable cure = () -> {};

    public SplitInALease(World world) {
        this.world = world;
    }

    @Override
    public void inspect() {
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(2);
        strikeOnceFilling();

        await(() -> TrueOwners.anyReplica(
                world, SplitAmbush.PARENT, ownership -> ownership.lastHeir() == SplitAmbush.CHILD));
        Violation.unless(
                !FalseDeath.holdsLease(requireNonNull(deposed), SplitAmbush.PARENT),
                "ids were given away within an earlier leader's lease");
        cure.run();
        splitter.await();
    }

    /** Once the child has caught up it asks for the ids, and the old leader might give them up itself. */
    private void strikeOnceFilling() {
        if (!world.placement().orElseThrow().splits().isAt(SplitAmbush.CHILD, Split.Stage.FILLING)) {
            world.time().afterUs(LOOK_EVERY_US, this::strikeOnceFilling);
            return;
        }
        Violation.unless(
                !TrueOwners.anyReplica(world, SplitAmbush.CHILD, ownership -> ownership.hasCaughtUp()),
                "the strike came after the child had asked for its ids");
        deposed = world.machines().stream()
                .filter(each -> each.leads(SplitAmbush.PARENT))
                .findFirst()
                .orElseGet(world::anyMachine);
        cure = FalseDeath.of(deposed, world);
    }

    private void await(BooleanSupplier condition) {
        long deadlineMs = world.time().nowMs() + PATIENCE_MS;
        while (!condition.getAsBoolean()) {
            Violation.unless(world.time().nowMs() < deadlineMs, "the split stands still: %s", world);
            world.time().passMs(1);
        }
    }
}
